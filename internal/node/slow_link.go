package node

import (
	"sync"
	"time"
)

const (
	// longestWait bounds one order's doubts, since late loans for others may restore our patience for ever.
	longestWait = 6 * mostPatience
	// An order's wait is remembered for at least forgetWaitsAfter since it was last in doubt.
	forgetWaitsAfter = time.Minute
)

// doubtedFor returns the lenders that have faltered since a time, and that an order should still wait for.
// On a slow link an honest no comes too late, and uses up our patience just as a stall does. So there each order
// has mostPatience of its own, over all its sendings. That is all that a liar gains by answering slowly.
func (b *borrower) doubtedFor(order string, since time.Time) []int {
	var slow []int
	for lender, p := range b.partners {
		if p != nil && p.roundTrip() > askTimeout {
			slow = append(slow, lender)
		}
	}
	doubted := b.node.vigil.doubted(since, slow...)
	if len(doubted) == 0 {
		return nil
	}
	switch waited := b.waits.note(order); {
	case waited < mostPatience:
		return doubted
	case waited < longestWait:
		return b.node.vigil.doubted(since)
	}
	return nil
}

// orderWaits remembers how long orders have been in doubt, from one sending to the next.
type orderWaits struct {
	mu            sync.Mutex
	recent, older map[string]orderWait // by order
	turnedAt      time.Time
}

type orderWait struct {
	sum time.Duration
	to  time.Time
}

// note notes that an order is in doubt now, and returns how long it has been.
func (w *orderWaits) note(order string) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if now.Sub(w.turnedAt) > 2*forgetWaitsAfter { // no order has been in doubt for a whole turn
		w.recent = nil
	}
	if now.Sub(w.turnedAt) > forgetWaitsAfter {
		w.recent, w.older, w.turnedAt = map[string]orderWait{}, w.recent, now
	}
	wait, known := w.recent[order]
	if !known {
		wait, known = w.older[order]
	}
	if known {
		wait.sum += min(now.Sub(wait.to), submitWithin) // in any longer gap, its desk was not waiting
	}
	w.recent[order] = orderWait{wait.sum, now}
	return wait.sum
}

// of returns how long an order has been in doubt, if it has lately.
func (w *orderWaits) of(order string) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, wait := range []orderWait{w.recent[order], w.older[order]} {
		if time.Since(wait.to) <= forgetWaitsAfter {
			return wait.sum
		}
	}
	return 0
}
