package client

import (
	"errors"
	"net"
	"net/http"
	"syscall"
	"testing"

	"accord.example/boreal/internal/platform/bubble"
)

func TestEveryCopyOfAWriteHasTheSameIDAndNoOtherWriteHasIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ids := make(chan string, 8)
		noting := func(answer http.HandlerFunc) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				ids <- r.Header.Get(WriteHeader)
				answer(w, r)
			}
		}
		c, _ := form(t, Config{}, noting(paused), noting(grant))
		for range 2 {
			if _, err := c.Cancel(soon(t), "a"); err != nil {
				t.Fatal(err)
			}
		}
		if first, hedged, next := <-ids, <-ids, <-ids; first == "" || hedged != first || next == first {
			t.Errorf("one call sent the ids %q and %q, and the next %q", first, hedged, next)
		}
	})
}

func TestOnlyAWriteThatMayHaveArrivedIsCalledUnanswered(t *testing.T) {
	refused, reset := &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}, &net.OpError{Op: "read", Err: syscall.ECONNRESET}
	unavailable := fail(http.StatusServiceUnavailable, CodeUnavailable)
	onceReady := func(answer http.HandlerFunc) http.RoundTripper {
		return &group{handlers: []http.HandlerFunc{func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/readyz" {
				answer(w, r)
			}
		}}}
	}
	for name, test := range map[string]struct {
		replica      http.RoundTripper
		repeats      string
		once, racing bool // whether each sort of write is in doubt
	}{
		"dead":              {failing{err: refused}, "", false, false},
		"dead, at a repeat": {failing{err: refused}, "earlier", true, true},
		"breaking off":      {failing{err: reset}, "", false, true},
		"not ready":         {&group{handlers: []http.HandlerFunc{unavailable}}, "", false, true},
		"overloaded":        {onceReady(fail(http.StatusTooManyRequests, CodeOverloaded)), "", false, false},
		"failing":           {onceReady(unavailable), "", true, true},
		"silent":            {onceReady(paused), "", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := connect(t, Config{}, "localhost:0")
				c.transport.RegisterProtocol("http", test.replica)
				_, once := c.CreateToken(WithWriteID(soon(t), test.repeats), "desk", Read)
				_, racing := c.RevokeToken(WithWriteID(soon(t), test.repeats), "desk")
				for err, want := range map[error]bool{once: test.once, racing: test.racing} {
					if _, inDoubt := errors.AsType[*UnansweredWrite](err); err == nil || inDoubt != want {
						t.Errorf("in doubt: %v: %v", inDoubt, err)
					}
				}
			})
		})
	}
}
