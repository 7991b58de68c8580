package memnet

import (
	"testing"

	"accord.example/boreal/internal/platform/bubble"
)

// Test runs a test in virtual time, beside other tests. With the race detector it runs alone, since it leaves only one processor.
func Test(t *testing.T, test func(*testing.T)) {
	if !bubble.Racing() {
		t.Parallel()
	}
	bubble.Test(t, test)
}
