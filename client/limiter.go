package client

import (
	"context"
	"sync/atomic"
	"time"
)

// A limiter lets only so many calls be in flight (Config.Window). The rest wait their turn in the
// client, in order, which costs the replicas nothing.
//
// Without one, a short stall grows by itself. Each waiting call dials a connection to every
// replica, those take memory and time at both ends, and the answers slow down just when there
// is a backlog to clear.
type limiter struct {
	permits chan struct{} // holds a token for each permit that is taken
	opened  time.Time     // anchors the times of entry on the monotonic clock
	// newest is when the latest call entered, of those that have been answered.
	newest atomic.Int64
}

func newLimiter(size int) *limiter {
	return &limiter{permits: make(chan struct{}, size), opened: time.Now()}
}

// A permit is one call's right to be in flight.
type permit struct {
	limiter *limiter
	entered time.Duration
	left    bool
}

func (l *limiter) acquire(ctx context.Context) (*permit, error) {
	select {
	case l.permits <- struct{}{}:
		return &permit{limiter: l, entered: time.Since(l.opened)}, nil
	case <-ctx.Done():
		return nil, gaveUp(ctx, nil)
	}
}

func (p *permit) answered() {
	if newest := p.limiter.newest.Load(); newest < int64(p.entered) {
		p.limiter.newest.CompareAndSwap(newest, int64(p.entered)) // if this fails, a call about as new has set it
	}
}

// overtaken reports whether a call that entered at least this much later has been answered. If so, this
// call is slow for a reason of its own, such as borrowing, and need not keep its permit.
func (p *permit) overtaken(by time.Duration) bool {
	return time.Duration(p.limiter.newest.Load()) >= p.entered+by
}

// release may be called twice.
func (p *permit) release() {
	if !p.left {
		p.left = true
		<-p.limiter.permits
	}
}
