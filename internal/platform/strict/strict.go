// Package strict reads the JSON of requests, many of which can't be undone.
//
// It promises that a field takes its default only by being left out. One that is misspelt, in
// another case, repeated or null is an error. So is an empty choice, and the time that Go takes for none.
// What the standards allow is taken: 4.0 for a whole number, and in a time t and z, or a space for the T.
package strict

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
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
	eachValue  = json.WithUnmarshalers(json.UnmarshalFromFunc(readValue))
	// Every blank has one of these in it.
	signs = [][]byte{[]byte("null"), []byte(`""`), []byte(`"000`), []byte(`\u`)}
)

// Unmarshal decodes an object. It doesn't look inside a field that is a jsontext.Value.
func Unmarshal(text []byte, into any) error {
	// Looking at every value is slow, and few texts need it.
	mayHaveBlank := slices.ContainsFunc(signs, func(sign []byte) bool { return bytes.Contains(text, sign) })
	if !mayHaveBlank && json.Unmarshal(text, into, knownNames) == nil {
		return nil
	}
	return json.Unmarshal(text, into, knownNames, eachValue)
}

func readValue(in *jsontext.Decoder, into any) error {
	if in.StackDepth() > 0 && in.PeekKind() == 'n' {
		return ErrNull
	}
	value := reflect.ValueOf(into).Elem()
	when, isTime := into.(*time.Time)
	isChoice := value.Kind() == reflect.String && value.Type() != reflect.TypeFor[string]()
	isWhole := value.CanInt() || value.CanUint()
	if !isTime && !isChoice && !isWhole {
		return errors.ErrUnsupported // which leaves the value to its type
	}
	text, err := in.ReadValue()
	switch {
	case err != nil:
		return err
	case isWhole:
		text = withoutFraction(text)
	case isTime:
		text = []byte(`"` + PlainTime(strings.Trim(string(text), `"`)) + `"`)
	}
	if json.Unmarshal(text, into) != nil {
		return &json.SemanticError{GoType: value.Type()}
	}
	if isChoice && value.IsZero() || isTime && when.IsZero() {
		return ErrEmpty
	}
	return nil
}

var looseTime = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[Tt ](\d\d:[-+:.,\dZz]*)$`)

// PlainTime rewrites the spellings of a time that RFC 3339 allows and package time doesn't read. It leaves any other text as it is.
func PlainTime(text string) string {
	if parts := looseTime.FindStringSubmatch(text); parts != nil {
		return parts[1] + "T" + strings.ToUpper(parts[2])
	}
	return text
}

// ParseTime reads an RFC 3339 time in any of its spellings.
func ParseTime(text string) (time.Time, error) { return time.Parse(time.RFC3339, PlainTime(text)) }

// withoutFraction writes a number such as 4.0 or 1e3 in plain digits, if a float64 holds it exactly.
func withoutFraction(text []byte) []byte {
	if f, err := strconv.ParseFloat(string(text), 64); err == nil && f == math.Trunc(f) && math.Abs(f) < 1<<53 {
		return strconv.AppendInt(nil, int64(f), 10)
	}
	return text
}

// Explain says which field an error of Unmarshal is about, and what to do. It returns false if the text is no JSON object.
func Explain(err error) (field, advice string, ok bool) {
	wrong, ok := errors.AsType[*json.SemanticError](err)
	if !ok || wrong.JSONPointer == "" {
		return "", "", false
	}
	field, _, _ = strings.Cut(string(wrong.JSONPointer[1:]), "/")
	field = field[:min(len(field), 100)]
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return field, "there is no such field; /docs lists them", true
	case errors.Is(err, ErrNull), errors.Is(err, ErrEmpty), wrong.Err != nil && explainsItself(wrong.GoType):
		return field, wrong.Err.Error(), true
	}
	return field, "give " + formOf(wrong.GoType), true
}

// explainsItself reports whether a type is an object that reads its own JSON, and so words its own errors.
func explainsItself(t reflect.Type) bool {
	return t != nil && t.Kind() == reflect.Struct && t != reflect.TypeFor[time.Time]() && reflect.PointerTo(t).Implements(reflect.TypeFor[json.Unmarshaler]())
}

// formOf says how JSON writes a Go type.
func formOf(t reflect.Type) string {
	switch {
	case t == reflect.TypeFor[time.Time]():
		return "an RFC 3339 time, such as 2027-01-01T12:00:00Z"
	case t.ConvertibleTo(reflect.TypeFor[[2]float64]()):
		return "[longitude, latitude], two numbers in degrees"
	case t.Kind() == reflect.Int || t.Kind() == reflect.Int64:
		return "a whole number that fits 64 bits"
	case t.Kind() == reflect.Float64:
		return "a number"
	case t.Kind() == reflect.Slice:
		return "an array"
	default:
		return "a " + t.Kind().String()
	}
}
