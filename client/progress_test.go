package client

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

// A thinLink is shared by all attempts. Like a replica, it waits 10 s for a body other than orbits, and 30 s for an answer.
type thinLink struct {
	up, down   time.Duration // what a request and its answer take alone
	pausedAt   time.Duration // replica 0 stops so far into a body, if this is set
	lag        time.Duration // before a replica's first sign comes
	far        time.Duration // before an answer begins
	onlyFirst  bool          // the other replicas are on a fast link
	users, all atomic.Int64
}

// carry spends a step on the link, and returns this user's part of it.
func (l *thinLink) carry(ctx context.Context) (time.Duration, error) {
	const step = 100 * time.Millisecond
	l.users.Add(1)
	defer l.users.Add(-1)
	<-time.After(step / 2)
	part := step / time.Duration(l.users.Load())
	<-time.After(step / 2)
	return part, ctx.Err()
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (l *thinLink) RoundTrip(r *http.Request) (*http.Response, error) {
	l.all.Add(1)
	ctx, first, up, down := r.Context(), r.URL.Port() == "0", l.up, l.down
	if l.onlyFirst && !first {
		up, down = 0, 0
	}
	for reading := time.Now(); up > 0; {
		if first && l.pausedAt > 0 && time.Since(reading) >= l.pausedAt {
			<-ctx.Done()
		}
		part, err := l.carry(ctx)
		if up -= part; err != nil || time.Since(reading) > 10*time.Second && r.URL.Path != "/v1/orbits" {
			return nil, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		if r.Header.Get(ProgressHeader) != "" && time.Since(reading) >= l.lag {
			httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil)
		}
	}
	<-time.After(l.far)
	writing := time.Now()
	spaces := readerFunc(func(into []byte) (int, error) {
		if down <= 0 {
			return 0, io.EOF
		}
		part, err := l.carry(ctx)
		if down -= part; err != nil || time.Since(writing) > 30*time.Second {
			return 0, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		return copy(into, " "), nil
	})
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(io.MultiReader(spaces, strings.NewReader("{}")))}, nil
}

func TestWhatFitsAThinLinkAloneGetsThrough(t *testing.T) {
	const s = time.Second
	for name, test := range map[string]struct {
		link     *thinLink
		within   time.Duration
		attempts int64 // 0 for any number
	}{
		"a batch":                    {&thinLink{up: 9 * s}, 10 * s, 1},
		"a batch from afar":          {&thinLink{up: 8 * s, lag: 2 * s}, 60 * s, 0},
		"a page":                     {&thinLink{down: 9 * s}, 10 * s, 1},
		"a page from afar":           {&thinLink{down: 7 * s, far: 2 * s}, 11 * s, 3},
		"a page that only just fits": {&thinLink{down: 28 * s}, 90 * s, 0},
		"a pause amid the body":      {&thinLink{up: 5 * s, pausedAt: 2 * s}, 8 * s, 2},
		"only one replica's is thin": {&thinLink{down: 100 * s, onlyFirst: true}, 11 * s, 2},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := connect(t, Config{}, "localhost:0", "localhost:1", "localhost:2")
				c.transport.RegisterProtocol("http", test.link)
				t.Cleanup(func() { <-time.After(2 * lingerFor) })
				ctx, cancel := context.WithTimeout(t.Context(), test.within)
				defer cancel()
				var err error
				if test.link.up > 0 {
					_, err = c.SubmitBatch(ctx, make([]Request, MaxBatch))
				} else {
					_, err = c.Orders(ctx, OrderFilter{})
				}
				if made := test.link.all.Load(); err != nil || test.attempts != 0 && made != test.attempts {
					t.Errorf("%v after %d attempts", err, made)
				}
			})
		})
	}
}

// ownLinks gives each replica a link of its own. Replica 0's is nearer than the others, and five times as thin.
type ownLinks struct{}

func (ownLinks) RoundTrip(r *http.Request) (*http.Response, error) {
	far, step, left := 900*time.Millisecond, 20*time.Millisecond, 100
	if r.URL.Port() == "0" {
		far, step = 400*time.Millisecond, 5*step
	}
	<-time.After(far)
	spaces := readerFunc(func(into []byte) (int, error) {
		if left--; left < 0 {
			return 0, io.EOF
		}
		<-time.After(step)
		return copy(into, " "), r.Context().Err()
	})
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(io.MultiReader(spaces, strings.NewReader("{}")))}, nil
}

func TestACopyOnAFasterLinkMayOvertake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, Config{}, "localhost:0", "localhost:1", "localhost:2")
		c.transport.RegisterProtocol("http", ownLinks{})
		t.Cleanup(func() { <-time.After(2 * lingerFor) })
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		if _, err := c.Orders(ctx, OrderFilter{}); err != nil {
			t.Error(err)
		}
	})
}

// inRecords hands over a thinLink's answers in ever larger parts, as TLS does.
type inRecords struct{ *thinLink }

func (l inRecords) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := l.thinLink.RoundTrip(r)
	if err == nil {
		body, size := response.Body, 0
		response.Body = io.NopCloser(readerFunc(func(into []byte) (int, error) {
			size += 2
			record, err := io.ReadAll(io.LimitReader(body, int64(min(size, len(into)))))
			if len(record) == 0 && err == nil {
				err = io.EOF
			}
			return copy(into, record), err
		}))
	}
	return response, err
}

func TestTheWaitForARecordIsNotTakenForSilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, link := connect(t, Config{}, "localhost:0", "localhost:1", "localhost:2"), &thinLink{down: 6 * time.Second, far: 2 * time.Second}
		c.transport.RegisterProtocol("http", inRecords{link})
		t.Cleanup(func() { <-time.After(2 * lingerFor) })
		if _, err := c.Orders(t.Context(), OrderFilter{}); err != nil || link.all.Load() != 3 {
			t.Errorf("%v after %d attempts", err, link.all.Load())
		}
	})
}

func TestACallerInAHurryLeavesAReplicaThatCrawls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, Config{}, "localhost:0", "localhost:1", "localhost:2")
		c.transport.RegisterProtocol("http", &thinLink{down: 100 * time.Second, onlyFirst: true})
		t.Cleanup(func() { <-time.After(2 * lingerFor) })
		var err error
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err = c.Orders(ctx, OrderFilter{})
			cancel()
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestALongUploadIsSentOnceAndNotCutShort(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, link := connect(t, Config{}, "localhost:0", "localhost:1", "localhost:2"), &thinLink{up: 3 * time.Minute}
		c.transport.RegisterProtocol("http", link)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
		defer cancel()
		if _, err := c.LoadOrbits(ctx, OrbitFile{Text: strings.Repeat("1", 1<<20)}); err != nil || link.all.Load() != 1 {
			t.Errorf("%v after %d attempts", err, link.all.Load())
		}
		time.Sleep(2 * lingerFor)
	})
}
