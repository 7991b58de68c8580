package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// The lender has said nothing of its floor, but its deeds show that it can spare little of the first hour.
func TestAFloorThatTheDeedsShowCostsNoTrip(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	if tooLarge := a.order(0, a.Request(5, 2*a.FreeJ(1))); tooLarge.granted() || a.asks > 0 {
		t.Fatalf("after %d asks it is %v", a.asks, tooLarge.Order)
	}
	a.run(time.Second)
	a.Slot.Hour++
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	r := a.Request(5, 5*spareJ)
	r.NotBefore -= escrow.HourS
	if d := a.order(0, r); d.Order.GetStart()/escrow.HourS != a.Slot.Hour || a.asks != 1 {
		t.Errorf("after %d asks it is %v", a.asks, d.Order)
	}
}

// Each order alone is within what the floor allows, and all together are not.
func TestAPlanThatMeetsAFloorIsAnsweredByOneAsk(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	a.order(0, a.Request(5, 2*a.FreeJ(1)))
	a.run(time.Second)
	first, second, third := a.Request(5, spareJ*2/5), a.Request(5, spareJ*2/5), a.Request(5, spareJ*4/5)
	for _, r := range []*ledger.Request{first, second, third} {
		r.StorageMb = 0
	}
	if granted := a.settle(first, second, third); !granted[first] || !granted[second] || granted[third] || a.asks != 1 {
		t.Errorf("after %d asks, they are granted: %t, %t, %t", a.asks, granted[first], granted[second], granted[third])
	}
}

// The lender's desk takes one of two windows while the ask is on its way.
func TestARefusalDoesNotWaitForTheNationsOwnLoanToCount(t *testing.T) {
	a := newAccordOf(t, 7)
	a.run(time.Second)
	free := a.freeTime(1)
	lent, taken := free[1].Start, free[2].Start
	desks := a.send(0, false, a.requestFor(lent, 4), a.requestFor(taken, 4))
	a.run(roundTrip / 4)
	a.leaders[1].keeps = true
	a.send(1, false, a.requestFor(taken, 4))
	a.await(desks...)
	if no := desks[1]; !desks[0].granted() || no.granted() || no.Order.Retryable() || no.waited > oneTrip {
		t.Errorf("the first is %v, and after %v the second is %v", desks[0].Order, no.waited, no.Order)
	}
}
