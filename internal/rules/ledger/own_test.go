package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// falseLoan has nation 2 lend nation 0 something, and show the satellite a deed that gives only some
// of that energy under the same number. Its witnesses help it.
func (w *world) falseLoan(give *ledger.Give, shownJ int64) {
	lent := w.give(2, give)
	w.must(lent.Err)
	w.must(w.hear(0, 2, false))
	shown := &msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: 1, Number: lent.Deed.ID.Number}, Hour: give.Hour, EnergyJ: shownJ}
	w.bringUp(2, w.collude(2, msg.Encode(shown)))
}

func (w *world) bringUp(n int, deed *msg.Signed) {
	w.uplink(n, w.accord.Sign(w.keys.Nations[n], &msg.Segment{Nation: int32(n), Mandate: 1, Deeds: []*msg.Signed{deed}}))
}

func (w *world) runAll(hours int64) {
	for end := w.now + hours*hourS; w.now < end; w.wait(w.now + hourS) {
		w.pass(0)
	}
	w.pass(0)
	for _, o := range w.orders(0) {
		if o.State != msg.State_EXECUTED {
			w.t.Fatalf("order %d is %s %s", o.Serial, o.State.Word(), o.Reason.Word())
		}
	}
	w.compareTwins()
}

// The orders need more energy than the nation has in the gift's hour, but fit its share of the next.
func TestUnaskedEnergySpoilsNoOrderWithinTheCharterShare(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
	w.falseLoan(&ledger.Give{Hour: hour, EnergyJ: shareJ}, 0)
	for range 40 {
		w.order(0, &ledger.Request{NotBefore: hour * hourS, DurationS: 10, EnergyJ: shareJ / 30})
	}
	w.runAll(4)
}

// Nation 0 gives back a loan that it never asked for, and the lender brings that deed up.
func TestGivingBackAFalseLoanCostsNoneOfTheShareOnBoard(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
	w.falseLoan(&ledger.Give{Hour: hour, EnergyJ: shareJ}, 1)
	back := w.give(0, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: shareJ, Back: true})
	w.must(back.Err)
	w.bringUp(2, w.collude(0, back.Deed.Signed.Body))
	w.order(0, &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 10, EnergyJ: shareJ})
	w.runAll(3)
}

func TestAnOrderForAPlaceTakesAGiftOnlyWhenNoOtherSightingIsLeft(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	gift, own := w.nations[2].Free(0, hour).Time[1], w.nations[0].Free(0, hour+1).Time[1]
	w.falseLoan(&ledger.Give{Hour: hour, Time: []*msg.Span{{Start: gift.Start, End: gift.End}}}, 0)
	submit := func(id string, mayHaveMore bool, seen ...escrow.Run) ledger.Result {
		request := &ledger.Request{Id: id, Target: new(msg.Point), DurationS: 1, Acknowledge: ledger.Request_IN_TURN}
		a := &ledger.Admit{Request: request}
		for _, run := range seen {
			a.Sightings = append(a.Sightings, &ledger.Sighting{Start: run.Start, End: run.End})
		}
		for mayHaveMore && len(a.Sightings) < ledger.FewSightings {
			a.Sightings = append(a.Sightings, a.Sightings[0])
		}
		return w.do(0, &ledger.Command{Does: &ledger.Command_Admit{Admit: a}})
	}
	if result := submit("more to come", true, gift); result.Waits == 0 {
		t.Errorf("with sightings still to be looked at, it got %v", result)
	}
	if o := submit("both", false, gift, own).Order; o.GetStart() != own.Start {
		t.Errorf("with a later sighting on its own seconds, it got %v", o)
	}
	if o := submit("only that", false, gift).Order; o.GetStart() != gift.Start {
		t.Errorf("with no other sighting, it got %v", o)
	}
}

