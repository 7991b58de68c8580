// Package clock tells mission time, by which windows, contacts, cutoffs and
// bit rates go. In service it is UTC. A trial may speed it up, stop it, or
// skew it for one process, so a reading can jump either way when the setting
// changes; whoever needs time to rise must remember the highest reading.
//
// Retries and heartbeats go by the wall clock instead; wall.go has the ways to wait for it.
package clock

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

// A Clock is safe for use by many goroutines.
type Clock struct {
	current atomic.Pointer[period]
}

// A period is one setting, and the channel that closes when it is replaced.
type period struct {
	Setting
	ended chan struct{}
}

// Open returns the clock that the file at path sets, and reads the file again
// at each SIGHUP until ctx ends. An empty path gives UTC.
func Open(ctx context.Context, path string) (*Clock, error) {
	if path == "" {
		// A setting stands still before its Wall, so that must be earlier than any time
		// to which the system's clock can be corrected.
		epoch := time.Unix(0, 0)
		return Fixed(Setting{Mission: epoch, Wall: epoch, Speed: 1}), nil
	}
	// Listen first, so that a change made while we read is not missed.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	setting, err := Load(path)
	if err != nil {
		signal.Stop(hangups)
		return nil, err
	}
	c := Fixed(setting)
	go c.follow(ctx, path, hangups)
	return c, nil
}

func (c *Clock) follow(ctx context.Context, path string, hangups <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		}
		if setting, err := Load(path); err != nil {
			slog.Error("keeping the old clock setting", "error", err)
		} else {
			c.Set(setting)
		}
	}
}

// Fixed returns a clock whose setting changes only by Set.
func Fixed(s Setting) *Clock {
	c := new(Clock)
	c.current.Store(&period{s, make(chan struct{})})
	return c
}

// Set replaces the setting, and wakes whoever sleeps by the old one.
func (c *Clock) Set(s Setting) {
	close(c.current.Swap(&period{s, make(chan struct{})}).ended)
}

// Setting returns the current setting.
func (c *Clock) Setting() Setting { return c.current.Load().Setting }

// Changed returns a channel that closes when the setting next changes.
func (c *Clock) Changed() <-chan struct{} { return c.current.Load().ended }

// Now returns mission time in Unix seconds.
func (c *Clock) Now() int64 { return c.Setting().At(time.Now()).Unix() }

// NowMilli returns mission time in Unix milliseconds.
func (c *Clock) NowMilli() int64 { return c.Setting().At(time.Now()).UnixMilli() }

// Speed returns how many mission seconds pass in a wall second, once the setting's Wall has come.
func (c *Clock) Speed() float64 { return c.Setting().Speed }

// Pace is Speed, or 0 while the clock has yet to start. Whoever carries a reading forward must go by this.
func (c *Clock) Pace() float64 {
	if s := c.Setting(); !time.Now().Before(s.Wall) {
		return s.Speed
	}
	return 0
}

// SleepUntil returns once Now is at least mission, or with ctx's error.
func (c *Clock) SleepUntil(ctx context.Context, mission int64) error {
	for {
		current := c.current.Load()
		if current.At(time.Now()).Unix() >= mission {
			return nil
		}
		var due <-chan time.Time
		if current.Speed > 0 {
			due = time.After(max(time.Microsecond, time.Until(current.When(time.Unix(mission, 0)))))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-current.ended:
		case <-due:
		}
	}
}
