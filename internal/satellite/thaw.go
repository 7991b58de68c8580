package satellite

import (
	"math"
	"time"

	"accord.example/boreal/internal/rules/onboard"
)

// grace is how late a busy host may wake a satellite for a window. On a fast
// clock a window lasts some hundredths of a second, and no host is that punctual.
const grace = 2 * time.Second

// moment tells the rules the time, and how late a command may still start. There is no such
// grace at real speed. Nor is there any for a window that opened while the process was paused,
// because a pause stands for a satellite that really was out of action. It needs mu.
func (s *Satellite) moment() (m onboard.Moment, wall time.Time) {
	s.thawed() // dates a pause that is over before the reading, or it would also count against an order that starts now
	now := s.clock.Read()
	thawed := s.thawed() // asked again, so that it knows of every pause before the reading
	graceS := min(s.clock.Seconds(grace)-int64(grace.Seconds()), s.clock.Seconds(min(now.Wall.Sub(thawed), grace)))
	paused := now.Slept != s.last.Slept || thawed.After(s.last.Wall)
	slipped := now.Settings == s.last.Settings
	s.last = now
	// Readings jitter, so the whole seconds must not follow each one: a step forward delays an order that begins as another ends.
	if setS := float64(now.SetMs-s.bootSetMs) / 1000; math.Abs(setS-float64(s.setS)) >= 1 {
		s.setS = int64(math.Round(setS))
	}
	return onboard.Moment{Now: now.MissionMs / 1000, SetS: s.setS, Slipped: slipped, GraceS: max(graceS, 0), Paused: paused}, now.Wall
}

// thawed returns when the last pause or stall ended.
func (s *Satellite) thawed() time.Time {
	last := s.stalls.last()
	if s.config.Thaws != nil {
		if continued := s.config.Thaws.Last(); continued.After(last) {
			return continued
		}
	}
	return last
}
