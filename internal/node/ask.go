package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// round borrows for some orders. A lender that gives too little would still look the richest, and be the only one
// asked. So the round is planned again without what was declined, until all that it asks for has come.
func (b *borrower) round(ctx context.Context, waiters []*waiter) {
	n, declined, replanned := b.node, lending.NewDeclined(), false
	view := func(l *ledger.Ledger) lending.View {
		v := n.Lending(l)
		v.Declined = declined
		return v
	}
	var late sync.WaitGroup
	defer late.Wait() // they read the ledger, so they must not outlive the node
	var asked time.Time
	began, bid := time.Now(), new(lending.Bid)
	for short, tries := true, 0; short && ctx.Err() == nil; replanned, tries = replanned || short, tries+1 {
		if tries >= lending.SurveyAfter {
			b.survey(ctx, waiters, declined)
		}
		var asks map[int]*msg.Ask
		before := map[int]lending.Before{}
		n.look(func(l *ledger.Ledger) {
			round := lending.NewRound(view(l))
			for _, w := range waiters {
				if w.queued == 0 || l.IsQueued(w.queued) {
					round.Add(w.shortfalls)
				}
			}
			asks = round.Asks()
			for lender, ask := range asks {
				before[lender] = view(l).Before(lender, ask)
				view(l).NoteAsk(bid, ask)
			}
		})
		if len(asks) > 0 {
			clock.Pause(ctx, time.Until(asked.Add(time.Second/roundsPerSecond)))
			asked = time.Now()
		}
		failed, faltered := b.askAll(ctx, asks)
		short = false
		var awaited []*escrow.Deed
		n.look(func(l *ledger.Ledger) {
			for lender, ask := range asks {
				if faltered[lender] {
					late.Go(func() { b.awaitLateLoan(ctx, lender, ask, before[lender]) })
				}
				if failed[lender] {
					declined.PassOver(lender)
					short = true
				} else if view(l).Weigh(lender, ask, before[lender]) {
					short, awaited = true, append(awaited, view(l).Awaited(lender, ask)...)
				}
			}
		})
		b.awaitArrival(ctx, awaited)
	}
	for i, w := range waiters {
		if replanned && w.queued == 0 && ctx.Err() == nil {
			// Each is judged alone, since those that came before it may yet leave it something.
			n.look(func(l *ledger.Ledger) { w.hopeless = view(l).Hopeless(w.shortfalls, i == 0) })
		}
		w.bid, w.took = bid, time.Since(began)
		close(w.done)
	}
}

// awaitLateLoan forgives a lender that has faltered, if all that it was asked for comes after all.
// Otherwise a slow link would use up our patience, with every loan honoured.
func (b *borrower) awaitLateLoan(ctx context.Context, lender int, ask *msg.Ask, before lending.Before) {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	n, weighed := b.node, uint64(0)
	if n.machine.await(ctx, func(l *ledger.Ledger) bool {
		if l.LastDeed(lender) == weighed || (lending.View{Ledger: l}).Unsettled(lender, ask) {
			return false
		}
		view := n.Lending(l)
		view.Declined, weighed = lending.NewDeclined(), l.LastDeed(lender)
		return !view.Weigh(lender, ask, before)
	}) == nil {
		n.vigil.forgive(lender)
	}
}

// giveWay pauses if a senior nation has outbid any of some orders since their round began. That
// nation's next round comes within idle, and takes about as long as theirs did.
func (b *borrower) giveWay(ctx context.Context, idle time.Duration, waiters ...*waiter) {
	for _, w := range waiters {
		outbid := false
		if b.node.look(func(l *ledger.Ledger) { outbid = b.node.Lending(l).Outbid(w.bid, w.shortfalls) }); outbid {
			clock.Pause(ctx, idle+2*min(w.took, askTimeout))
			return
		}
	}
}

// survey adds to declined what lenders' floors would withhold from some orders. One that doesn't answer
// has faltered, and is asked as if it had no floor.
func (b *borrower) survey(ctx context.Context, waiters []*waiter, declined *lending.Declined) {
	var orders [][]ledger.Demand
	for _, w := range waiters {
		orders = append(orders, w.shortfalls)
	}
	var asks map[int]*msg.Ask
	b.node.look(func(l *ledger.Ledger) {
		view := b.node.Lending(l)
		view.Declined = declined
		asks = view.Survey(orders)
	})
	var asking sync.WaitGroup
	answers := make([]*wire.Taken, len(b.partners))
	for lender, ask := range asks {
		asking.Go(func() { answers[lender] = b.ask(ctx, lender, ask) })
	}
	asking.Wait()
	for lender, taken := range answers {
		declined.Limit(lender, taken.GetLimits())
	}
}

// awaitArrival waits for some deeds' receivers to say that they have them. A liar never will.
func (b *borrower) awaitArrival(ctx context.Context, deeds []*escrow.Deed) {
	if len(deeds) > 0 {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		_ = b.node.machine.await(ctx, func(l *ledger.Ledger) bool { return !slices.ContainsFunc(deeds, l.InTransit) })
	}
}

