package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/node/timing"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

const ms = time.Millisecond

// secondOf asks for a second that the charter deals to a nation, some hours ahead.
func (a *virtualAccord) secondOf(holder int, hoursAhead int64) *ledger.Request {
	start := a.charter.Start.Unix() + hoursAhead*escrow.HourS + escrow.HourS/2
	for block := range a.charter.Dealt(0, holder, start, start+escrow.HourS/2) {
		start = block.End - 1
	}
	return &ledger.Request{Id: fmt.Sprint(holder, "-", hoursAhead), NotBefore: start, NotAfter: start + 1, DurationS: 1, Acknowledge: ledger.Request_IN_TURN}
}

func (a *virtualAccord) leaderAndFollower() (leader, follower *Node) {
	at := a.nodes[0][0].replica.Status().Leader
	return a.nodes[0][at], a.nodes[0][(at+1)%len(a.nodes[0])]
}

// timed runs a request, and demands that its timing adds up to its wait, and that every replica finds the same for each order.
func (a *virtualAccord) timed(submit func(context.Context) []*ledger.Order) *timing.Timing {
	a.Helper()
	watch, began := timing.Start(a.Context(), time.Now(), ""), time.Now()
	orders := submit(watch)
	if took, t := time.Since(began), watch.Timing; (t.Wait() - t.Joined - took).Abs() > time.Microsecond {
		a.Errorf("a wait of %v is told as %v", took, tell(&t))
	}
	for _, n := range a.nodes[0] {
		for _, o := range orders {
			if kept, _ := n.Timing(a.Context(), o); kept == nil || watch.Joined == 0 && !slices.Equal(kept.Spans, watch.Spans) {
				a.Errorf("the answer had %v, and replica %d has %+v", tell(&watch.Timing), n.config.Replica, kept)
			}
		}
	}
	a.Log(tell(&watch.Timing))
	return &watch.Timing
}

func (a *virtualAccord) timeOrder(n *Node, r *ledger.Request) *timing.Timing {
	a.Helper()
	return a.timed(func(ctx context.Context) []*ledger.Order {
		order, err := n.Submit(ctx, r, "")
		if a.must(err); order.Start == 0 && r.Target == nil {
			a.Errorf("the order is %v", order)
		}
		return []*ledger.Order{order}
	})
}

func tell(t *timing.Timing) (words []string) {
	for _, s := range t.Spans {
		words = append(words, fmt.Sprintf("%s/%s(%d×%d)=%v", s.Step.Phase(), s.Step.Name(), s.Lender, s.Asks, s.Took))
	}
	return words
}

func in(t *timing.Timing, step timing.Step) (sum timing.Span) {
	for _, s := range t.Spans {
		if s.Step == step {
			sum.Took, sum.Asks = sum.Took+s.Took, sum.Asks+s.Asks
		}
	}
	return sum
}

// wantCause also demands that all of the wait is explained.
func (a *virtualAccord) wantCause(t *timing.Timing, step timing.Step, lender uint16, least, most time.Duration) {
	a.Helper()
	if cause := t.Cause(); cause.Step != step || cause.Lender != lender || cause.Took < least || cause.Took > most || in(t, timing.Unexplained).Took > 0 {
		a.Errorf("the cause is %+v, in %v", cause, tell(t))
	}
}

func (a *virtualAccord) slowBetween(rtt time.Duration, nation int, others ...int) {
	for _, other := range others {
		a.fault(a.Slow([]links.Way{{From: nation, To: other}, {From: other, To: nation}}, links.Conditions{RTT: rtt}))
	}
	time.Sleep(10 * time.Second)
}

// moveAway delays all that a replica writes to an address. No write may still be under way when the bubble ends.
func (a *virtualAccord) moveAway(n *Node, address string, delay time.Duration) {
	a.hosts[n].far.Store(address, delay)
	a.Cleanup(func() { a.hosts[n].far.Clear(); time.Sleep(delay) })
}

