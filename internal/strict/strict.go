// Package strict reads the JSON of requests, many of which can't be undone.
//
// It promises that a field takes its default only by being left out. One that is misspelt, in
// another case, repeated or null is an error.
package strict

import (
	"bytes"
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// ErrNull is the cause of a json.SemanticError that points at a null. JavaScript writes one for
// NaN, and most languages for a variable that was never set.
var ErrNull = errors.New("null is not a value: give one, or leave the field out")

var (
	knownNames = json.RejectUnknownMembers(true)
	noNulls    = json.WithUnmarshalers(json.UnmarshalFromFunc(func(in *jsontext.Decoder, _ any) error {
		if in.StackDepth() > 0 && in.PeekKind() == 'n' {
			return ErrNull
		}
		return json.SkipFunc // which leaves the value to its type
	}))
)

// Unmarshal decodes an object. It doesn't look inside a field that is a jsontext.Value.
func Unmarshal(text []byte, into any) error {
	if !bytes.Contains(text, []byte("null")) { // few do, and looking at every value is slow
		return json.Unmarshal(text, into, knownNames)
	}
	return json.Unmarshal(text, into, knownNames, noNulls)
}
