package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/lending"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
)

const (
	// roundsPerSecond caps a replica's asks of each partner, whatever the load.
	roundsPerSecond = 5
	// roundOrders bounds the orders that one round works for.
	roundOrders = 2048
	// askTimeout is how long orders wait for a lender that has gone quiet.
	askTimeout = 600 * time.Millisecond
)

// A borrower asks partners for what this replica's waiting orders lack. No
// order sends a request of its own: all that wait share the next round.
type borrower struct {
	node     *Node
	limiter  *rate.Limiter
	waiting  chan *waiter
	partners []*partner // by nation
	asksSent atomic.Uint64
}

type waiter struct {
	shortfalls []ledger.Demand
	done       chan struct{}
}

// A partner is the connections to another nation's replicas, any of which may be asked.
type partner struct {
	replicas []*grpc.ClientConn
	next     atomic.Uint32 // the first to try
}

func newBorrower(n *Node) *borrower {
	return &borrower{node: n, limiter: rate.NewLimiter(roundsPerSecond, 1), waiting: make(chan *waiter, roundOrders)}
}

// borrow waits until partners have lent what they will for an order. It returns
// false at once if nobody reachable has what the order lacks.
func (b *borrower) borrow(ctx context.Context, s *submission) (waited bool) {
	w := &waiter{done: make(chan struct{})}
	lendable := false
	b.node.look(func(l *ledger.Ledger) {
		w.shortfalls = l.Shortfalls(s.request, s.sightings)
		lendable = lending.NewRound(b.node.Lending(l)).Add(w.shortfalls)
	})
	if !lendable {
		return false
	}
	select {
	case b.waiting <- w:
	default:
		return false
	}
	select {
	case <-w.done:
	case <-ctx.Done():
	}
	return true
}

// borrowForQueue asks for what the oldest queued orders lack. The ledger grants
// them by itself when quota comes.
func (b *borrower) borrowForQueue() {
	b.node.look(func(l *ledger.Ledger) {
		tried, round := 0, lending.NewRound(b.node.Lending(l))
		for shortfalls := range l.Queued() {
			if tried++; tried > roundOrders || len(b.waiting) > roundOrders/2 {
				return
			}
			if round.Add(shortfalls) {
				select {
				case b.waiting <- &waiter{shortfalls, make(chan struct{})}:
				default:
				}
			}
		}
	})
}

func (b *borrower) run(ctx context.Context) error {
	n := b.node
	b.partners = make([]*partner, len(n.charter.Nations))
	for nation := range b.partners {
		if nation == n.Nation() {
			continue
		}
		b.partners[nation] = new(partner)
		b.partners[nation].next.Store(uint32(n.config.Replica))
		for index := range n.charter.Nations[nation].Replicas {
			conn, err := n.endpoint.Dial(wire.Identity{Role: wire.Replica, Nation: nation, Index: index})
			if err != nil {
				return err
			}
			defer conn.Close()
			b.partners[nation].replicas = append(b.partners[nation].replicas, conn)
		}
	}

	var rounds sync.WaitGroup
	defer rounds.Wait()
	rounds.Go(func() { every(ctx, time.Second, b.keepConnected) })
	for {
		var waiters []*waiter
		select {
		case w := <-b.waiting:
			waiters = append(waiters, w)
		case <-ctx.Done():
			return nil
		}
		_ = b.limiter.Wait(ctx)
		for range len(b.waiting) {
			waiters = append(waiters, <-b.waiting)
		}
		rounds.Go(func() { b.round(ctx, waiters) })
	}
}

// keepConnected spares the first ask the three round trips of a new connection.
func (b *borrower) keepConnected() {
	for _, p := range b.partners {
		if p != nil {
			p.pick()
		}
	}
}

func (b *borrower) round(ctx context.Context, waiters []*waiter) {
	var asks map[int]*msg.Ask
	b.node.look(func(l *ledger.Ledger) {
		round := lending.NewRound(b.node.Lending(l))
		for _, w := range waiters {
			round.Add(w.shortfalls)
		}
		asks = round.Asks()
	})
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for lender, ask := range asks {
		asking.Go(func() { b.ask(ctx, lender, ask) })
	}
	asking.Wait()
	for _, w := range waiters {
		close(w.done)
	}
}

// ask returns once all that a lender gave for an ask is in our ledger.
func (b *borrower) ask(ctx context.Context, lender int, ask *msg.Ask) {
	p := b.partners[lender]
	b.asksSent.Add(1)
	taken, err := wire.NewPartnerClient(p.pick()).Borrow(ctx, ask)
	if err != nil {
		p.next.Add(1)
		return
	}
	_ = b.node.machine.await(ctx, func(l *ledger.Ledger) bool { return l.LastDeed(lender) >= taken.LastDeed })
}

// pick returns a connection that is up, if there is one.
func (p *partner) pick() *grpc.ClientConn {
	first := int(p.next.Load())
	for i := range p.replicas {
		conn := p.replicas[(first+i)%len(p.replicas)]
		if conn.GetState() == connectivity.Ready {
			return conn
		}
		conn.Connect()
	}
	return p.replicas[first%len(p.replicas)]
}