func TestAnOrderNamesFarStations(t *testing.T) {
	inVirtualTime(t, 1, 3, func(a *virtualAccord) {
		for _, n := range a.nodes[0] {
			a.moveAway(n, a.charter.Stations[0].Address, 100*ms)
		}
		leader, follower := a.leaderAndFollower()
		a.wantCause(a.timeOrder(leader, a.secondOf(0, 10)), timing.Stations, 0, 100*ms, 400*ms)
		a.wantCause(a.timeOrder(follower, a.secondOf(0, 11)), timing.Stations, 0, 100*ms, 400*ms)
	})
}

func TestAnOrderNamesASlowCommit(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		for _, n := range a.nodes[0] {
			for _, sibling := range a.charter.Nations[0].Replicas {
				a.moveAway(n, sibling.Address, 20*ms)
			}
		}
		leader, follower := a.leaderAndFollower()
		a.wantCause(a.timeOrder(leader, a.secondOf(0, 10)), timing.Commit, 0, 40*ms, 80*ms)
		for i, n := range []*Node{leader, follower} { // a loan has a second commit, which is not the lender's fault
			loan := a.timeOrder(n, a.secondOf(1, int64(11+i)))
			if in(loan, timing.Decision).Took < 20*ms || in(loan, timing.Ask).Took > 80*ms {
				a.Errorf("a loan is told as %v", tell(loan))
			}
		}
	})
}

func TestAnOrderNamesASlowLenderAtTheLeaderAndAtAFollower(t *testing.T) {
	inVirtualTime(t, 4, 3, func(a *virtualAccord) {
		a.slowBetween(400*ms, 0, 2)
		leader, follower := a.leaderAndFollower()
		for i, n := range []*Node{leader, follower} {
			loan := a.timeOrder(n, a.secondOf(2, int64(10+i)))
			if a.wantCause(loan, timing.Ask, 2, 400*ms, 410*ms); loan.Cause().Asks != 1 {
				a.Errorf("one ask is told as %v", tell(loan))
			}
		}
	})
}

func TestAnOrderNamesSlowWitnesses(t *testing.T) {
	inVirtualTime(t, 7, 1, func(a *virtualAccord) {
		a.slowBetween(400*ms, 2, 1, 3, 4, 5, 6)
		loan := a.timeOrder(a.nodes[0][0], a.secondOf(2, 10))
		if a.wantCause(loan, timing.Witnesses, 2, 200*ms, 210*ms); in(loan, timing.Ask).Took != 80*ms {
			a.Errorf("an ask of 80 ms is told as %v", tell(loan))
		}
	})
}

func TestOfTwoLendersAnOrderNamesTheSlower(t *testing.T) {
	for _, slowOne := range []int{1, 2} {
		t.Run(fmt.Sprint(slowOne), func(t *testing.T) {
			inVirtualTime(t, 3, 1, func(a *virtualAccord) {
				a.slowBetween(400*ms, 0, slowOne)
				r, last := a.secondOf(0, 10), 0
				for block := range a.charter.Deal(0, r.NotBefore, r.NotBefore+escrow.HourS/2) {
					if block.Nation*last == 2 { // one second of each
						r.NotBefore, r.NotAfter, r.DurationS = block.Start-1, block.Start+1, 2
						break
					}
					last = block.Nation
				}
				a.wantCause(a.timeOrder(a.nodes[0][0], r), timing.Ask, uint16(slowOne), 400*ms, 410*ms)
			})
		})
	}
}

func TestAnOrderCountsItsAsks(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		time.AfterFunc(20*ms, func() { time.AfterFunc(10*ms, a.fault(a.Cut(links.Around([]int{0}, 2), links.Reset))) }) // with the first ask on its way
		before := a.nodes[0][0].driver.asksSent.Load()
		loan := a.timeOrder(a.nodes[0][0], a.secondOf(1, 10))
		if sent := a.nodes[0][0].driver.asksSent.Load() - before; sent < 2 || loan.Cause().Step.Phase() != "lender" || uint64(loan.Cause().Asks) != sent {
			a.Errorf("%d asks are told as %v", sent, tell(loan))
		}
	})
}