// askAll sends asks, and returns which lenders failed, and which of those faltered, once all that was given is in our ledger.
func (b *borrower) askAll(ctx context.Context, asks map[int]*msg.Ask) (failed, faltered []bool) {
	var asking sync.WaitGroup
	failed, faltered = make([]bool, len(b.partners)), make([]bool, len(b.partners))
	asking.Go(func() { b.record(ctx, asks) })
	for lender, ask := range asks {
		asking.Go(func() {
			for wants := range slices.Chunk(ask.Wants, lending.MaxWants) {
				taken := b.ask(ctx, lender, &msg.Ask{Ahead: ask.Ahead, Wants: wants})
				faltered[lender] = taken == nil
				if failed[lender] = taken == nil || taken.Unwitnessed; failed[lender] {
					return
				}
			}
		})
	}
	asking.Wait()
	return failed, faltered
}

// record tells the ledger whom we ask. If that fails, it takes the loans for unasked gifts, which is safe.
func (b *borrower) record(ctx context.Context, asks map[int]*msg.Ask) {
	var commands []*ledger.Command
	b.node.look(func(l *ledger.Ledger) {
		for lender, ask := range asks {
			if command := l.Asking(lender, ask); command != nil {
				commands = append(commands, command)
			}
		}
	})
	if commands != nil {
		ctx, cancel := context.WithTimeout(ctx, askTries*askTimeout)
		defer cancel()
		_, _ = b.node.propose(ctx, commands...)
	}
}

// ask tries a few times while the lender is heard. If neither its answer nor its deed has come by then, it returns
// nil, and the lender has faltered: that is no reason for a refusal, since the loan may be on its way.
func (b *borrower) ask(ctx context.Context, lender int, ask *msg.Ask) (taken *wire.Taken) {
	n, p := b.node, b.partners[lender]
	heard, giveUp := whileHeard(ctx, lender, n.vigil.hears)
	defer giveUp()
	tries, timeout := p.tries()
	for try := 0; try < tries && heard.Err() == nil; try++ {
		if taken == nil && b.pace.Wait(heard) != nil {
			break
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(heard, timeout)
		var err error
		if taken == nil {
			if b.asksSent.Add(1); ask.Ahead {
				b.allowance.Sent(b.nowMs(), lender)
			}
			overdue := time.AfterFunc(askTimeout, p.unanswered.Ring)
			replica := p.await(ctx)
			if taken, err = p.borrow(ctx, replica, ask); err != nil {
				p.next.Store(uint32(replica + 1)) // however many asks it has failed
			} else {
				b.note(lender, ask, taken)
			}
			if time.Since(began) < askTimeout {
				overdue.Stop()
			}
		}
		if err == nil {
			err = n.machine.await(ctx, func(l *ledger.Ledger) bool {
				return l.LastDeed(lender) >= taken.LastDeed && (ask.Ahead || !lending.View{Ledger: l}.Unsettled(lender, ask))
			})
		}
		if cancel(); err == nil {
			b.memory.NoteSpent(n.Now(), lender, ask, slices.Concat(taken.Spent, taken.AtFloor))
			return taken
		}
		if try > 0 { // tries fail at once while the lender elects a leader
			clock.Pause(heard, time.Until(began.Add(askTimeout/4)))
		}
	}
	n.vigil.faltered(lender, time.Now())
	return nil
}

// note takes in what a lender says of its allowance, and of which replica leads it.
func (b *borrower) note(lender int, ask *msg.Ask, taken *wire.Taken) {
	if ask.Ahead {
		b.allowance.Told(b.nowMs(), lender, taken.AsksLeft)
	}
	if taken.Leader >= 0 {
		b.partners[lender].next.Store(uint32(taken.Leader))
	}
}

// A partner is the connections to another nation's replicas, any of which may be asked.
type partner struct {
	replicas   []*grpc.ClientConn
	next       atomic.Uint32 // the first to try
	unanswered clock.Bell    // an ask has had no answer within askTimeout
	took       atomic.Int64  // the time of its last answer, as a Duration
}

func (p *partner) borrow(ctx context.Context, replica int, ask *msg.Ask) (*wire.Taken, error) {
	began := time.Now()
	taken, err := wire.NewPartnerClient(p.replicas[replica]).Borrow(ctx, ask)
	if err == nil {
		p.took.Store(int64(time.Since(began)))
	}
	return taken, err
}

func (p *partner) roundTrip() time.Duration { return time.Duration(p.took.Load()) }

// tries divides an ask's time into tries that are long enough for the link. A liar gains no time by answering slowly.
func (p *partner) tries() (tries int, timeout time.Duration) {
	const whole = askTries * askTimeout
	tries = max(int(whole/max(2*p.roundTrip(), askTimeout)), 1)
	return tries, whole / time.Duration(tries)
}

// await is pick, once a connection is up or ctx has ended. These connections may come back later than
// the feed's, and until then a call fails at once, which would use up an ask's tries in no time.
func (p *partner) await(ctx context.Context) int {
	for {
		if replica, up := p.pick(); up || !clock.Pause(ctx, askTimeout/100) {
			return replica
		}
	}
}

// pick returns a replica whose connection is up, if there is one.
func (p *partner) pick() (replica int, up bool) {
	first := int(p.next.Load())
	for i := range p.replicas {
		replica := (first + i) % len(p.replicas)
		if p.replicas[replica].GetState() == connectivity.Ready {
			return replica, true
		}
		p.replicas[replica].Connect()
	}
	return first % len(p.replicas), false
}
