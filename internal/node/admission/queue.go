// Package admission is a replica's admission control. It promises that a flood of orders makes desks
// wait, and leaves the replica's own duties on time.
//
// Only so many orders are in progress at once, and limit.go adapts that number to the delay that they
// meet. The rest wait in queue.go, in one queue for each flow. The queues are served by start-time fair
// queueing, so a flow that asks for less than its share never waits behind another's backlog. A request
// is rejected only if its own flow's queue is too long for an answer in reasonable time, and then at
// once.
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
const MaxWait = 2 * time.Second

// maxRetryAfter bounds how long a desk is told to wait, since the queue may speed up.
const maxRetryAfter = 5 * time.Second

// ErrOverloaded means that the work was not done.
var ErrOverloaded = errors.New("this replica has too much to do")

// RetryAfter is ErrOverloaded, with how long to wait before trying again.
type RetryAfter time.Duration

func (RetryAfter) Error() string { return ErrOverloaded.Error() }
func (RetryAfter) Unwrap() error { return ErrOverloaded }

// A Flow is the requests that share one queue.
type Flow struct {
	Desk string
	Kind Kind
}

// A Kind separates a desk's requests, so that a flood of one kind doesn't delay the others.
type Kind int

// The kinds.
const (
	NewOrders Kind = iota
	Retries        // of orders that the ledger has
	Commands       // all other writes, such as cancellations
)

// A Queue is safe for concurrent use.
type Queue struct {
	mu          sync.Mutex
	limit       adaptiveLimit
	working     int // orders
	flows       map[Flow]*flowQueue
	waiting     int // requests, in all flows
	virtualTime int // the virtual time of the last request that went to work
	arrivals    int
	rejected    uint64
}

type flowQueue struct {
	waiting       []*Request // by arrival
	open          int        // requests that have not been closed
	pendingOrders int        // their orders that have yet to go to work
	served        int        // orders that have
	nextStart     int        // the virtual time at which its next request is due
	retryAt       time.Time  // when the last request that was turned away is to come back
}

// A Request is one order or a batch, from when it is taken in until it is closed.
type Request struct {
	queue         *Queue
	flow          Flow
	flowQueue     *flowQueue
	number        int
	arrived       time.Time
	servedBefore  int // of its flow, when it arrived
	pendingOrders int

	// While it waits.
	part    int
	started chan struct{}
}

// New returns a queue that holds nobody back until it has seen delay.
func New() *Queue { return &Queue{limit: newAdaptiveLimit(), flows: map[Flow]*flowQueue{}} }

// Open takes in a request of so many orders, or turns it away. The caller must close it.
func (q *Queue) Open(flow Flow, orders int) (*Request, error) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.flows[flow]
	if l == nil {
		l = new(flowQueue)
		q.flows[flow] = l
	} else if perOrder := l.timePerOrder(now); perOrder*time.Duration(l.pendingOrders) > MaxWait {
		// Turning requests away costs too, so they are asked back at twice the flow's rate and no
		// faster.
		away := min(max(l.retryAt.Sub(now), 0)+perOrder*time.Duration(orders)/2, maxRetryAfter)
		l.retryAt = now.Add(away)
		q.rejected++
		return nil, RetryAfter(away)
	}
	q.arrivals++
	l.open, l.pendingOrders = l.open+1, l.pendingOrders+orders
	return &Request{queue: q, flow: flow, flowQueue: l, number: q.arrivals, arrived: now, servedBefore: l.served, pendingOrders: orders}, nil
}

// timePerOrder is the time that the flow has taken for each order since its oldest request came. It is
// zero until that has waited a quarter of MaxWait, which outlasts an election.
func (l *flowQueue) timePerOrder(now time.Time) time.Duration {
	if len(l.waiting) == 0 || now.Sub(l.waiting[0].arrived) < MaxWait/4 {
		return 0
	}
	oldest := l.waiting[0]
	return now.Sub(oldest.arrived) / time.Duration(max(l.served-oldest.servedBefore, 1))
}

// Do does the work for some of the request's orders in their turn, unless that is too long in coming
// or ctx ends first. A batch that has begun keeps its place for its later parts.
func (r *Request) Do(ctx context.Context, orders int, work func()) error {
	if err := r.await(ctx, orders); err != nil {
		return err
	}
	began := time.Now()
	work()
	r.queue.finish(orders, began, time.Now())
	return nil
}

func (r *Request) await(ctx context.Context, orders int) (err error) {
	q, l := r.queue, r.flowQueue
	q.mu.Lock()
	if r.part = orders; !q.full() {
		q.start(r)
		q.mu.Unlock()
		return nil
	}
	r.started = make(chan struct{})
	place, _ := l.find(r)
	l.waiting, q.waiting = slices.Insert(l.waiting, place, r), q.waiting+1
	q.mu.Unlock()

	select {
	case <-r.started:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(2 * MaxWait):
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

func (l *flowQueue) find(r *Request) (place int, found bool) {
	return slices.BinarySearchFunc(l.waiting, r.number, func(r *Request, number int) int { return cmp.Compare(r.number, number) })
}

func (q *Queue) full() bool { return q.working >= q.limit.orders() }

func (q *Queue) start(r *Request) {
	l := r.flowQueue
	q.virtualTime = max(q.virtualTime, l.nextStart)
	l.nextStart = q.virtualTime + r.part
	r.pendingOrders, l.pendingOrders, l.served = r.pendingOrders-r.part, l.pendingOrders-r.part, l.served+r.part
	q.working += r.part
}

// finish records that some orders are done, and starts the waiting requests that now fit.
func (q *Queue) finish(orders int, began, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.limit.observe(now, now.Sub(began), q.working)
	for q.working -= orders; q.waiting > 0 && !q.full(); q.waiting-- {
		var next *flowQueue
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
	q, l := r.queue, r.flowQueue
	q.mu.Lock()
	defer q.mu.Unlock()
	if l.open, l.pendingOrders = l.open-1, l.pendingOrders-r.pendingOrders; l.open == 0 {
		delete(q.flows, r.flow)
	}
}

// Do is Open, Do and Close for a single order or command.
func (q *Queue) Do(ctx context.Context, flow Flow, work func()) error {
	r, err := q.Open(flow, 1)
	if err != nil {
		return err
	}
	defer r.Close()
	return r.Do(ctx, 1, work)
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
