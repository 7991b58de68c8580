package admission

import (
	"container/list"
	"sync"
	"time"
)

// fewUndecided orders of a token may wait for loans however slowly those come.
const fewUndecided = 16

// A Backlog counts each token's orders that have been committed, and wait for the leader's decision. They are not in the
// Queue's limit, or a slow lender could hold up orders that need no loan. The zero value is ready, and safe for concurrent use.
type Backlog struct {
	mu      sync.Mutex
	byToken map[string]*undecided // only those with any
}

type undecided struct {
	arrivals list.List // oldest first
	decided  int
}

// An arrival is when a request joined a flow, and how many orders the flow had served by then.
type arrival struct {
	at     time.Time
	served int
}

// expectedWait is how long a flow needs for some orders, at the pace that it has kept since its oldest arrival.
// It is zero until that is judgedAfter old, so that a sudden burst is not turned away.
func (oldest arrival) expectedWait(served, orders int, judgedAfter time.Duration) time.Duration {
	if age := time.Since(oldest.at); age >= judgedAfter {
		return age * time.Duration(orders) / time.Duration(max(served-oldest.served, 1))
	}
	return 0
}

// Add counts an order until its desk stops waiting, and says whether that has an answer.
func (b *Backlog) Add(token string) (end func(decided bool)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byToken == nil {
		b.byToken = map[string]*undecided{}
	}
	u := b.byToken[token]
	if u == nil {
		u = new(undecided)
		b.byToken[token] = u
	}
	place := u.arrivals.PushBack(arrival{time.Now(), u.decided})
	return func(decided bool) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if u.arrivals.Remove(place); decided {
			u.decided++
		}
		if u.arrivals.Len() == 0 {
			delete(b.byToken, token)
		}
	}
}

// Lags reports whether a token's next order would wait too long for a loan. Of that wait, excused is not due to load.
func (b *Backlog) Lags(token string, excused func() time.Duration) bool {
	// A 429 costs its desk a second at least, so a shorter wait than that is never worth one.
	const loanTakes, tooLong = 300 * time.Millisecond, 1250 * time.Millisecond
	b.mu.Lock()
	defer b.mu.Unlock()
	u := b.byToken[token]
	if u == nil || u.arrivals.Len() < fewUndecided {
		return false
	}
	late := func(excused time.Duration) bool {
		return u.arrivals.Front().Value.(arrival).expectedWait(u.decided, u.arrivals.Len(), loanTakes+excused) > tooLong+excused
	}
	return late(0) && late(excused())
}
