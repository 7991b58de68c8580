package control_test

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// capped returns orders of 200 s that each need a loan, and share a cap.
func (a *accord) capped(orders int, maxBorrowedS int64) (requests []*ledger.Request) {
	for i := range int64(orders) {
		r := a.long(300 * i)
		r.Label, r.MaxBorrowedS, requests = "ports", &maxBorrowedS, append(requests, r)
	}
	return requests
}

func (a *accord) lentS() (seconds int64) {
	for _, deed := range a.leaders[0].ledger.Book().Deeds(a.Slot.Satellite, a.Slot.Hour) {
		for _, tenure := range deed.Time {
			seconds += tenure.Len()
		}
	}
	return seconds
}

func TestAnOrderThatForbidsBorrowingGetsItsNationsShareOrNothing(t *testing.T) {
	a := newAccordOf(t, 3)
	small, large := a.Request(4, 0), a.capped(1, 0)[0]
	small.MaxBorrowedS = new(int64)
	a.cutOff(2) // whose silence is no reason to try again
	if o := a.order(0, large).Order; o.Reason != msg.Reason_BORROWING_CAPPED || o.Retryable() {
		t.Errorf("the large one got %v", o)
	}
	if o := a.order(0, small).Order; o.Start == 0 || o.Borrowed {
		t.Errorf("the small one got %v", o)
	}
	queued := a.capped(2, 0)[1]
	queued.Queue = true
	a.heal(2)
	a.order(0, queued)
	if a.run(10 * time.Second); a.lentS() != 0 || a.find(queued.Id).State != msg.State_QUEUED {
		t.Errorf("%d s were borrowed, and the queued one is %v", a.lentS(), a.find(queued.Id))
	}
	// Nor does it take a loan that the nation holds already.
	other := a.long(300)
	if o := a.order(0, other).Order; !o.Borrowed {
		t.Fatalf("an order with no cap got %v", o)
	}
	if a.cancelOrder(0, other); a.lentS() == 0 || a.find(queued.Id).State != msg.State_QUEUED {
		t.Errorf("with %d s on loan, the queued one is %v", a.lentS(), a.find(queued.Id))
	}
}

func TestOrdersWithOneLabelBorrowNoMoreThanTheirCap(t *testing.T) {
	for _, asBatch := range []bool{true, false} {
		a := newAccordOf(t, 3)
		requests := a.capped(6, 500)
		foretold := a.dryRun(false, requests...)
		desks := a.send(0, asBatch, requests...)
		a.await(desks...)
		var got, said []string
		for i, d := range desks {
			got, said = append(got, d.Order.Reason.Word()), append(said, foretold[i].Order.Reason.Word())
		}
		const want = "[  borrowing_capped borrowing_capped borrowing_capped borrowing_capped]"
		if fmt.Sprint(got) != want || fmt.Sprint(said) != want || a.lentS() > 500 {
			t.Fatalf("they got %q on loans of %d s, and the dry run said %q", got, a.lentS(), said)
		}
		// What a replaced or cancelled order had is free again.
		more := a.capped(6, 500)
		more[3].Replaces = []string{requests[0].Id}
		if !a.order(0, more[3]).granted() || a.order(0, more[4]).granted() {
			t.Error("a replacement did not take just the place of the order before it")
		}
		if a.cancelOrder(0, requests[1]); !a.order(0, more[5]).granted() {
			t.Error("a cancelled order still counts")
		}
	}
}

func TestAnAllOrNothingBatchKeepsToItsCap(t *testing.T) {
	a := newAccordOf(t, 3)
	a.expectBatch(a.sendTogether(a.capped(3, 500)...), "refused batch_refused", "refused batch_refused", "refused borrowing_capped")
	a.expectBatch(a.sendTogether(a.capped(2, 500)...), "held ", "held ")
}

// Each sighting has room for ten orders, of which the nation's own share takes five.
func TestOrdersForAPlaceFillTheirShareAndThenBorrowJustUpToTheirCap(t *testing.T) {
	for _, image := range []*ledger.Image{nil, {BestAngle: true}} {
		for _, asBatch := range []bool{true, false} {
			for _, loans := range []int{0, 7} {
				const sightings, inEach = 24, 10
				a := newAccordOf(t, 2)
				var requests []*ledger.Request
				for range 160 {
					r := a.place(sightings, a.Charter.Satellites[0].Budget.EnergyJ/inEach)
					r.Image, r.DurationS, r.Label, r.MaxBorrowedS, requests = image, 2, "flood", new(int64(2*loans)), append(requests, r)
				}
				for i, s := range a.sightings { // one satellite in each hour, so that no floor binds
					s.Start += int64(i-i/3) * 3600
					s.End = s.Start + 90
				}
				desks, got := a.send(0, asBatch, requests...), map[string]int{}
				a.await(desks...)
				for _, d := range desks {
					got[fmt.Sprint(d.Order.Reason.Word(), d.Order.Borrowed)]++
				}
				deeds := len(a.leaders[0].ledger.Book().Loans())
				if own := sightings * inEach / 2; got["false"] != own || got["true"] != loans || got["borrowing_cappedfalse"] != 160-own-loans || deeds > loans {
					t.Errorf("with %v, a cap of %d and batch %t, they got %v, with loans in %d hours", image, loans, asBatch, got, deeds)
				}
			}
		}
	}
}
