// Package proptest chooses the inputs of property tests. They are the same in every run of
// "go test ./...", so that only a change can make it fail, and new in every run with BOREAL_LONG=1.
// The flag -rapid.seed overrides both.
package proptest

import (
	"flag"
	"os"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

var chooseSeed = sync.OnceValue(func() error {
	const fresh, fixed = "0", "1"
	seed := flag.Lookup("rapid.seed").Value
	if os.Getenv("BOREAL_LONG") == "1" || seed.String() != fresh {
		return nil
	}
	return seed.Set(fixed)
})

// Check is rapid.Check on those inputs.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	if err := chooseSeed(); err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, property)
}
