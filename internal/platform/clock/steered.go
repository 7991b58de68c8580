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
// neither that clock nor a minority of liars can move it alone.
type Steered struct {
	own *Clock

	mu        sync.Mutex
	setting   Setting       // of own, at the last reading
	readAt    time.Time     // of the last reading
	offsetMs  int64         // added to own
	jumped    time.Duration // how far own has been set forward, in all
	witnesses map[int]*witness
	moved     chan struct{} // closed, and replaced, when witnesses move it
}

type witness struct {
	leadMs int64 // how far ahead it is believed to be
	// Its readings have been about this far behind since then.
	behindMs    int64
	behindSince time.Time
}

// confirmBehindFor is how long a witness must read steadily behind to be believed. A reading that was
// delayed on its way also looks behind, but delays vary and a wrong clock doesn't.
const confirmBehindFor = time.Second

// Steer returns a clock that starts out agreeing with own.
func Steer(own *Clock) *Steered {
	return &Steered{own: own, setting: own.Setting(), readAt: time.Now(), witnesses: map[int]*witness{}, moved: make(chan struct{})}
}

// Now returns mission time in Unix seconds.
func (s *Steered) Now() int64 { return s.NowMilli() / 1000 }

// NowMilli returns mission time in Unix milliseconds.
func (s *Steered) NowMilli() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	ownMs := s.read()
	return ownMs + s.offsetMs
}

// A Reading is one instant.
type Reading struct {
	Wall      time.Time
	MissionMs int64
	// SetMs is how far the clock has been set forward since Steer, by anyone. The
	// rest of MissionMs rises with the monotonic clock alone.
	SetMs int64
	OwnMs int64 // by the process's own clock, jumps and all
}

// Read returns the mission time together with the readings that it was made from.
func (s *Steered) Read() Reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	ownMs := s.read()
	return Reading{s.readAt, ownMs + s.offsetMs, s.jumped.Milliseconds() + s.offsetMs, ownMs}
}

// Seconds returns how much mission time passes in a span of wall time.
func (s *Steered) Seconds(wall time.Duration) int64 { return int64(wall.Seconds() * s.own.Speed()) }

// read returns the process's own clock. If that has jumped since the last reading, offsetMs
// changes by the opposite amount, so that the sum doesn't jump. A change of speed is an
// operator's doing, and is followed. It needs mu.
func (s *Steered) read() (ownMs int64) {
	setting, now := s.own.Setting(), time.Now()
	own := setting.At(now.Round(0))
	jump := time.Duration((setting.SkewS - s.setting.SkewS) * float64(time.Second))
	if setting.Speed > 0 && setting.Speed == s.setting.Speed {
		jump = own.Sub(s.setting.At(s.readAt.Round(0).Add(now.Sub(s.readAt))))
	}
	if s.jumped += jump; setting.Speed > 0 && jump.Abs() > time.Second {
		s.offsetMs -= jump.Milliseconds()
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
	leadMs := missionMs - (ownMs + s.offsetMs)
	if s.witnesses[from] == nil {
		s.witnesses[from] = new(witness)
	}
	s.witnesses[from].note(leadMs, toleranceMs, s.readAt)

	var shiftMs int64
	switch {
	case apartMs(leadMs, 0) <= toleranceMs:
	case apartMs(missionMs, ownMs) <= toleranceMs:
		shiftMs = -s.offsetMs
	default:
		shiftMs = s.agreedLeadMs(quorum, toleranceMs)
	}
	if shiftMs == 0 {
		return false
	}
	s.offsetMs += shiftMs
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
	case now.Sub(w.behindSince) >= confirmBehindFor:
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

// ForgetWitness forgets what a witness said.
func (s *Steered) ForgetWitness(witness int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.witnesses, witness)
}

// SleepUntil returns true once NowMilli is at least missionMs, or false if ctx
// ends or wake is ready first.
func (s *Steered) SleepUntil(ctx context.Context, missionMs int64, wake <-chan struct{}) bool {
	for {
		changed := s.own.Changed()
		s.mu.Lock()
		ownMs := s.read()
		setting, untilMs, moved := s.setting, missionMs-s.offsetMs, s.moved
		s.mu.Unlock()
		if ownMs >= untilMs {
			return true
		}
		var due <-chan time.Time
		if setting.Speed > 0 {
			due = time.After(max(time.Microsecond, time.Until(setting.When(time.UnixMilli(untilMs)))))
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
