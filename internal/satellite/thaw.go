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
	// thawNotice is how long the signal that ends a pause may take to be seen.
	thawNotice = 20 * time.Millisecond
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
	if next, ok := s.computer.Next(); ok && s.clock.Now()-next > s.clock.Seconds(thawNotice) {
		time.Sleep(thawNotice)
	}
	now, graceS := s.clock.Now(), s.clock.Seconds(grace)-int64(grace.Seconds())
	return onboard.Moment{Now: now, GraceS: max(min(graceS, now-s.thawedAt.Load()), 0)}
}
