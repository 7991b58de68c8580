package clock

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

// A process in service starts while its machine's clock is two hours ahead, and NTP then sets that right.
func TestTheServiceClockFollowsACorrectionBackwards(t *testing.T) {
	c, err := Open(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	corrected := time.Now().Round(0).Add(-2 * time.Hour)
	for _, wall := range []time.Time{corrected, corrected.Add(time.Hour)} {
		if got := c.Setting().At(wall); got.Sub(wall).Abs() > time.Second {
			t.Errorf("when the system's time is %v, mission time is %v", wall.UTC(), got)
		}
	}
}

// Stations and satellites are to ignore a leap of their own clock, and carry on at the old pace. The clock is
// opened in real time and read in a bubble, where it is the year 2000: the system's time has been set back.
func TestASteeredClockKeepsRunningAfterTheSystemTimeIsSetBack(t *testing.T) {
	own, err := Open(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	bubble.Test(t, func(t *testing.T) {
		s := Steer(own)
		before := s.NowMilli()
		time.Sleep(10 * time.Minute)
		if passed := time.Duration(s.NowMilli()-before) * time.Millisecond; (passed - 10*time.Minute).Abs() > time.Second {
			t.Errorf("in ten minutes the mission clock moved by %v", passed)
		}
	})
}
