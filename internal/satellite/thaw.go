package satellite

import (
	"math"
	"time"

	"accord.example/boreal/internal/onboard"
)

// grace is how late a busy host may wake a satellite for a window. On a fast
// clock a window lasts some hundredths of a second, and no host is that punctual.
const grace = 2 * time.Second

// moment tells the rules the time, and how late a command may still start. There is no such
// grace at real speed. Nor is there any for a window that opened while the process was paused,
// because a pause stands for a satellite that really was out of action. It needs mu.
func (s *Satellite) moment() (m onboard.Moment, wall time.Time) {
	thaws := s.config.Thaws
	if thaws != nil {
		thaws.Last() // dates a pause that is over before the reading, or it would also count against an order that starts now
	}
	now := s.clock.Read()
	graceS := s.clock.Seconds(grace) - int64(grace.Seconds())
	paused := now.Slept != s.last.Slept
	if thaws != nil {
		thawed := thaws.Last() // asked again, so that it knows of every pause before the reading
		graceS, paused = min(graceS, s.clock.Seconds(min(now.Wall.Sub(thawed), grace))), paused || thawed.After(s.last.Wall)
	}
	s.last = now
	// Readings jitter, so the whole seconds must not follow each one: a step forward costs an order that begins as another ends.
	if setS := float64(now.SetMs-s.bootSetMs) / 1000; math.Abs(setS-float64(s.setS)) >= 1 {
		s.setS = int64(math.Round(setS))
	}
	return onboard.Moment{Now: now.MissionMs / 1000, SetS: s.setS, GraceS: max(graceS, 0), Paused: paused}, now.Wall
}
