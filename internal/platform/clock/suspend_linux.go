package clock

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// suspended returns how long the machine has been suspended since it booted. That is the gap
// between two of the kernel's clocks. A hold-up between reading them only widens it, so the
// least of a few tries is taken.
func suspended() time.Duration {
	var gaps [4]int64
	for i := range gaps {
		var awake, total unix.Timespec
		if unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &total) != nil {
			return 0
		}
		gaps[i] = total.Nano() - awake.Nano()
	}
	// Rounded, so that a machine that is never suspended always gives the same answer.
	return time.Duration(slices.Min(gaps[:])).Round(10 * time.Millisecond)
}
