package control_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

func batchOf(requests ...*ledger.Request) *ledger.Together {
	batch := new(ledger.Together)
	for _, r := range requests {
		batch.Orders = append(batch.Orders, &ledger.Admit{Request: r})
	}
	return batch
}

// sendTogether sends nation 0 an all-or-nothing batch.
func (a *accord) sendTogether(requests ...*ledger.Request) *desk {
	ledger.Bind(requests)
	n := a.leaders[0]
	result := n.commit(&ledger.Command{Does: &ledger.Command_Together{Together: batchOf(requests...)}})[0]
	d := &desk{Result: result, sent: a.wall, answered: result.Waits == 0}
	n.desks[result.Waits] = append(n.desks[result.Waits], d)
	return d
}

func (a *accord) expectBatch(d *desk, want ...string) {
	a.T.Helper()
	a.await(d)
	var got []string
	for _, o := range d.Orders {
		got = append(got, o.State.Word()+" "+o.Reason.Word())
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		a.T.Fatalf("got %q, %v; want %q", got, d.Err, want)
	}
}

// long returns an order for an exact window that is more than any one nation holds.
func (a *accord) long(afterS int64) *ledger.Request {
	r := a.Request(200, 0)
	r.NotBefore += afterS
	r.NotAfter = r.NotBefore + r.DurationS
	return r
}

func (a *accord) find(id string) *ledger.Order {
	return ledger.Archive{Reader: a.Nations[0].Store}.Find(id)
}

func TestAPairBorrowsForBothHalvesAcrossAChangeOfLeader(t *testing.T) {
	for wait := time.Duration(0); wait < 4*roundTrip; wait += roundTrip / 4 {
		a := newAccordOf(t, 7)
		first, second := a.long(0), a.long(1000)
		d := a.sendTogether(first, second)
		a.run(wait)
		if a.leaders[0].restart(); (a.find(first.Id) == nil) != (a.find(second.Id) == nil) {
			t.Fatalf("after %v only half of the pair is saved", wait)
		}
		again := a.sendTogether(first, second)
		a.expectBatch(d, "held ", "held ")
		if a.expectBatch(again, "held ", "held "); again.Orders[0].Serial != d.Orders[0].Serial {
			t.Errorf("a copy got %v, and the batch %v", again.Orders, d.Orders)
		}
	}
}

func TestAPairWithRoomForOneIsRefusedAndCancelsNothing(t *testing.T) {
	a := newAccordOf(t, 3)
	old, first, second := a.order(0, a.long(2000)).Order, a.long(0), a.long(100)
	first.Replaces = []string{old.Request.Id}
	d := a.sendTogether(first, second)
	if a.expectBatch(d, "refused batch_refused", "refused no_time"); d.waited > 3*roundTrip || a.find(old.Request.Id).State != msg.State_HELD {
		t.Errorf("it took %v, and left %v", d.waited, a.find(old.Request.Id))
	}
	alone := a.long(0)
	if alone.Id, alone.Replaces = first.Id, first.Replaces; !errors.Is(a.order(0, alone).Err, ledger.ErrConflict) {
		t.Error("half of the pair was taken for an order by itself")
	}
}

func TestAPairThatIsRefusedInACutCanBeTriedAgainAsAWhole(t *testing.T) {
	a := newAccordOf(t, 2)
	own, borrowed := a.Request(4, 0), a.long(1000)
	a.cutOff(1)
	a.expectBatch(a.sendTogether(own, borrowed), "refused partner_unreachable", "refused partner_unreachable")
	a.expectBatch(a.sendTogether(a.Request(4, 0), a.Request(4, 0)), "held ", "held ")
	a.run(10 * time.Second)
	a.heal(1)
	a.expectBatch(a.sendTogether(own, borrowed), "refused partner_unreachable", "refused partner_unreachable")
	own.Attempt, borrowed.Attempt = 1, 1
	a.expectBatch(a.sendTogether(own, borrowed), "held ", "held ")
}

