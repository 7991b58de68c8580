// Package strict reads the JSON of requests, many of which can't be undone.
//
// It promises that a field takes its default only by being left out. One that is misspelt, in
// another case, repeated or null is an error. So is an empty choice, and the time that Go takes for none.
package strict

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// ErrNull is the cause of a json.SemanticError that points at a null. JavaScript writes one for
// NaN, and most languages for a variable that was never set.
var ErrNull = errors.New("null is not a value: give one, or leave the field out")

// ErrEmpty is the cause of one that points at a value which could not be told from a field that was left out.
var ErrEmpty = errors.New("that is an empty value: give a real one, or leave the field out")

var (
	knownNames = json.RejectUnknownMembers(true)
	noBlanks   = json.WithUnmarshalers(json.UnmarshalFromFunc(refuseBlank))
	// Every blank has one of these in it.
	signs = [][]byte{[]byte("null"), []byte(`""`), []byte(`"000`), []byte(`\u`)}
)

// Unmarshal decodes an object. It doesn't look inside a field that is a jsontext.Value.
func Unmarshal(text []byte, into any) error {
	if !slices.ContainsFunc(signs, func(sign []byte) bool { return bytes.Contains(text, sign) }) { // few do, and looking at every value is slow
		return json.Unmarshal(text, into, knownNames)
	}
	return json.Unmarshal(text, into, knownNames, noBlanks)
}

func refuseBlank(in *jsontext.Decoder, into any) error {
	if in.StackDepth() > 0 && in.PeekKind() == 'n' {
		return ErrNull
	}
	value := reflect.ValueOf(into).Elem()
	when, isTime := into.(*time.Time)
	if isChoice := value.Kind() == reflect.String && value.Type() != reflect.TypeFor[string](); !isTime && !isChoice {
		return json.SkipFunc // which leaves the value to its type
	}
	text, err := in.ReadValue()
	if err != nil {
		return err
	}
	if json.Unmarshal(text, into) != nil {
		return errors.New("it has the wrong form")
	}
	if value.IsZero() || isTime && when.IsZero() {
		return ErrEmpty
	}
	return nil
}
