package workload

import (
	"runtime/debug"
	"testing"
)

// These tests make much garbage and keep little, so they trade some memory for time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(300)
	m.Run()
}
