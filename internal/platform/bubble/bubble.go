// Package bubble runs tests in virtual time, in a way that the race detector survives.
//
// Go 1.26 gives all timers of a synctest bubble one race context, and crashes if two processors run such timers at once.
package bubble

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

// Racing reports whether the program has the race detector.
var Racing = sync.OnceValue(func() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
})

var alone sync.Mutex

// Test is synctest.Test. With the race detector, it runs one bubble at a time, on one processor.
func Test(t *testing.T, test func(*testing.T)) {
	if Racing() {
		alone.Lock()
		defer alone.Unlock()
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
