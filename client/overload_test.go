package client

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOverloadedNationIsNotStormedAndStillHearsCancellations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inFlight, seconds = 50, 4
		ends := time.Now().Add(seconds * time.Second)
		full := func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/cancel") || time.Now().After(ends) {
				grant(w, r)
				return
			}
			w.Header().Set("Retry-After", "2")
			fail(http.StatusTooManyRequests, CodeOverloaded)(w, r)
		}
		c, g := form(t, Config{Window: inFlight}, full, nil, full)
		var orders sync.WaitGroup
		for range 10 * inFlight {
			orders.Go(func() {
				if _, err := c.Submit(t.Context(), Request{ID: "a"}); err != nil {
					t.Error(err)
				}
			})
		}
		<-time.After(time.Second)
		sent := time.Now()
		if _, err := c.Cancel(soon(t), "b"); err != nil || time.Since(sent) > 0 {
			t.Errorf("a cancellation took %v: %v", time.Since(sent), err)
		}
		<-time.After(time.Until(ends))
		g.mu.Lock()
		if most := 3*inFlight + 2*inFlight + 3; len(g.asked) > most {
			t.Errorf("the nation was asked %d times, want at most %d", len(g.asked), most)
		}
		g.mu.Unlock()
		orders.Wait()
	})
}

func TestANationThatIsAlwaysSlowIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := func(w http.ResponseWriter, r *http.Request) {
			<-time.After(400 * time.Millisecond)
			grant(w, r)
		}
		c, g := form(t, Config{}, slow, slow, slow)
		const orders = 100
		for range orders {
			c.Submit(soon(t), Request{ID: "a"})
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if len(g.asked) > orders*5/4 {
			t.Errorf("%d orders were sent %d times", orders, len(g.asked))
		}
	})
}