// Nation 0 gives nation 1 all its energy for an hour, and then orders on a loan from nation 2, which has spent
// that energy itself. None of nation 2's quota reaches nation 1.
func TestAGiftIsGoodThoughItsGiverBorrowedFromALiar(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+2, w.charter.Share(0, 0).EnergyJ
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: shareJ}).Err)
	w.must(w.hear(1, 0, false))
	w.order(2, &ledger.Request{NotBefore: hour * hourS, NotAfter: hour*hourS + 240, DurationS: 1, EnergyJ: shareJ})
	w.pass(2)
	loan := w.bestOf(&msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: 1, Number: 1}, Hour: hour, EnergyJ: shareJ})
	w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: loan}}))
	w.must(w.hear(0, 2, false))
	spent := w.order(0, &ledger.Request{NotBefore: hour*hourS + 600, NotAfter: hour*hourS + 1400, DurationS: 1, EnergyJ: shareJ})
	onGift := w.order(1, &ledger.Request{NotBefore: hour*hourS + 2400, NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: 2 * shareJ})
	w.wait(hour*hourS + 300)
	w.pass(0)
	w.wait(max(spent.Start, hour*hourS+1500))
	w.pass(1)
	w.wait(onGift.Start + 60)
	if w.pass(1); w.orders(1)[0].State != msg.State_EXECUTED {
		t.Errorf("the order on the gift is %s, %s", w.orders(1)[0].State.Word(), w.orders(1)[0].Reason.Word())
	}
}

// Nation 2's gift is false. Nation 0's orders move its lane, and need more than its share of that hour.
func TestAnOrderGoesOnALoanBeforeItsOwnQuotaOnlyIfThatLenderWasAsked(t *testing.T) {
	for name, c := range map[string]struct {
		lender     int
		hoursLater int64
		orders     int
		borrows    bool
	}{
		"another lender was asked":         {lender: 1, orders: 40},
		"it was asked for another hour":    {lender: 2, hoursLater: 1, orders: 40},
		"the nation needs little":          {lender: 2, orders: 15},
		"it was asked by a nation in need": {lender: 2, orders: 40, borrows: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			hour, shareJ := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
			w.must(w.do(0, w.nations[0].Asking(c.lender, &msg.Ask{Wants: []*msg.Want{{Hour: hour + c.hoursLater}}})).Err)
			w.falseLoan(&ledger.Give{Hour: hour, EnergyJ: shareJ, Seconds: w.nations[2].Free(0, hour).Time.Len()}, 0)
			var last *ledger.Order
			for i := range c.orders {
				last = w.submit(0, &ledger.Request{Id: fmt.Sprint(i), NotBefore: hour * hourS, DurationS: 10, EnergyJ: shareJ / 30, Acknowledge: ledger.Request_NOW})
			}
			if !c.borrows {
				w.runAll(4)
			} else if w.compareTwins(); !last.Borrowed || last.Start/hourS != hour {
				t.Errorf("the last order left the loan behind: %v", last)
			}
		})
	}
}

func TestANationThatHasAskedSeveralLendersUsesTheirLoansBeforeItsLanePassesThem(t *testing.T) {
	for _, asked := range [][]int{{2}, {1, 2}} {
		w := newWorld(t)
		hour := w.start/hourS + 2
		for _, lender := range asked {
			w.must(w.do(0, w.nations[0].Asking(lender, &msg.Ask{Wants: []*msg.Want{{Hour: hour}}})).Err)
		}
		block := w.nations[2].Free(0, hour).Time[1]
		w.must(w.give(2, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: block.Start, End: block.End}}}).Err)
		w.must(w.hear(0, 2, false))
		o := w.submit(0, &ledger.Request{Id: "first", NotBefore: block.Start, DurationS: 10, Acknowledge: ledger.Request_NOW})
		if o.Start == 0 || o.Borrowed != (len(asked) > 1) {
			t.Errorf("after asking %v: %v", asked, o)
		}
	}
}
