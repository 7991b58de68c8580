package clock

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

// On waking, the system's time has leapt and the monotonic clock has not. Only the kernel's count
// of suspensions tells that from a clock that was set.
func TestASuspensionIsTimeThatPassed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		setting := Setting{Mission: time.Unix(1_800_000_000, 0), Wall: time.Now(), Speed: 1}
		own := Fixed(setting)
		s := Steer(own)
		slept := s.slept
		s.suspended = func() time.Duration { return slept }
		before := s.Read()
		expectFiveMinutes := func(after string) {
			if now := s.Read(); now.MissionMs-before.MissionMs != 300_000 || now.SetMs != 0 {
				t.Errorf("after %s, the clock has moved by %d ms, of which %d count as set", after, now.MissionMs-before.MissionMs, now.SetMs)
			}
		}

		slept, setting.SkewS = slept+5*time.Minute, 300
		own.Set(setting)
		expectFiveMinutes("a suspension of five minutes")
		setting.SkewS += 3600
		own.Set(setting)
		expectFiveMinutes("that and a leap of an hour")
	})
}

// Timers go by the monotonic clock, so one that was set for the whole sleep would be late by the suspension.
func TestASleepEndsOnTimeAfterASuspension(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		setting := Setting{Mission: time.Unix(1_800_000_000, 0), Wall: time.Now(), Speed: 1}
		own := Fixed(setting)
		s := Steer(own)
		slept := s.slept
		s.suspended = func() time.Duration { return slept }
		dueMs := s.NowMilli() + 600_000
		time.AfterFunc(time.Minute, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			slept, setting.SkewS = slept+5*time.Minute, 300
			own.current.Store(&period{setting, own.current.Load().ended}) // unlike Set, a suspension wakes nobody
		})
		if !s.SleepUntil(t.Context(), dueMs, nil) || s.NowMilli() != dueMs {
			t.Errorf("it woke %d ms late", s.NowMilli()-dueMs)
		}
	})
}
