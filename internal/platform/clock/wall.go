package clock

import (
	"context"
	"time"
)

// Pause waits for some wall time. It returns false if ctx ends first.
func Pause(ctx context.Context, length time.Duration) bool {
	if length <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(length):
		return true
	case <-ctx.Done():
		return false
	}
}

// Every calls do at once and then at each interval of wall time, until ctx ends. It keeps to the process's
// beat, so the first interval may be half as long or half as long again. A beat that passes during a call is made up at once.
func Every(ctx context.Context, interval time.Duration, do func()) {
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for ctx.Err() == nil {
		timer.Reset(interval/2 + UntilBeat(interval, -interval/2))
		do()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// A Bell wakes the goroutine that receives from it. Rings that come while that
// one is busy count as one, and none is lost.
type Bell chan struct{}

// NewBell returns one that has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

var started = time.Now()

// UntilBeat returns the time until the next beat. Beats come at every interval since the
// process started, shifted by a phase. Goroutines that sleep until the same beat share one
// wake-up.
func UntilBeat(interval, phase time.Duration) time.Duration {
	return interval - ((time.Since(started)-phase)%interval+interval)%interval
}
