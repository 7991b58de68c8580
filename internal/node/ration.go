package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// A grant may have only a second's notice, in which a tick must seal it. So what desks put in
// a tick's way is bounded by the time that it takes. A count won't do: an order that searches
// three days for quota costs a hundred times as much as one that fits at once.
const (
	// batchTakes is how long the ledger should need for one batch of orders.
	batchTakes = 10 * time.Millisecond
	// leastBatch is the smallest limit on a batch, and the smallest batch that is timed.
	leastBatch = 16
	// searchersAtOnce bounds the orders whose first sightings are being worked out at one time.
	searchersAtOnce = 2

	// The nation's own bulk work, which is sealing and taking in receipts, changes up to leastBulk orders in a commit.
	// That is some 3 ms with a cold cache. It must also keep up with desks, so it may change bulkPerOrder for each that they have sent in bulkSpan.
	leastBulk, mostBulk = 128, 4096
	bulkPerOrder        = 4
	bulkSpan            = 100 * time.Millisecond

	// The usual notice has room for commits that take quickCommit. After a slower one, and for
	// slowFor, grants get three times the excess as further notice, up to mostDelay.
	quickCommit = 100 * time.Millisecond
	slowFor     = 2 * time.Second
	mostDelay   = 3 * time.Second
	// A stall is taken for a lone one, such as an election, if there was no other for loneAfter. It is
	// forgotten as soon as commits have been quick for forgetAfter.
	loneAfter   = time.Minute
	forgetAfter = time.Second
)

// A ration shares out the replica's time among desks' orders.
type ration struct {
	searchers turns
	screeners turns        // for orders that may be turned away before their commit
	bulk      turns        // for the parts of desks' own batches that are in the log
	orderNs   atomic.Int64 // what an order has lately cost the ledger

	mu        sync.Mutex
	slowest   time.Duration // of the recent commits
	slowAt    time.Time
	usual     time.Duration // a moving mean of them
	stalledTo time.Time     // when the last slow commit ended
	lone      bool          // no other stall came shortly before that one
	spanFrom  time.Time
	sent      [2]int // orders, in the bulkSpan from then and in the one before
}

func newRation() *ration {
	return &ration{screeners: make(turns, 1), searchers: make(turns, searchersAtOnce), bulk: make(turns, batchesInFlight)}
}

// observe is told how long each batch took to apply. Only one goroutine calls it.
func (r *ration) observe(batch *ledger.Batch, took time.Duration) {
	if len(batch.Commands) > 0 && (batch.Commands[0].GetAdmit() != nil || batch.Commands[0].GetTogether() != nil) {
		orders := 0
		for _, c := range batch.Commands {
			orders += max(len(c.GetTogether().GetOrders()), 1)
		}
		r.countSent(time.Now(), orders)
	}
	if len(batch.Commands) >= leastBatch && batch.Commands[0].GetAdmit() != nil {
		const memory = 4 // batches
		eachNs := took.Nanoseconds() / int64(len(batch.Commands))
		r.orderNs.Add((eachNs - r.orderNs.Load()) / memory)
	}
}

// batchOrders is how many orders a batch may have now.
func (r *ration) batchOrders() int {
	return int(min(max(batchTakes.Nanoseconds()/max(r.orderNs.Load(), 1), leastBatch), batchCommands))
}

// countSent notes more orders from desks, and returns how many have lately come in a bulkSpan.
func (r *ration) countSent(now time.Time, orders int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if passed := now.Sub(r.spanFrom); passed >= 2*bulkSpan {
		r.spanFrom, r.sent = now, [2]int{}
	} else if passed >= bulkSpan {
		r.spanFrom, r.sent = now, [2]int{0, r.sent[0]}
	}
	r.sent[0] += orders
	return max(r.sent[0], r.sent[1])
}

// bulkOrders is how many orders a commit of bulk work may change now.
func (r *ration) bulkOrders() int {
	return min(max(bulkPerOrder*r.countSent(time.Now(), 0), leastBulk), mostBulk)
}

// committed is told of each batch that this replica proposed.
func (r *ration) committed(began, ended time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	const memory = 64 // commits
	r.usual += (min(ended.Sub(began), 4*quickCommit) - r.usual) / memory
	r.noteDelay(began, ended)
}

// secured is told of each wait for the stations. A grant's segment will wait as long.
func (r *ration) secured(began, ended time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteDelay(began, ended)
}

// noteDelay needs mu.
func (r *ration) noteDelay(began, ended time.Time) {
	took := min(ended.Sub(began), mostDelay)
	if took > quickCommit {
		if began.After(r.stalledTo) { // or it waited out the same stall
			r.lone = began.Sub(r.stalledTo) > loneAfter
		}
		r.stalledTo = ended
	}
	switch {
	case r.lone && ended.Sub(r.stalledTo) >= forgetAfter:
		r.slowest, r.slowAt = took, ended
	case took >= r.slowest || ended.Sub(r.slowAt) > 2*slowFor:
		r.slowest, r.slowAt = took, ended
	case ended.Sub(r.slowAt) > slowFor:
		r.slowest, r.slowAt = max(took, r.slowest/4), ended
	}
}

// swamped reports whether commits are slow as a rule. An election or a pause delays too few of them for that.
func (r *ration) swamped() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.usual > quickCommit
}

// delay is how much more notice than usual a grant needs now.
func (r *ration) delay(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.slowAt) > 2*slowFor {
		return 0 // a follower may propose nothing for hours
	}
	return min(max(3*(r.slowest-quickCommit), 0), mostDelay)
}

// turns lets as many callers work at once as it has room for, in the order that they came.
type turns chan struct{}

// take does some work in its turn, unless ctx ends first.
func (t turns) take(ctx context.Context, work func()) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-t }()
	work()
	return nil
}
