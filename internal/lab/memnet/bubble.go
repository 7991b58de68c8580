package memnet

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
)

// Test runs a test in virtual time, beside other tests.
//
// With the race detector it runs alone, on one processor. Go 1.26 gives all timers of a
// bubble one race context, and crashes if two goroutines find their tickers due at once.
func Test(t *testing.T, test func(*testing.T)) {
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	} else {
		t.Parallel()
	}
	synctest.Test(t, test)
}
