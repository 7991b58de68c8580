package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"accord.example/boreal/internal/lab/launch"
)

// An upScreen is up's output, which several goroutines write to.
type upScreen struct {
	out      io.Writer
	terminal bool
	began    time.Time

	mu      sync.Mutex // guards out and all below
	shown   launch.Progress
	shownAt time.Time
	midLine bool
}

func newUpScreen(out io.Writer) *upScreen {
	s := &upScreen{out: out, began: time.Now()}
	if file, ok := out.(*os.File); ok {
		info, err := file.Stat()
		s.terminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return s
}

func (s *upScreen) say(text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.midLine {
		text, s.midLine = "\n"+text, false
	}
	fmt.Fprintln(s.out, text)
}

func (s *upScreen) event(text string) { s.say(time.Now().Format(time.TimeOnly) + "  " + text) }

// progress redraws one line on a terminal, and adds one every few seconds to a file.
func (s *upScreen) progress(p launch.Progress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stale := p.Stage == s.shown.Stage && p.Done <= s.shown.Done
	tooSoon := !s.terminal && p.Done < p.Total && time.Since(cmp.Or(s.shownAt, s.began)) < 3*time.Second
	if stale || tooSoon {
		return
	}
	if s.midLine {
		fmt.Fprint(s.out, "\r")
	}
	s.shown, s.shownAt, s.midLine = p, time.Now(), s.terminal && p.Done < p.Total
	fmt.Fprintf(s.out, "  %d of %d %s (%.0f s)", p.Done, p.Total, p.Stage, time.Since(s.began).Seconds())
	if !s.midLine {
		fmt.Fprintln(s.out)
	}
}
