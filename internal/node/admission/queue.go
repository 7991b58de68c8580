// Package admission is a replica's admission control. It promises that a flood of orders makes desks
// wait, and leaves the replica's own duties on time.
//
// Only so many orders are in progress at once, and limit.go adapts that number to the delay that they
// meet. The rest wait in queue.go, in one flow for each token. The flows are served by start-time fair
// queueing, so a token that asks for less than its share never waits behind another's flood. A request
// is rejected only if its own flow is too long for an answer in good time, and then at once.
// backlog.go does the same for the orders that go on to wait for loans.
package admission

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// MaxWait is the longest expected wait with which a request is accepted. One that ends up waiting twice
// as long is rejected after all.
const MaxWait = 500 * time.Millisecond

// ErrOverloaded means that the work was not done.
var ErrOverloaded = errors.New("this replica has too much to do")

// A Queue is safe for concurrent use.
type Queue struct {
	mu          sync.Mutex
	limit       adaptiveLimit
	working     int // orders
	flows       map[string]*flow
	waiting     int // requests, in all flows
	virtualTime int // the virtual time of the last request that went to work
	arrivals    int
	rejected    uint64
}

// A flow is one token's requests.
type flow struct {
	waiting       []*Request // by arrival
	open          int        // requests that have not been closed
	pendingOrders int        // their orders that have yet to go to work
	served        int        // orders that have
	working       int        // those of them that have yet to finish
	nextStart     int        // the virtual time at which its next request is due
}

// A Request is one order or a batch, from when it is taken in until it is closed.
type Request struct {
	queue  *Queue
	token  string
	flow   *flow
	number int
	arrival
	pendingOrders int
	alone         bool // it is one order, and was its token's only request. So it is no part of a flood, and waits in no flow
	begun         bool

	// While it waits.
	part    int
	started chan struct{}
}

// New returns a queue that holds nobody back until it has seen delay.
func New() *Queue { return &Queue{limit: newAdaptiveLimit(), flows: map[string]*flow{}} }

// Open takes in a request of so many orders, or turns it away. The caller must close it.
func (q *Queue) Open(token string, orders int) (*Request, error) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.flows[token]
	if l == nil {
		l = new(flow)
		q.flows[token] = l
	} else if len(l.waiting) > 0 && l.waiting[0].expectedWait(l.served, l.pendingOrders, MaxWait/4) > MaxWait {
		q.rejected++
		return nil, ErrOverloaded
	}
	q.arrivals++
	l.open, l.pendingOrders = l.open+1, l.pendingOrders+orders
	return &Request{queue: q, token: token, flow: l, number: q.arrivals, arrival: arrival{now, l.served}, pendingOrders: orders, alone: l.open == 1 && orders == 1}, nil
}

// Do does the work for some of the request's orders in their turn, unless that is too long in coming
// or ctx ends first. A batch that has begun keeps its place for its later parts, and for the orders that work leaves.
func (r *Request) Do(ctx context.Context, orders int, work func() (taken int)) error {
	if err := r.await(ctx, orders); err != nil {
		return err
	}
	r.begun = true
	began := time.Now()
	taken := work()
	r.queue.finish(r, orders-taken, began, time.Now())
	return nil
}

func (r *Request) await(ctx context.Context, orders int) (err error) {
	q, l := r.queue, r.flow
	q.mu.Lock()
	if r.part = orders; !q.full() || r.alone || q.withinShare(l, orders) {
		q.start(r)
		q.mu.Unlock()
		return nil
	}
	r.started = make(chan struct{})
	place, _ := l.find(r)
	l.waiting, q.waiting = slices.Insert(l.waiting, place, r), q.waiting+1
	q.mu.Unlock()

	var tooLate <-chan time.Time
	if !r.begun {
		tooLate = time.After(2 * MaxWait)
	}
	select {
	case <-r.started:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-tooLate:
		err = ErrOverloaded
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	place, waits := l.find(r)
	if !waits {
		return nil // it was started just then
	}
	l.waiting, q.waiting = slices.Delete(l.waiting, place, place+1), q.waiting-1
	if err == ErrOverloaded {
		q.rejected++
	}
	return err
}

func (l *flow) find(r *Request) (place int, found bool) {
	return slices.BinarySearchFunc(l.waiting, r.number, func(r *Request, number int) int { return cmp.Compare(r.number, number) })
}

func (q *Queue) full() bool { return q.working >= q.limit.orders() }

// withinShare lets a modest token go on while the queue is full. After the limit has fallen, no line moves until others' orders have drained.
func (q *Queue) withinShare(l *flow, orders int) bool {
	return len(l.waiting) == 0 && l.working+orders <= q.limit.orders()/(2*len(q.flows))
}

func (q *Queue) start(r *Request) {
	l := r.flow
	q.virtualTime = max(q.virtualTime, l.nextStart)
	l.nextStart = q.virtualTime + r.part
	r.pendingOrders, l.pendingOrders, l.served = r.pendingOrders-r.part, l.pendingOrders-r.part, l.served+r.part
	q.working, l.working = q.working+r.part, l.working+r.part
}

// finish records that a part is done, but for some orders that are left, and starts the waiting requests that now fit.
func (q *Queue) finish(done *Request, left int, began, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	done.pendingOrders, done.flow.pendingOrders, done.flow.served = done.pendingOrders+left, done.flow.pendingOrders+left, done.flow.served-left
	done.flow.working -= done.part
	q.limit.observe(now, now.Sub(began), q.working)
	for q.working -= done.part; q.waiting > 0 && !q.full(); q.waiting-- {
		var next *flow
		for _, l := range q.flows {
			if len(l.waiting) > 0 && (next == nil || l.nextStart < next.nextStart) {
				next = l
			}
		}
		r := next.waiting[0]
		next.waiting[0], next.waiting = nil, next.waiting[1:]
		q.start(r)
		close(r.started)
	}
}

// Close gives up whatever of the request has not gone to work.
func (r *Request) Close() {
	q, l := r.queue, r.flow
	q.mu.Lock()
	defer q.mu.Unlock()
	if l.open, l.pendingOrders = l.open-1, l.pendingOrders-r.pendingOrders; l.open == 0 {
		delete(q.flows, r.token)
	}
}

// Do is Open, Do and Close for a single order. work is told whether that is its token's only request.
func (q *Queue) Do(ctx context.Context, token string, work func(alone bool)) error {
	r, err := q.Open(token, 1)
	if err != nil {
		return err
	}
	defer r.Close()
	return r.Do(ctx, 1, func() int { work(r.alone); return 1 })
}

// Committed records how long one of the replica's commits took, whether or not it had orders.
func (q *Queue) Committed(now time.Time, took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.limit.committed(now, took)
}

// A State is how a queue stands.
type State struct {
	Limit, Working int // orders
	Waiting        int // requests
	TurnedAway     uint64
}

// State returns how the queue stands now.
func (q *Queue) State() State {
	q.mu.Lock()
	defer q.mu.Unlock()
	return State{Limit: q.limit.orders(), Working: q.working, Waiting: q.waiting, TurnedAway: q.rejected}
}
