package client

import (
	"context"
	"sync/atomic"
	"time"
)

// A window lets only so many calls be under way. The rest wait their turn in the client, in
// order, which costs the replicas nothing.
//
// Without one, a short stall grows by itself. Each waiting call dials a connection to every
// replica, those take memory and time at both ends, and the answers slow down just when there
// is a backlog to clear.
type window struct {
	places chan struct{} // holds a token for each place that is taken
	opened time.Time     // anchors the times of entry on the monotonic clock
	// newest is when the latest call entered, of those that have been answered.
	newest atomic.Int64
}

func newWindow(size int) *window {
	return &window{places: make(chan struct{}, size), opened: time.Now()}
}

// A place is one call's part of a window.
type place struct {
	window  *window
	entered time.Duration
	left    bool
}

func (w *window) enter(ctx context.Context) (*place, error) {
	select {
	case w.places <- struct{}{}:
		return &place{window: w, entered: time.Since(w.opened)}, nil
	case <-ctx.Done():
		return nil, gaveUp(ctx, nil)
	}
}

func (p *place) answered() {
	if newest := p.window.newest.Load(); newest < int64(p.entered) {
		p.window.newest.CompareAndSwap(newest, int64(p.entered)) // a call that loses is about as new
	}
}

// overtaken reports whether a call that entered at least this much later has been answered. If
// so, this call is slow for a reason of its own, such as borrowing, and need not go on holding
// a place.
func (p *place) overtaken(by time.Duration) bool {
	return time.Duration(p.window.newest.Load()) >= p.entered+by
}

// leave may be called twice.
func (p *place) leave() {
	if !p.left {
		p.left = true
		<-p.window.places
	}
}
