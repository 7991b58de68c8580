package feed

import (
	"testing"
	"testing/synctest"
)

// inVirtualTime runs a test beside others, on a clock that leaps to the next timer whenever nothing is running.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}
