package satellite

import (
	"context"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
)

// leastStall is the gap that one missed look leaves.
const leastStall = 2 * clock.Glance

// A stallDetector finds the pauses that send no signal, such as a frozen cgroup's, as gaps between
// its looks at the monotonic clock. At real speed it counts any gap in which it missed a whole
// look. On a fast clock a busy host's gaps would cut most orders short, so that rises towards the grace.
//
// It has its own goroutine and lock, since a satellite that is busy with a segment has not stalled.
type stallDetector struct {
	clock *clock.Clock

	mu     sync.Mutex
	looked time.Time // zero until it starts
	speed  float64   // the clock's, then
	ended  time.Time // when the last stall did
}

// start keeps looking until ctx ends.
func (d *stallDetector) start(ctx context.Context) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.looked, d.speed = time.Now(), d.clock.Speed()
	go func() {
		for clock.Pause(ctx, clock.UntilBeat(clock.Glance, 0)) {
			d.last()
		}
	}()
}

// last returns when the last stall ended. It takes a look itself, so it doesn't matter which goroutine wakes first.
func (d *stallDetector) last() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.looked.IsZero() {
		now, speed := time.Now(), d.clock.Speed()
		if fastest := max(speed, d.speed); fastest > 0 && now.Sub(d.looked) >= grace-time.Duration(float64(grace-leastStall)/max(fastest, 1)) {
			d.ended = now
		}
		d.looked, d.speed = now, speed
	}
	return d.ended
}
