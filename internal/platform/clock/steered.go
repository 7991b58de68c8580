package clock

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A Steered clock keeps mission time for a process whose own clock may be wrong. It is safe for
// use by many goroutines.
//
// When the process's own clock jumps, a Steered clock ignores the jump and carries on at the
// old pace. It is set only by witnesses, which are other processes that say what time they
// have. That takes either a quorum of them, or one that agrees with the process's own clock. So
// neither that clock nor a minority of liars can move it alone. A suspension of the machine is no
// jump: that time has really passed.
type Steered struct {
	own       *Clock
	suspended func() time.Duration // how long the machine has been, in all

	mu        sync.Mutex
	setting   Setting       // of own, at the last reading
	readAt    time.Time     // of the last reading
	carryMs   int64         // added to own
	jumped    time.Duration // how far own has been set forward, in all
	slept     time.Duration // what suspended said at the last jump
	settings  int
	witnesses map[int]*witness
	moved     chan struct{} // closed, and replaced, when witnesses move it
}

type witness struct {
	leadMs int64 // how far ahead it is believed to be
	// Its readings have been about this far behind since then.
	behindMs    int64
	behindSince time.Time
}

// confirmBehind is how long a witness must read steadily behind to be believed.
// A reading that was held up on its way looks the same, but hold-ups vary.
const confirmBehind = time.Second

// Steer returns a clock that starts out agreeing with own.
func Steer(own *Clock) *Steered {
	return &Steered{
		own: own, suspended: suspended, slept: suspended(), setting: own.Setting(), readAt: time.Now(),
		witnesses: map[int]*witness{}, moved: make(chan struct{}),
	}
}

// Now returns mission time in Unix seconds.
func (s *Steered) Now() int64 { return s.NowMilli() / 1000 }

// NowMilli returns mission time in Unix milliseconds.
func (s *Steered) NowMilli() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	ownMs := s.read()
	return ownMs + s.carryMs
}

// A Reading is one instant.
type Reading struct {
	Wall      time.Time
	MissionMs int64
	// SetMs is how far the clock has been set forward since Steer, by anyone. The
	// rest of MissionMs rises only as time really passes.
	SetMs int64
	// Settings counts the changes to SetMs that were not small steps of the machine's clock.
	Settings int
	Slept    time.Duration // changes with each suspension of the machine
}

// Read is NowMilli, for those who need more.
func (s *Steered) Read() Reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	ownMs := s.read()
	return Reading{s.readAt, ownMs + s.carryMs, s.jumped.Milliseconds() + s.carryMs, s.settings, s.slept}
}

// Seconds returns how much mission time passes in a span of wall time.
func (s *Steered) Seconds(wall time.Duration) int64 { return int64(wall.Seconds() * s.own.Speed()) }

// read returns the process's own clock. If that has jumped since the last reading, carryMs
// changes by the opposite amount, so that the sum doesn't jump. A change of speed is an
// operator's doing, and is followed. It needs mu.
func (s *Steered) read() (ownMs int64) {
	setting, now := s.own.Setting(), time.Now()
	own := setting.At(now.Round(0))
	jump := time.Duration((setting.SkewS - s.setting.SkewS) * float64(time.Second))
	if setting.Speed > 0 && setting.Speed == s.setting.Speed {
		jump = own.Sub(s.setting.At(s.readAt.Round(0).Add(now.Sub(s.readAt))))
	}
	if setting.Speed > 0 && jump > time.Second { // the monotonic clock stands still in a suspension
		slept := s.suspended()
		jump -= time.Duration(float64(slept-s.slept) * setting.Speed)
		s.slept = slept
	}
	if s.jumped += jump; setting.Speed > 0 && jump.Abs() > time.Second {
		s.carryMs -= jump.Milliseconds()
	} else if jump.Abs() > time.Second {
		s.settings++
	}
	s.setting, s.readAt = setting, now
	return own.UnixMilli()
}

// Hear takes a witness's reading, and reports whether that moved the clock.
func (s *Steered) Hear(from int, missionMs int64, quorum int) (moved bool) {
	const lastMs = 1 << 50 // far from overflow
	if missionMs <= 0 || missionMs > lastMs {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	ownMs := s.read()
	// A reading is old by the time that it comes, and a fast clock magnifies that.
	toleranceMs := max(5000, int64(500*s.setting.Speed))
	leadMs := missionMs - (ownMs + s.carryMs)
	if s.witnesses[from] == nil {
		s.witnesses[from] = new(witness)
	}
	s.witnesses[from].note(leadMs, toleranceMs, s.readAt)

	var shiftMs int64
	switch {
	case apartMs(leadMs, 0) <= toleranceMs:
	case apartMs(missionMs, ownMs) <= toleranceMs:
		shiftMs = -s.carryMs
	default:
		shiftMs = s.agreedLeadMs(quorum, toleranceMs)
	}
	if shiftMs == 0 {
		return false
	}
	s.carryMs, s.settings = s.carryMs+shiftMs, s.settings+1
	clear(s.witnesses) // they were measured against the old time
	close(s.moved)
	s.moved = make(chan struct{})
	return true
}

func (w *witness) note(leadMs, toleranceMs int64, now time.Time) {
	switch {
	case leadMs >= -toleranceMs:
		*w = witness{leadMs: leadMs}
	case apartMs(-leadMs, w.behindMs) > toleranceMs/4:
		*w = witness{behindMs: -leadMs, behindSince: now}
	case now.Sub(w.behindSince) >= confirmBehind:
		w.leadMs = leadMs
	}
}

// agreedLeadMs returns how far a whole quorum of the witnesses is ahead of this clock, or
// behind it if negative. It is 0 if no quorum is off the same way by more than the tolerance.
func (s *Steered) agreedLeadMs(quorum int, toleranceMs int64) int64 {
	var leadsMs []int64
	for _, w := range s.witnesses {
		leadsMs = append(leadsMs, w.leadMs)
	}
	slices.Sort(leadsMs)
	switch n := len(leadsMs); {
	case n < quorum:
	case leadsMs[n-quorum] > toleranceMs:
		return leadsMs[n-quorum]
	case leadsMs[quorum-1] < -toleranceMs:
		return leadsMs[quorum-1]
	}
	return 0
}

// Dismiss forgets what a witness said.
func (s *Steered) Dismiss(witness int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.witnesses, witness)
}

// Glance is how often a sleeper looks at the clock. Timers stand still while the machine is
// suspended, so one that was set for the whole sleep would be late by that long.
const Glance = 250 * time.Millisecond

// SleepUntil returns true once NowMilli is at least missionMs, or false if ctx
// ends or wake is ready first.
func (s *Steered) SleepUntil(ctx context.Context, missionMs int64, wake <-chan struct{}) bool {
	for {
		changed := s.own.Changed()
		s.mu.Lock()
		ownMs := s.read()
		setting, untilMs, moved := s.setting, missionMs-s.carryMs, s.moved
		s.mu.Unlock()
		if ownMs >= untilMs {
			return true
		}
		var due <-chan time.Time
		if setting.Speed > 0 {
			due = time.After(min(UntilBeat(Glance, 0), max(time.Microsecond, time.Until(setting.When(time.UnixMilli(untilMs))))))
		}
		select {
		case <-ctx.Done():
			return false
		case <-wake:
			return false
		case <-changed:
		case <-moved:
		case <-due:
		}
	}
}

func apartMs(a, b int64) int64 { return max(a-b, b-a) }
