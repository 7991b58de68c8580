package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

// A nation that takes 20,000 orders a second stands still for one. What it finds
// when it wakes must not depend on how much has piled up.
func TestAStallDoesNotMultiplyTheLoad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const orders, perMs, answerTakes = 20_000, 20, 25 * time.Millisecond
		woke := make(chan struct{})
		stalled := func(w http.ResponseWriter, r *http.Request) {
			<-woke
			<-time.After(answerTakes)
			grant(w, r)
		}
		c, g := form(t, Config{}, stalled, stalled, stalled)
		var calls sync.WaitGroup
		var failed atomic.Int64
		for i := range orders {
			calls.Go(func() {
				if _, err := c.Submit(t.Context(), Request{ID: "a"}); err != nil {
					failed.Add(1)
				}
			})
			if (i+1)%perMs == 0 {
				<-time.After(time.Millisecond)
			}
		}
		synctest.Wait()
		if most := 3 * c.config.Window; len(g.asked) > most {
			t.Errorf("the nation woke to %d requests, want at most %d", len(g.asked), most)
		}
		began := time.Now()
		close(woke)
		calls.Wait()
		if took := time.Since(began); took > time.Second/2 || failed.Load() > 0 {
			t.Errorf("a second's backlog took %v to clear, and %d calls failed", took, failed.Load())
		}
		if repeats := len(g.asked) - orders; repeats > 2*c.config.Window {
			t.Errorf("%d orders were sent again", repeats)
		}
	})
}

func slowWhenAsked(w http.ResponseWriter, r *http.Request) {
	if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "slow") {
		<-time.After(time.Second)
	}
	grant(w, r)
}

func TestOrdersThatAreSlowByThemselvesDoNotFillTheWindow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := form(t, Config{Window: 4}, slowWhenAsked)
		var slow sync.WaitGroup
		defer slow.Wait()
		for range 20 { // ten are unanswered at a time
			slow.Go(func() { c.Submit(soon(t), Request{ID: "slow"}) })
			<-time.After(100 * time.Millisecond)
			sent := time.Now()
			if _, err := c.Submit(soon(t), Request{ID: "quick"}); err != nil || time.Since(sent) > 0 {
				t.Fatalf("a quick order took %v: %v", time.Since(sent), err)
			}
		}
	})
}

func TestACallThatGivesUpWaitingItsTurnIsNeverSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, g := form(t, Config{Window: 1}, slowWhenAsked)
		var slow sync.WaitGroup
		slow.Go(func() { c.Submit(soon(t), Request{ID: "slow"}) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		_, err := c.Submit(ctx, Request{ID: "quick"})
		if slow.Wait(); !errors.Is(err, context.DeadlineExceeded) || len(g.asked) != 1 {
			t.Errorf("got %v, after %d requests", err, len(g.asked))
		}
	})
}

// While a paused leader is being replaced, all three are silent. Afterwards the
// backlog must not go on trying the one that still is.
func TestABacklogLeavesAPausedLeaderOnceTheOthersAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const election = 600 * time.Millisecond
		began := time.Now()
		follower := func(w http.ResponseWriter, r *http.Request) {
			<-time.After(max(time.Millisecond, election-time.Since(began)))
			grant(w, r)
		}
		c, _ := form(t, Config{Window: 2 * busyAt}, paused, follower, follower)
		var calls sync.WaitGroup
		for range 20 * busyAt {
			calls.Go(func() { c.Submit(soon(t), Request{ID: "a"}) })
		}
		calls.Wait()
		if late := time.Since(began) - election; late > 50*time.Millisecond {
			t.Errorf("the backlog cleared %v after the election", late)
		}
	})
}
