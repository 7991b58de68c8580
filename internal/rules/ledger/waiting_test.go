package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func admitting(r *ledger.Request, follows bool) *ledger.Command {
	return &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: r, Follows: follows}}}
}

func deciding(d *ledger.Decide) *ledger.Command {
	return &ledger.Command{Does: &ledger.Command_Decide{Decide: d}}
}

// unlent goes on from a desk's admitted order as a leader with no lenders would: it is decided at once, unless it awaits news.
func (w *world) unlent(r *ledger.Request, admitted ledger.Result) ledger.Result {
	if l := w.nations[0]; admitted.Waits == 0 || l.Place(r, nil).Reason != msg.Reason_NO_REASON && l.AwaitsNews(r, nil) {
		return admitted
	}
	w.do(0, deciding(&ledger.Decide{Turn: admitted.Waits}))
	return w.do(0, admitting(r, false))
}

// twoWaiting has a desk's batch wait: an order that is short, and one for the sixth hour that fits.
func twoWaiting(t *testing.T) (w *world, short, fits uint64) {
	w = newWorld(t)
	results := w.commit(0, &ledger.Batch{Now: w.now, Commands: []*ledger.Command{
		admitting(&ledger.Request{Id: "short", DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1}, false),
		admitting(&ledger.Request{Id: "fits", DurationS: 5, NotBefore: w.start + 5*hourS, NotAfter: w.start + 6*hourS}, true),
	}})
	if results[0].Waits == 0 || results[1].Waits == 0 {
		t.Fatalf("they got %v", results)
	}
	return w, results[0].Waits, results[1].Waits
}

func TestTheLedgerChecksTheLeadersOutcomes(t *testing.T) {
	w, short, fits := twoWaiting(t)
	hour := w.start/hourS + 5
	own := w.nations[0].Free(0, hour).Time[1]
	grants := func(start int64) bool {
		w.do(0, deciding(&ledger.Decide{Turn: fits, Start: start}))
		return w.archive(0).Find("fits") != nil
	}
	if grants(own.Start) {
		t.Fatal("it was decided before the order ahead of it in its batch")
	}
	w.do(0, deciding(&ledger.Decide{Turn: short}))
	for why, start := range map[string]int64{
		"runs into a partner's seconds": own.End - 4,
		"lies outside the range":        w.nations[0].Free(0, hour+1).Time[1].Start,
	} {
		if grants(start) {
			t.Fatalf("a window was granted that %s", why)
		}
	}
	if !grants(own.Start+1) || !grants(own.Start+9) || w.archive(0).Find("fits").Start != own.Start+1 || w.nations[0].Waitlist().Len() > 0 {
		t.Errorf("after a good outcome and a former leader's, the order is %v", w.archive(0).Find("fits"))
	}
	w.compareTwins()
}

func TestAnOrderThatWaitsKeepsItsID(t *testing.T) {
	w, short, _ := twoWaiting(t)
	same := &ledger.Request{Id: "short", DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1}
	if got := w.do(0, admitting(same, false)); got.Waits != short {
		t.Errorf("a copy got %v", got)
	}
	if got := w.do(0, admitting(&ledger.Request{Id: "short", DurationS: 1}, false)); !errors.Is(got.Err, ledger.ErrConflict) {
		t.Errorf("another order with that id got %v", got)
	}
	if got := w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: "short"}}); !errors.Is(got.Err, ledger.ErrUndecided) {
		t.Errorf("its cancellation got %v", got)
	}
}

func TestARefusalAnswersEveryAttemptThatWaitedForIt(t *testing.T) {
	w, short, _ := twoWaiting(t)
	second := admitting(&ledger.Request{Id: "short", Attempt: 1, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1}, false)
	w.do(0, second)
	w.do(0, deciding(&ledger.Decide{Turn: short, Missing: &ledger.Missing{Partners: []int32{1}}}))
	if late := w.do(0, second); !late.Order.Retryable() {
		t.Errorf("a late copy of an attempt that was refused got %v", late)
	}
	w.compareTwins()
}

