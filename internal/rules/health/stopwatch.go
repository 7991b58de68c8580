package health

import "time"

// A Stopwatch measures the time for which this process has been running, and not paused or starved.
// It must be read every TickEvery.
type Stopwatch struct{ readAt, running time.Duration }

// NewStopwatch starts from 0.
func NewStopwatch(now time.Duration) Stopwatch { return Stopwatch{readAt: now} }

// Read returns the running time, and the length of the pause that has just ended, if any.
// A pause counts as one tick, so that time passes even for a process that is starved for good.
func (s *Stopwatch) Read(now time.Duration) (running, pause time.Duration) {
	gap := max(now-s.readAt, 0)
	s.readAt += gap
	if gap > PauseAfter {
		pause, gap = gap, TickEvery
	}
	s.running += gap
	return s.running, pause
}
