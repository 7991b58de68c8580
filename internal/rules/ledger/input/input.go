// Package input has the errors with which the ledger and its parts refuse a command that is wrong in itself.
package input

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxNameBytes bounds an id, a name or a reason.
const MaxNameBytes = 128

var (
	// ErrNotFound means that nothing has that id or name.
	ErrNotFound = errors.New("not found")
	// ErrConflict means that an id or name was used before, for something else.
	ErrConflict = errors.New("that id is taken by something else")
)

// An InvalidError says which field of a command is wrong, and what to do.
type InvalidError struct{ Field, Why string }

func (e *InvalidError) Error() string { return e.Field + ": " + e.Why }

// Invalid returns an InvalidError.
func Invalid(field, format string, args ...any) error {
	return &InvalidError{field, fmt.Sprintf(format, args...)}
}

// CheckName says what is wrong with a field that holds an id, a name or a reason.
func CheckName(field, name string) error {
	if name == "" || len(name) > MaxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return Invalid(field, "give 1 to %d bytes of printable text", MaxNameBytes)
	}
	return nil
}
