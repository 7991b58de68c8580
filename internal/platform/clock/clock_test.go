package clock

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

var launchDay = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func TestReadings(t *testing.T) {
	wall := time.Date(2030, 5, 5, 12, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		speed, skewS float64
		after, want  time.Duration
	}{
		"standing still":   {0, 0, time.Hour, 0},
		"running":          {60, 0, 1500 * time.Millisecond, 90 * time.Second},
		"not yet started":  {60, 0, -time.Second, 0},
		"slow":             {60, -100.5, time.Second, -40500 * time.Millisecond},
		"skewed and still": {0, 30, time.Hour, 30 * time.Second},
	} {
		s := Setting{Mission: launchDay, Wall: wall, Speed: c.speed, SkewS: c.skewS}
		if got := s.At(wall.Add(c.after)).Sub(launchDay); got != c.want {
			t.Errorf("%s: the clock has moved by %v, want %v", name, got, c.want)
		}
	}
}

func TestSleepFollowsTheSetting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		c := Fixed(Setting{Mission: launchDay})
		running := Setting{Mission: launchDay, Wall: began.Add(time.Hour), Speed: 60}
		slow := running
		slow.SkewS = -120
		time.AfterFunc(time.Hour, func() { c.Set(running) })
		time.AfterFunc(time.Hour+time.Second, func() { c.Set(slow) })
		if err := c.SleepUntil(t.Context(), launchDay.Unix()+600); err != nil {
			t.Fatal(err)
		}
		if slept, want := time.Since(began), time.Hour+12*time.Second; slept != want {
			t.Errorf("slept %v, want %v", slept, want)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := c.SleepUntil(ctx, 1<<60); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a sleep for ever ended with %v", err)
		}
	})
}

func TestHangupReadsTheFileAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clock.json")
	if err := (Setting{Mission: launchDay}).Save(path); err != nil {
		t.Fatal(err)
	}
	c, err := Open(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	changed := c.Changed()
	if err := errors.Join(Setting{Mission: launchDay, SkewS: 7}.Save(path), syscall.Kill(os.Getpid(), syscall.SIGHUP)); err != nil {
		t.Fatal(err)
	}
	<-changed
	if got := c.Now() - launchDay.Unix(); got != 7 {
		t.Errorf("the clock is off by %d s, want 7", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`{"mission":"2027-01-01T00:00:00Z","wall":"2027-01-04T10:00:00.5Z","speed":60,"skew_s":-3}`)
	f.Add(`{"mission":"9999-01-01T00:00:00Z","wall":"1971-01-01T00:00:00Z","speed":10000}`)
	f.Add(`{"mission":"2027-01-01T00:00:00Z","speed":-1}`)
	f.Fuzz(func(t *testing.T, text string) {
		s, err := parse([]byte(text))
		if err == nil && s.At(launchDay.Add(time.Hour)).Before(s.At(launchDay)) {
			t.Errorf("%+v runs backwards", s)
		}
	})
}
