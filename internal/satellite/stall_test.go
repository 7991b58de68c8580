package satellite

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/knownbug"
)

func TestOnlyAStallThatCouldMissAWindowIsAPause(t *testing.T) {
	for _, c := range []struct {
		speed  float64
		gap    time.Duration
		paused bool
	}{
		{1, 499 * time.Millisecond, false}, {1, 500 * time.Millisecond, true}, {1, time.Second, true},
		{60, 1900 * time.Millisecond, false}, {60, 2 * time.Second, true},
		{0, time.Hour, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			s, _ := launch(t)
			defer s.disk.Close()
			s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: c.speed})
			s.stalls.looked = time.Now() // and nothing looks again
			s.moment()
			clock.Pause(t.Context(), c.gap)
			s.config.Clock.Set(clock.Setting{Mission: time.UnixMilli(s.clock.NowMilli())}) // a trial may stop the clock before the next look
			if m, _ := s.moment(); m.Paused != c.paused {
				t.Errorf("after a gap of %v at speed %g, the rules are told %+v", c.gap, c.speed, m)
			}
			if m, _ := s.moment(); m.Paused {
				t.Error("an order that started after the stall would be cut short")
			}
		})
	}
}

// Most of a window of one second goes by in the freeze.
func TestABriefFreezeThatSendsNoSignalCutsAnOrderShort(t *testing.T) {
	expectPauseAfter(t, 900*time.Millisecond)
}

// Nearly half of such a window goes by, and the satellite's look at the clock is 200 ms late.
func TestAFreezeThatMakesALookLateDoesNotGoUnreported(t *testing.T) {
	if knownbug.Open(t, 163, `will be reported executed`) {
		return
	}
	expectPauseAfter(t, 450*time.Millisecond)
}

func expectPauseAfter(t *testing.T, freeze time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := launch(t)
		defer s.disk.Close()
		s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1})
		s.stalls.looked = time.Now() // and nothing looks again
		s.moment()
		clock.Pause(t.Context(), freeze)
		if m, _ := s.moment(); !m.Paused {
			t.Error("the rules hear of no pause, so a running order will be reported executed")
		}
	})
}

func TestAWindowThatOpenedInAStallHasNoGrace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := launch(t)
		defer s.disk.Close()
		s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 60})
		s.stalls.looked = time.Now()
		clock.Pause(t.Context(), grace)
		if m, _ := s.moment(); m.GraceS > 0 {
			t.Errorf("an order could start %d s late", m.GraceS)
		}
	})
}

func TestWaitingForTheDiskIsNoStall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _ := launch(t)
		defer s.disk.Close()
		s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1})
		s.stalls.start(t.Context())
		s.mu.Lock() // as a commit does
		defer s.mu.Unlock()
		s.moment()
		clock.Pause(t.Context(), time.Minute)
		if m, _ := s.moment(); m.Paused {
			t.Error("a running order would be cut short")
		}
	})
}
