package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/lending"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
)

const (
	// A replica's asks come out of one allowance, whatever the load: so many a second
	// for each partner, and a store of them for the start of a crisis.
	asksPerSecond = 1.5
	asksInStore   = 25
	leastPartners = 6
	// roundOrders bounds the orders that one round works for.
	roundOrders = 2048
	// gatherFor lets orders that were sent together share a round.
	gatherFor = time.Millisecond
	// askTimeout is how long one of a lender's replicas is given, before the next.
	askTimeout = time.Second
	askTries   = 3
	aheadEvery = 100 * time.Millisecond
)

// A borrower asks partners for quota. No order sends a request of its own: all
// that wait share the next round.
type borrower struct {
	node      *Node
	memory    *lending.Memory
	allowance *rate.Limiter
	waiting   chan *waiter
	partners  []*partner // by nation; nil for our own
	asksSent  atomic.Uint64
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

func newBorrower(n *Node) (*borrower, error) {
	partners := max(len(n.charter.Nations)-1, leastPartners)
	b := &borrower{
		node: n, memory: lending.NewMemory(n.charter), waiting: make(chan *waiter, roundOrders),
		allowance: rate.NewLimiter(asksPerSecond*rate.Limit(partners), asksInStore*partners),
		partners:  make([]*partner, len(n.charter.Nations)),
	}
	for nation := range b.partners {
		if nation == n.Nation() {
			continue
		}
		b.partners[nation] = new(partner)
		b.partners[nation].next.Store(uint32(n.config.Replica))
		for index := range n.charter.Nations[nation].Replicas {
			conn, err := n.endpoint.Dial(wire.Identity{Role: wire.Replica, Nation: nation, Index: index})
			if err != nil {
				return nil, err
			}
			b.partners[nation].replicas = append(b.partners[nation].replicas, conn)
		}
	}
	return b, nil
}

// observe runs on every replica, so that a new leader starts with a forecast.
func (b *borrower) observe(outcome *ledger.Outcome) { b.memory.Observe(outcome.Now, outcome.Demand) }

// borrow waits until partners have lent what they will for an order. It returns
// at once if waiting would be of no use.
func (b *borrower) borrow(ctx context.Context, s *submission) {
	w := &waiter{done: make(chan struct{})}
	lendable := false
	b.node.look(func(l *ledger.Ledger) {
		w.shortfalls = l.Shortfalls(s.request, s.sightings)
		lendable = b.node.Lending(l).WorthWaiting(w.shortfalls)
	})
	if !lendable {
		return
	}
	select {
	case b.waiting <- w:
	default:
		return
	}
	select {
	case <-w.done:
	case <-ctx.Done():
	}
}

// keepAhead asks for what the forecast lacks, while this replica leads. It leaves
// some of the allowance for orders that are already waiting.
func (b *borrower) keepAhead(ctx context.Context) {
	n := b.node
	clock.Every(ctx, aheadEvery, func() {
		short := false
		var topUps []*ledger.Give
		for satellite := range b.memory.Stirred() {
			n.look(func(l *ledger.Ledger) {
				short = short || n.Lending(l).RunsShort(satellite)
				topUps = append(topUps, n.Lending(l).TopUps(satellite)...)
			})
		}
		if _, err := n.give(ctx, topUps); err != nil || !short || b.allowance.Tokens() < float64(b.allowance.Burst())/10 {
			return
		}
		// The messages go anyway, so they may as well speak for every satellite.
		asks := map[int]*msg.Ask{}
		for satellite := range n.charter.Satellites {
			n.look(func(l *ledger.Ledger) { n.Lending(l).AskAhead(satellite, asks) })
		}
		b.askAll(ctx, asks)
	})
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

func (b *borrower) run(ctx context.Context) {
	defer b.close()
	var rounds sync.WaitGroup
	defer rounds.Wait()
	rounds.Go(func() { clock.Every(ctx, time.Second, b.keepConnected) })
	for {
		var waiters []*waiter
		select {
		case w := <-b.waiting:
			waiters = append(waiters, w)
		case <-ctx.Done():
			return
		}
		overdrawn := time.Duration(-b.allowance.Tokens() / float64(b.allowance.Limit()) * float64(time.Second))
		time.Sleep(min(max(overdrawn, gatherFor), askTimeout))
		for range len(b.waiting) {
			waiters = append(waiters, <-b.waiting)
		}
		asks := b.plan(waiters)
		rounds.Go(func() {
			b.askAll(ctx, asks)
			for _, w := range waiters {
				close(w.done)
			}
		})
	}
}

func (b *borrower) close() {
	for _, p := range b.partners {
		if p != nil {
			for _, conn := range p.replicas {
				conn.Close()
			}
		}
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

// plan returns the asks for some waiting orders: none if the allowance is spent.
func (b *borrower) plan(waiters []*waiter) (asks map[int]*msg.Ask) {
	if b.allowance.Tokens() <= -1 {
		return nil
	}
	b.node.look(func(l *ledger.Ledger) {
		round := lending.NewRound(b.node.Lending(l))
		for _, w := range waiters {
			round.Add(w.shortfalls)
		}
		asks = round.Asks()
	})
	return asks
}

// askAll returns once all that the lenders gave is in our ledger.
func (b *borrower) askAll(ctx context.Context, asks map[int]*msg.Ask) {
	var asking sync.WaitGroup
	for lender, ask := range asks {
		asking.Go(func() { b.ask(ctx, lender, ask) })
	}
	asking.Wait()
}

// ask goes on for as long as the lender is heard. A refusal is final, so it should
// not come from one slow moment or one stalled replica.
func (b *borrower) ask(ctx context.Context, lender int, ask *msg.Ask) {
	n, p := b.node, b.partners[lender]
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go clock.Every(ctx, askTimeout/10, func() {
		if !n.feed.Abreast(lender) {
			giveUp()
		}
	})
	var taken *wire.Taken
	for try := 0; try < askTries && ctx.Err() == nil; try++ {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		var err error
		if taken == nil {
			b.allowance.ReserveN(time.Now(), 1)
			b.asksSent.Add(1)
			if taken, err = wire.NewPartnerClient(p.pick()).Borrow(ctx, ask); err != nil {
				p.next.Add(1)
			} else {
				b.memory.NoteSpent(n.Now(), lender, ask, taken.Spent)
			}
		}
		if err == nil {
			err = n.machine.await(ctx, func(l *ledger.Ledger) bool { return l.LastDeed(lender) >= taken.LastDeed })
		}
		if cancel(); err == nil {
			return
		}
	}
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