func TestAnOrderNamesALongSearch(t *testing.T) {
	inVirtualTime(t, 1, 1, func(a *virtualAccord) {
		n := a.nodes[0][0]
		for range cap(n.ration.searchers) {
			go n.ration.searchers.take(a.Context(), func() { time.Sleep(301 * ms) })
		}
		time.Sleep(ms)
		a.wantCause(a.timed(func(ctx context.Context) []*ledger.Order {
			orders, errs := n.SubmitAll(ctx, []*ledger.Request{{Id: "place", Target: &msg.Point{}, DurationS: 1}}, "")
			a.must(errs[0])
			return orders
		}), timing.Sightings, 0, 300*ms, 300*ms)
	})
}

func TestARepeatThatJoinsAWaitingOrderTellsItsWholeWait(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		a.slowBetween(400*ms, 0, 1)
		leader, follower := a.leaderAndFollower()
		first, giveUp := context.WithTimeout(a.Context(), 150*ms)
		defer giveUp()
		if _, err := leader.Submit(first, a.secondOf(1, 10), ""); err == nil {
			a.Fatal("the first request had an answer")
		}
		repeat := a.timeOrder(follower, a.secondOf(1, 10))
		if a.wantCause(repeat, timing.Ask, 1, 400*ms, 410*ms); repeat.Joined != 150*ms {
			a.Errorf("it joined after %v", repeat.Joined)
		}
		order, err := leader.Submit(a.Context(), a.secondOf(1, 10), "") // which is answered at once, and explains nothing
		a.must(err)
		if kept, _ := leader.Timing(a.Context(), order); !slices.Equal(kept.Spans, repeat.Spans) {
			a.Errorf("its history has %v", tell(kept))
		}
	})
}

func TestABatchNamesTheSlowestOfItsLenders(t *testing.T) {
	inVirtualTime(t, 4, 3, func(a *virtualAccord) {
		a.slowBetween(400*ms, 0, 2)
		_, follower := a.leaderAndFollower()
		batch := func(hour int64) []*ledger.Request {
			return []*ledger.Request{a.secondOf(0, hour), a.secondOf(1, hour+1), a.secondOf(2, hour+2), a.secondOf(0, hour+3)}
		}
		a.wantCause(a.timed(func(ctx context.Context) []*ledger.Order {
			orders, _ := follower.SubmitAll(ctx, batch(10), "")
			return orders
		}), timing.Ask, 2, 400*ms, 410*ms)
		together := a.timed(func(ctx context.Context) []*ledger.Order {
			orders, err := follower.SubmitTogether(ctx, batch(20), "")
			a.must(err)
			return orders
		})
		if a.wantCause(together, timing.Ask, 2, 400*ms, 410*ms); in(together, timing.Ask).Asks != 2 || together.Batch != 4 {
			a.Errorf("two loans, one after the other, are told as %v", tell(together))
		}
	})
}

func TestWhatAnEarlierLeaderDidIsUnexplainedAndALostTimingIsMissing(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		a.slowBetween(400*ms, 0, 1)
		leader, follower := a.leaderAndFollower()
		time.AfterFunc(100*ms, a.stops[leader])
		watch := timing.Start(a.Context(), time.Now(), "")
		order, err := follower.Submit(watch, a.secondOf(1, 10), "")
		if a.must(err); in(&watch.Timing, timing.EarlierLeader).Took < 100*ms || watch.Wait() != time.Since(watch.Began).Truncate(time.Microsecond) {
			a.Errorf("it is told as %v", tell(&watch.Timing))
		}
		restarted := a.stop(0, follower.config.Replica)()
		time.Sleep(5 * time.Second)
		if kept, silent := restarted.Timing(a.Context(), order); kept != nil || !slices.Equal(silent, []int{leader.config.Replica}) {
			a.Errorf("after a restart it has %v, with %v silent", kept, silent)
		}
	})
}

func TestARequestThatRanOutOfTimeIsKeptForItsOrder(t *testing.T) {
	inVirtualTime(t, 1, 1, func(a *virtualAccord) {
		n := a.nodes[0][0]
		undo := a.loseStation(n)
		if _, err := a.farOrder(n); err == nil {
			a.Fatal("it had an answer")
		}
		undo()
		time.Sleep(30 * time.Second)
		order, err := a.farOrder(n)
		a.must(err)
		kept, _ := n.Timing(a.Context(), order)
		if a.wantCause(kept, timing.Stations, 0, safeWithin, safeWithin); !kept.Unanswered {
			a.Error("it is said to have had an answer")
		}
	})
}
