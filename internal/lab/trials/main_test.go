package trials

import (
	"flag"
	"fmt"
	"runtime"
	"testing"
)

// TestMain runs a trial for every two cores, unless -parallel says otherwise. Each has up to 13 processes that
// go by the wall clock, and all their links pass through this one.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(max(2, runtime.GOMAXPROCS(0)/2))); err != nil {
		panic(err)
	}
	m.Run()
}
