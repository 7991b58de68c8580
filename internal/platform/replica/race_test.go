//go:build race

package replica

import "runtime"

// Go 1.26's race detector crashes when two threads run the timers of one synctest bubble. It judges by happens-before,
// so it finds races on one thread too.
func init() { runtime.GOMAXPROCS(1) }
