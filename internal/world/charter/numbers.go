package charter

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// checkNumbers holds a decoded value against the text that it came from. YAML takes 2.9 for 2 and
// 010 for 8, and a number that is left out for 0. Whoever signs a charter would read none of those so.
func checkNumbers(name string, text *yaml.Node, value reflect.Value) (err error) {
	for text.Kind == yaml.AliasNode {
		text = text.Alias
	}
	digits := strings.ReplaceAll(text.Value, "_", "")
	switch value.Kind() {
	case reflect.Int, reflect.Int64:
		if n, err := strconv.ParseInt(digits, 10, 64); err != nil || n != value.Int() {
			return fmt.Errorf("line %d: %s must be a whole number with no leading zero, not %q", text.Line, name, text.Value)
		}
	case reflect.Float64:
		if n, err := strconv.ParseFloat(digits, 64); !math.IsNaN(value.Float()) && (err != nil || n != value.Float()) { // Validate refuses a NaN
			return fmt.Errorf("line %d: %s must be a decimal number with no leading zero, not %q", text.Line, name, text.Value)
		}
	case reflect.Slice:
		if text.Kind == yaml.SequenceNode && len(text.Content) != value.Len() {
			return fmt.Errorf("line %d: %s has an empty entry", text.Line, name)
		}
		for i := 0; i < len(text.Content) && err == nil; i++ {
			err = checkNumbers(name, text.Content[i], value.Index(i))
		}
	case reflect.Map:
		var entries map[string]yaml.Node
		err = text.Decode(&entries)
		for key, entry := range entries {
			if found := value.MapIndex(reflect.ValueOf(key)); found.IsValid() {
				err = errors.Join(err, checkNumbers(key, &entry, found))
			}
		}
	case reflect.Struct:
		return checkFields(text, value)
	}
	return err
}

func checkFields(text *yaml.Node, value reflect.Value) error {
	if text.Kind == yaml.ScalarNode && text.Tag != "!!null" { // a time
		return nil
	}
	var given map[string]yaml.Node
	if err := text.Decode(&given); err != nil {
		return err
	}
	for field, v := range value.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if entry, ok := given[name]; ok {
			if err := checkNumbers(name, &entry, v); err != nil {
				return err
			}
		} else if name != "" && options != "omitempty" && (v.CanInt() || v.CanFloat() || name == "orbit") {
			return fmt.Errorf("line %d: %s is missing", text.Line, name)
		}
	}
	return nil
}
