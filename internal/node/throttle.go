package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// A granted window may be so near that a tick has only a second in which to seal the order. So the work
// that desks can queue ahead of a tick is limited by the time that it takes. A limit on the number of
// orders won't do: one that searches three days for quota costs a hundred times as much as one that fits
// at once.
const (
	// batchTarget is how long the ledger should need for one batch of orders.
	batchTarget = 10 * time.Millisecond
	// minBatchOrders is the smallest limit on a batch, and the smallest batch that is timed.
	minBatchOrders = 16
	// searchersAtOnce bounds the orders that look for a lender or a sighting at one time. They read
	// the ledger, and every reader that is waiting goes before the next batch is applied.
	searchersAtOnce = 2

	// The usual notice, from a grant to its cutoff, allows for commits that take quickCommit. For
	// slowFor after a slower commit, grants get three times the excess as extra notice, up to
	// maxExtraNotice.
	quickCommit    = 100 * time.Millisecond
	slowFor        = 2 * time.Second
	maxExtraNotice = 3 * time.Second
)

// A throttle limits how much of the replica's time desks' orders may take. It measures what orders cost
// and how long commits take, and sizes batches and notice to match.
type throttle struct {
	searchers semaphore
	bulkParts semaphore    // for the parts of SubmitAll's batches that are being committed
	orderNs   atomic.Int64 // what an order has lately cost the ledger

	mu      sync.Mutex
	slowest time.Duration // of the recent commits
	slowAt  time.Time
}

func newThrottle() *throttle {
	return &throttle{searchers: make(semaphore, searchersAtOnce), bulkParts: make(semaphore, batchesInFlight)}
}

// observe updates the moving average of an order's cost. Only one goroutine calls it.
func (r *throttle) observe(batch *ledger.Batch, took time.Duration) {
	if len(batch.Commands) >= minBatchOrders && batch.Commands[0].GetSubmit() != nil {
		const memory = 4 // batches
		eachNs := took.Nanoseconds() / int64(len(batch.Commands))
		r.orderNs.Add((eachNs - r.orderNs.Load()) / memory)
	}
}

// batchOrders is how many orders a batch may have now.
func (r *throttle) batchOrders() int {
	return int(min(max(batchTarget.Nanoseconds()/max(r.orderNs.Load(), 1), minBatchOrders), batchCommands))
}

// committed records how long a batch that this replica proposed took to commit.
func (r *throttle) committed(began, ended time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch took := min(ended.Sub(began), maxExtraNotice); {
	case took >= r.slowest || ended.Sub(r.slowAt) > 2*slowFor:
		r.slowest, r.slowAt = took, ended
	case ended.Sub(r.slowAt) > slowFor:
		r.slowest, r.slowAt = max(took, r.slowest/4), ended
	}
}

// extraNotice is how much more notice than usual a grant needs now.
func (r *throttle) extraNotice(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.slowAt) > 2*slowFor {
		return 0 // a follower may propose nothing for hours
	}
	return min(max(3*(r.slowest-quickCommit), 0), maxExtraNotice)
}

// A semaphore lets as many callers work at once as its capacity, first come first served.
type semaphore chan struct{}

// do waits for a free place and runs work, unless ctx ends first.
func (t semaphore) do(ctx context.Context, work func()) error {
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-t }()
	work()
	return nil
}
