package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
)

const slowCommit = 10 * commitTime

func (a *accord) announce(r *ledger.Request) *ledger.Request {
	a.leaders[0].step(a.leaders[0].controller, control.Coming{Request: r})
	a.run(slowCommit)
	return r
}

func TestAnAskDoesNotWaitForItsOrdersCommit(t *testing.T) {
	a := newSettledAccord(t, 7)
	for i, request := range []func() *ledger.Request{func() *ledger.Request { return a.fromLender(1) }, func() *ledger.Request { return a.beyondShare(1) }} {
		if d := a.order(0, a.announce(request())); !d.granted() || d.waited > oneTrip+roundTrip/2-slowCommit || a.asks != i+1 {
			t.Errorf("after %v and %d asks, order %d is %v", d.waited, a.asks, i, d.Order)
		}
		a.expectAtRest()
	}
}

func TestARefusalRestsOnTheAskThatWentAheadOfItsOrder(t *testing.T) {
	a := newSettledAccord(t, 2)
	a.drain(1, a.Slot.Hour)
	if d := a.order(0, a.announce(a.beyondShare(a.FreeJ(1)))); d.granted() || d.Order.Retryable() || d.waited > oneTrip || a.asks != 1 {
		t.Errorf("after %v and %d asks, the order is %v", d.waited, a.asks, d.Order)
	}
}

func TestAnOrderThatNeverComesLeavesNothingPending(t *testing.T) {
	a := newSettledAccord(t, 7)
	a.announce(a.fromLender(1))
	if a.run(time.Second); a.asks != 1 {
		t.Errorf("it made %d asks", a.asks)
	}
	a.expectAtRest()
}