func TestACopyOfAWaitingOrderLetsNoLaterOneOfItsBatchOvertake(t *testing.T) {
	w := newWorld(t)
	short := func(id string) *ledger.Request {
		return &ledger.Request{Id: id, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1}
	}
	b := w.do(0, admitting(short("b"), false))
	batch := w.apply(0, admitting(short("a"), false), admitting(short("b"), true), admitting(&ledger.Request{Id: "c", DurationS: 1}, true))
	w.apply(0, deciding(&ledger.Decide{Turn: b.Waits}), deciding(&ledger.Decide{Turn: batch[2].Waits}))
	if c := w.archive(0).Find("c"); c != nil || batch[0].Waits == 0 || batch[1].Waits != b.Waits || !errors.Is(batch[2].Err, ledger.ErrUndecided) {
		t.Errorf("the batch got %v, and while its first order waits, its last is %v", batch, c)
	}
}

func TestATokenThatFillsTheWaitlistShutsNoOtherOut(t *testing.T) {
	w := newWorld(t)
	sent := 0
	send := func(token string, orders int) (last ledger.Result) {
		batch := &ledger.Batch{Now: w.now}
		for range orders {
			sent++
			command := admitting(&ledger.Request{Id: fmt.Sprint(sent), DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1}, false)
			command.By = token
			batch.Commands = append(batch.Commands, command)
		}
		return w.commit(0, batch)[orders-1]
	}
	if last := send("greedy", 17_000); !errors.Is(last.Err, ledger.ErrTooManyWaiting) {
		t.Fatalf("the flood's last order got %v", last)
	}
	if last := send("modest", 10); last.Waits == 0 {
		t.Errorf("the other token's order got %v", last)
	}
	if last := send("greedy", 1); !errors.Is(last.Err, ledger.ErrTooManyWaiting) {
		t.Errorf("the flood went on: %v", last)
	}
}

func TestTheForecastHearsOfABurstOrASmallBatchButNotOfAPlan(t *testing.T) {
	for _, c := range []struct {
		orders, heard int
		batch         bool
	}{{100, 100, false}, {10, 10, true}, {100, 0, true}} {
		w, heard := newWorld(t), 0
		var commands []*ledger.Command
		for i := range c.orders {
			commands = append(commands, admitting(&ledger.Request{Id: fmt.Sprint(i), DurationS: 1, NotAfter: w.now + 11*3600}, c.batch && i > 0))
		}
		w.onOutcome = func(_ int, outcome *ledger.Outcome) { heard += len(outcome.Demand) }
		if w.apply(0, commands...); heard != c.heard {
			t.Errorf("%+v: it heard of %d", c, heard)
		}
	}
}

// A halted leader turns away what waits, but only once it has heard most stations. A life can begin without them.
func TestANewLifeDecidesNothingThatWaitedInAFormerOne(t *testing.T) {
	for _, kind := range []string{"an order", "a batch"} {
		t.Run(kind, func(t *testing.T) {
			w := acquainted(t)
			r := w.inHour(9, w.charter.Share(0, 0).EnergyJ+1)
			r.Id = "short"
			command := admitting(r, false)
			if kind == "a batch" {
				command = together(r)
			}
			w.must(w.do(0, command).Err)
			disk, decide := w.nations[0].store.Clone(), deciding(&ledger.Decide{Turn: w.nations[0].Waitlist().LastTurn()})
			w.do(0, decide)
			answer, elsewhere := w.findOrder(0, r.Id), w.copyOf(0)

			w.restore(0, disk)
			w.readBack(0, elsewhere)
			w.newLife(0)
			w.do(0, decide)
			if now := w.findOrder(0, r.Id); now.Serial != answer.Serial || w.nations[0].Waitlist().Len() != 0 {
				t.Errorf("the answer was %v, and is now %v", answer, now)
			}
			w.compareTwins()
		})
	}
}
