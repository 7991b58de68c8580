package control_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// closeLane has nation 0 acknowledge an order that is a day after the accord's slot.
func (a *accord) closeLane() *ledger.Order {
	far := a.Request(1, 0)
	far.NotBefore, far.NotAfter, far.Acknowledge = far.NotBefore+24*escrow.HourS, 0, ledger.Request_NOW
	return a.order(0, far).Order
}

func TestAnUrgentOrderBorrowsBeforeTheEndOfItsLane(t *testing.T) {
	for name, change := range map[string]func(*ledger.Request){
		"it needs partners' seconds":      func(r *ledger.Request) { r.DurationS = 200 },
		"its own quota would delay it":    func(r *ledger.Request) { r.NotAfter = 0 },
		"it asks to be acknowledged late": func(r *ledger.Request) { r.Acknowledge = ledger.Request_IN_TURN },
	} {
		a, r := delayed(t, 3)
		far := a.closeLane()
		change(r)
		r.Urgent = true
		if d := a.order(0, r); d.Order.GetStart()/escrow.HourS != a.Slot.Hour || d.Order.LaneNumber <= far.LaneNumber || d.waited > 2*roundTrip {
			t.Errorf("%s: after %v it got %v", name, d.waited, d.Order)
		}
	}
}

func TestAnUrgentOrderGetsTheLastLoan(t *testing.T) {
	a := newAccordOf(t, 3)
	routine, urgent := a.Request(200, 0), a.Request(200, 0)
	routine.NotAfter, urgent.NotAfter, urgent.Urgent = routine.NotBefore+200, urgent.NotBefore+200, true
	if granted := a.settle(routine, urgent); granted[routine] || !granted[urgent] {
		t.Errorf("the routine order was granted: %t, and the urgent one: %t", granted[routine], granted[urgent])
	}
}
