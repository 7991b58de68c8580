package satellite

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"accord.example/boreal/internal/onboard"
)

const (
	// grace is how late a busy host may wake a satellite for a window. On a fast
	// clock a window lasts some hundredths of a second, and no host is that punctual.
	grace = 2 * time.Second
	// A wake that is later than punctual may be the end of a pause. The signal that
	// says so can trail the timer, by up to thawNotice on a busy host.
	punctual   = 20 * time.Millisecond
	thawNotice = 400 * time.Millisecond
)

// watchThaws notes when the process goes on after having been stopped.
func (s *Satellite) watchThaws(ctx context.Context) {
	thaws := make(chan os.Signal, 1)
	signal.Notify(thaws, syscall.SIGCONT)
	defer signal.Stop(thaws)
	for {
		select {
		case <-thaws:
			s.thawedAt.Store(s.clock.Now())
		case <-ctx.Done():
			return
		}
	}
}

// moment tells the rules the time, and how late a command may still start. There
// is no grace at real speed, nor for a window that opened during a pause: then the
// satellite really was not there. It needs mu.
func (s *Satellite) moment() onboard.Moment {
	if next, ok := s.computer.Next(); ok && s.clock.Now()-next > s.clock.Seconds(punctual) {
		// No longer than it is late already, so that a little lateness stays little.
		wait := min(thawNotice, time.Duration(float64(s.clock.Now()-next)/max(s.config.Clock.Speed(), 1)*float64(time.Second)))
		for began := time.Now(); s.thawedAt.Load() <= next && time.Since(began) < wait; {
			time.Sleep(punctual / 4)
		}
	}
	nowMs, setMs := s.clock.Reading()
	now, graceS := nowMs/1000, s.clock.Seconds(grace)-int64(grace.Seconds())
	return onboard.Moment{Now: now, SetS: (setMs - s.bootSetMs) / 1000, GraceS: max(min(graceS, now-s.thawedAt.Load()), 0)}
}
