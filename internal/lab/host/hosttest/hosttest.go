// Package hosttest keeps a test from passing, or failing, on a deadline that the machine's host made it miss.
package hosttest

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/host"
)

// NoVerdict reports a deadline that was missed while the host stalled the machine. That fails the test, unless
// BOREAL_NO_VERDICT names a file. The test is then listed there and goes on. It is not skipped, since that would hide a later panic.
//
// That keeps a busy host from refusing a sound change, so .ci/run sets it. It is off since a test with no verdict must be
// run on a quieter host, and `go test` doesn't show the list. See journal/bugs/bug-755-the-host-took-the-processors.md.
func NoVerdict(t testing.TB, format string, args ...any) {
	t.Helper()
	what := fmt.Sprintf(format, args...) + ", while the host stalled this machine"
	list, err := os.OpenFile(os.Getenv("BOREAL_NO_VERDICT"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		defer list.Close()
		_, err = fmt.Fprintln(list, t.Name())
	}
	if err != nil {
		t.Error(what)
		return
	}
	t.Log("no verdict: " + what)
}

// A Watch holds a test to its limits by both clocks: the wall's, and that of the time which the machine was given.
type Watch struct {
	*host.Watch
	began time.Time
}

// Start starts a watch.
func Start() Watch { return Watch{host.Start(), time.Now()} }

// Over reports whether the machine has been given more than a limit. If only the wall clock is past it, the test has no verdict.
func (w Watch) Over(t testing.TB, limit time.Duration) bool {
	t.Helper()
	wall := time.Since(w.began)
	over := w.Elapsed() > limit
	if !over && wall > limit {
		NoVerdict(t, "it took %v, of a limit of %v", wall, limit)
	}
	return over
}

// Limit returns a context that ends once the machine has been given so much time. Call done when the work is over.
// If that was in time only because the host withheld some, the test has no verdict.
func Limit(t testing.TB, limit time.Duration) (_ context.Context, done func()) {
	watch := Start()
	ctx, cancel := host.WithTimeout(t.Context(), limit)
	return ctx, func() { t.Helper(); watch.Over(t, limit); cancel() }
}

// Stalls are the host's, as host.WatchStalls finds them.
type Stalls struct {
	mu    sync.Mutex
	spans [][2]time.Time
}

// WatchStalls notes them until ctx ends.
func WatchStalls(ctx context.Context) *Stalls {
	s := new(Stalls)
	go host.WatchStalls(ctx, func(from, to time.Time) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.spans = append(s.spans, [2]time.Time{from, to})
	})
	return s
}

// HeldUp reports whether stalls came to a second since a request was sent, or in the ten before, in which they may have cost a leader.
func (s *Stalls) HeldUp(sent time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var covered time.Duration
	for _, span := range s.spans {
		if sent.Sub(span[1]) < 10*time.Second {
			covered += span[1].Sub(span[0])
		}
	}
	return covered >= time.Second
}
