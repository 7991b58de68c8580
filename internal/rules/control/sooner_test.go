package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// delayed uses up nation 0's energy of an hour, and returns an order that its own quota would put off until the next.
func delayed(t *testing.T, nations int) (*accord, *ledger.Request) {
	a := newAccordOf(t, nations)
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	r := a.Request(5, 1000)
	r.NotAfter, r.Acknowledge = r.NotAfter+escrow.HourS, ledger.Request_NOW
	return a, r
}

func TestADelayedOrderBorrowsBeforeItsLanePassesIdleQuota(t *testing.T) {
	for name, c := range map[string]struct {
		change     func(*accord, *ledger.Request)
		hoursLater int64
		asks       int
	}{
		"it moves the lane":    {func(*accord, *ledger.Request) {}, 0, 1},
		"it waits its turn":    {func(_ *accord, r *ledger.Request) { r.Acknowledge = ledger.Request_IN_TURN }, 1, 0},
		"it has days to spare": {func(_ *accord, r *ledger.Request) { r.NotAfter += 24 * escrow.HourS }, 1, 0},
		"the delay is short":   {func(_ *accord, r *ledger.Request) { r.NotBefore += 55 * 60 }, 1, 0},
		"the lender is far":    {func(a *accord, _ *ledger.Request) { a.Partners[1].RoundTrip = 3 * time.Second }, 1, 0},
		"it holds a gift that it did not ask for": {func(a *accord, _ *ledger.Request) {
			a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: 500}})
		}, 1, 0},
	} {
		a, r := delayed(t, 2)
		c.change(a, r)
		if d := a.order(0, r); d.Order.GetStart()/escrow.HourS != a.Slot.Hour+c.hoursLater || a.asks != c.asks {
			t.Errorf("%s: after %d asks, it starts %d s into its hour", name, a.asks, d.Order.GetStart()-a.Slot.Hour*escrow.HourS)
		}
	}
}

func TestADelayedOrderTakesItsOwnQuotaIfItsOneLoanFails(t *testing.T) {
	for name, c := range map[string]struct {
		fail   func(a *accord, lender int)
		within time.Duration
	}{
		"at their floors": {func(a *accord, lender int) { a.drain(lender, a.Slot.Hour) }, 2 * roundTrip},
		"silent":          {func(a *accord, lender int) { a.cutOff(lender) }, 2 * time.Second},
	} {
		a, r := delayed(t, 4)
		for lender := 1; lender < len(a.Nations); lender++ {
			c.fail(a, lender)
		}
		if d := a.order(0, r); d.Order.GetStart()/escrow.HourS != a.Slot.Hour+1 || d.waited >= c.within || a.asks != 1 {
			t.Errorf("with lenders %s, it got %v after %v and %d asks", name, d.Order, d.waited, a.asks)
		}
	}
}

func TestAWholePlanMakesOneAskOfEachLender(t *testing.T) {
	a := newAccordOf(t, 7)
	var plan []*ledger.Request
	for i := range int64(300) {
		r := a.Request(5, 100)
		r.NotBefore += 12 * i
		r.NotAfter, plan = r.NotBefore+5, append(plan, r)
	}
	granted := a.settle(plan...)
	for _, r := range plan {
		if !granted[r] {
			t.Fatalf("order %s was refused", r.Id)
		}
	}
	if a.asks != 6 {
		t.Errorf("it took %d asks", a.asks)
	}
}