func TestAReplacementUsesBothWhatItFreesAndALoan(t *testing.T) {
	for _, nations := range []int{3, 7} {
		a := newAccordOf(t, nations)
		r := a.Request(4, a.FreeJ(0))
		r.NotBefore, r.Acknowledge = r.NotBefore+600, ledger.Request_NOW
		old := a.order(0, r).Order
		longer, rival := a.long(old.Start%escrow.HourS-100), a.long(2000)
		longer.EnergyJ, longer.Replaces, rival.Replaces = r.EnergyJ+1000, []string{r.Id}, []string{r.Id}
		desks := a.send(0, false, longer, rival)
		if a.find(r.Id).State.Ended() {
			t.Fatal("the order was cancelled before its replacement had a window")
		}
		if a.await(desks...); !desks[0].granted() || desks[1].Order.GetReason() != msg.Reason_NOT_REPLACEABLE || a.find(r.Id).ReplacedBy != longer.Id {
			t.Errorf("among %d nations, got %v and %v in place of %v", nations, desks[0].Order, desks[1].Order, a.find(r.Id))
		}
	}
}

// dryRun tries a batch at nation 0.
func (a *accord) dryRun(allOrNothing bool, batch ...*ledger.Request) []ledger.Result {
	l, floors := a.leaders[0].ledger, lending.Floors{}
	for partner := 1; partner < len(a.Nations); partner++ {
		maps.Copy(floors, lending.ReadFloors(a.Mirror, partner))
	}
	forecast := control.View{Ledger: l, Mirror: a.Mirror, Partners: a.Partners}.Forecast(ledger.FewSightings, floors)
	foretold, err := l.DryRun(ledger.Archive{Reader: a.Nations[0].Store}, batchOf(batch...), allOrNothing, forecast)
	if err != nil {
		a.T.Fatal(err)
	}
	return foretold
}

func TestADryRunOffersNoLoanThatAFloorWithholds(t *testing.T) {
	a := newAccordOf(t, 2)
	far := a.closeOtherLanes(1)
	r := a.Request(5, a.Charter.Share(0, 0).EnergyJ*3/2)
	a.run(time.Second)
	if o := a.dryRun(false, r)[0].Order; o.Reason != msg.Reason_NO_ENERGY {
		t.Errorf("with the lender at its floor, the dry run said %v", o)
	}
	for _, r := range far {
		a.cancelOrder(1, r)
	}
	if o := a.dryRun(false, r)[0].Order; !o.Borrowed {
		t.Errorf("with the lender above its floor, the dry run said %v", o)
	}
}

func TestADryRunForetellsWhatABatchGets(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(60) {
		a, dice, allOrNothing := newAccordOf(t, 3), rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		draw := func() *ledger.Request {
			r := a.long(300 * dice.Int64N(10))
			if r.Urgent = dice.IntN(2) == 0; dice.IntN(3) == 0 {
				r.Acknowledge = ledger.Request_NOW
			}
			if dice.IntN(3) == 0 {
				r.DurationS = 4
			}
			return r
		}
		old := draw()
		a.order(0, old)
		a.run(time.Second)
		batch := []*ledger.Request{draw(), draw(), draw()}
		if batch[dice.IntN(2)].Replaces = []string{old.Id}; allOrNothing {
			ledger.Bind(batch)
		} else {
			batch[2].Replaces = []string{[]*ledger.Request{old, batch[0]}[dice.IntN(2)].Id}
		}
		foretold := a.dryRun(allOrNothing, batch...)
		var answers []*ledger.Order
		if allOrNothing {
			d := a.sendTogether(batch...)
			a.await(d)
			answers = d.Orders
		}
		for i, r := range batch {
			if !allOrNothing {
				answers = append(answers, a.order(0, r).Order)
			}
			got, want := answers[i], foretold[i].Order
			if outcomes[fmt.Sprint(got.Reason, got.Borrowed)] = true; got.State != want.State || got.Reason != want.Reason || got.Start != want.Start || got.WentAheadOf != want.WentAheadOf || want.Serial != 0 {
				t.Errorf("seed %d: the dry run said\n%v\nand the order got\n%v", seed, want, got)
			}
		}
	}
	if len(outcomes) < 6 {
		t.Errorf("the only outcomes were %v", outcomes)
	}
}
