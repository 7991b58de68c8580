package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

// A group is replicas without sockets, so that these tests can run on a fake
// clock and say exactly how long a fault costs. A nil handler is a dead replica.
type group struct {
	handlers []http.HandlerFunc
	mu       sync.Mutex
	asked    []int // guarded by mu
}

func (g *group) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Port())
	g.mu.Lock()
	g.asked = append(g.asked, i)
	g.mu.Unlock()
	if g.handlers[i] == nil {
		return nil, errors.New("connection refused")
	}
	recorder := httptest.NewRecorder()
	g.handlers[i](recorder, r)
	return recorder.Result(), r.Context().Err()
}

func form(t *testing.T, config Config, handlers ...http.HandlerFunc) (*Client, *group) {
	var endpoints []string
	for i := range handlers {
		endpoints = append(endpoints, "localhost:"+strconv.Itoa(i))
	}
	c, g := connect(t, config, endpoints...), &group{handlers: handlers}
	c.transport.RegisterProtocol("http", g)
	t.Cleanup(func() { <-time.After(lingerFor) })
	return c, g
}

func paused(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func led(leader string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(LeaderHeader, leader)
		grant(w, r)
	}
}

func TestWhatAFaultCosts(t *testing.T) {
	unavailable := fail(http.StatusServiceUnavailable, CodeUnavailable)
	for name, test := range map[string]struct {
		replicas []http.HandlerFunc
		cost     time.Duration
		asked    []int // by two orders in a row
	}{
		"dead":                          {[]http.HandlerFunc{nil, grant, grant}, 0, []int{0, 1, 1}},
		"not ready":                     {[]http.HandlerFunc{unavailable, unavailable, grant}, 0, []int{0, 1, 2, 2}},
		"paused":                        {[]http.HandlerFunc{paused, grant, grant}, 150 * time.Millisecond, []int{0, 1, 1}},
		"two paused":                    {[]http.HandlerFunc{paused, paused, grant}, 300 * time.Millisecond, []int{0, 1, 2, 2}},
		"a follower names the leader":   {[]http.HandlerFunc{led("localhost:2"), grant, grant}, 0, []int{0, 2}},
		"a follower names a paused one": {[]http.HandlerFunc{paused, led("localhost:0"), grant}, 150 * time.Millisecond, []int{0, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, g := form(t, Config{}, test.replicas...)
				start := time.Now()
				for range 2 {
					if order, err := c.Submit(soon(t), Request{ID: "a"}); err != nil || order.State != Accepted {
						t.Fatalf("got %+v, %v", order, err)
					}
				}
				if cost := time.Since(start); cost != test.cost || !slices.Equal(g.asked, test.asked) {
					t.Errorf("asked %v in %v, want %v in %v", g.asked, cost, test.asked, test.cost)
				}
			})
		})
	}
}

func TestABusyReplicaIsNotHedged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		busy := func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "slow") {
				<-time.After(time.Second)
			}
			grant(w, r)
		}
		c, g := form(t, Config{}, busy, grant)
		var slow sync.WaitGroup
		slow.Go(func() { c.Submit(soon(t), Request{ID: "slow"}) })
		for range 10 {
			<-time.After(100 * time.Millisecond)
			c.Submit(soon(t), Request{ID: "quick"})
		}
		slow.Wait()
		if slices.Contains(g.asked, 1) {
			t.Errorf("asked %v", g.asked)
		}
	})
}

func TestRetryAfterIsHonouredAndEveryAttemptIsObserved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var attempts []Attempt
		c, _ := form(t, Config{Observe: func(_ context.Context, a Attempt) { attempts = append(attempts, a) }},
			func(w http.ResponseWriter, r *http.Request) {
				if len(attempts) > 0 {
					grant(w, r)
					return
				}
				w.Header().Set("Retry-After", "2")
				fail(http.StatusTooManyRequests, CodeOverloaded)(w, r)
			})
		if _, err := c.Submit(soon(t), Request{ID: "a"}); err != nil || len(attempts) != 2 {
			t.Fatalf("%v after %d attempts", err, len(attempts))
		}
		first, second := attempts[0], attempts[1]
		if first.Status != 429 || second.Status != 201 || string(first.Request) != string(second.Request) {
			t.Errorf("observed %+v", attempts)
		}
		if gap := second.Sent.Sub(first.Finished); gap < 2*time.Second || gap > 2200*time.Millisecond {
			t.Errorf("came back after %v", gap)
		}
	})
}

func TestGivingUpIsNotAFinalProblem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := form(t, Config{}, paused, fail(http.StatusTooManyRequests, CodeOverloaded))
		if _, err := c.Submit(soon(t), Request{}); !errors.Is(err, context.DeadlineExceeded) || CodeOf(err) != "" {
			t.Errorf("the paused replica may have saved it, yet the error is %v", err)
		}
	})
}

func TestGivingUpTellsWhatAReplicaSaidRatherThanThatAnotherIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		refilling := func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/problem+json")
			w.Header().Set("Retry-After", "3600")
			w.WriteHeader(http.StatusServiceUnavailable)
			io.WriteString(w, `{"status": 503, "code": "refilling", "detail": "still catching up"}`)
		}
		c, _ := form(t, Config{}, refilling, nil)
		if _, err := c.Claims(soon(t), ClaimFilter{}); err == nil || !strings.Contains(err.Error(), "still catching up") {
			t.Errorf("got %v", err)
		}
	})
}

func TestWhatMustNotHappenTwiceIsSentOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		posts := 0
		doubtful := func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				posts++
				fail(http.StatusServiceUnavailable, CodeUnavailable)(w, r)
			}
		}
		c, _ := form(t, Config{}, paused, doubtful, doubtful)
		if _, err := c.CreateToken(soon(t), "desk", Task); err == nil || posts != 1 {
			t.Errorf("%v after %d posts", err, posts)
		}
	})
}

func TestNoRetry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, g := form(t, Config{NoRetry: true}, nil, fail(http.StatusServiceUnavailable, CodeUnavailable))
		if _, err := c.Status(soon(t)); CodeOf(err) != CodeUnavailable || len(g.asked) != 2 {
			t.Errorf("%v after asking %v", err, g.asked)
		}
	})
}

func TestASlowReplicaThatLostTheRaceIsNotHungUpOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hungUp := make(chan error)
		c, _ := form(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
			<-time.After(time.Second)
			hungUp <- r.Context().Err()
		}, grant)
		ctx, cancel := context.WithCancel(t.Context())
		_, err := c.Submit(ctx, Request{})
		cancel()
		if err := errors.Join(err, <-hungUp); err != nil {
			t.Error(err)
		}
	})
}

func TestABusyLeadersLoadIsShared(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow := func(w http.ResponseWriter, r *http.Request) {
			<-time.After(100 * time.Millisecond)
			led("localhost:0")(w, r)
		}
		c, g := form(t, Config{}, slow, slow, slow)
		var calls sync.WaitGroup
		for range 6 * busyAt {
			calls.Go(func() { c.Submit(soon(t), Request{ID: "a"}) })
			synctest.Wait()
		}
		calls.Wait()
		if slices.Max(g.asked[:busyAt]) != 0 {
			t.Errorf("the first calls went to %v, and not all to the leader", g.asked[:busyAt])
		}
		if slices.Sort(g.asked); slices.Index(g.asked, 1) != 2*busyAt || slices.Index(g.asked, 2) != 4*busyAt {
			t.Errorf("the replicas got unequal parts: %v", g.asked)
		}
	})
}
