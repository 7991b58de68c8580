package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending/lendingtest"
)

// tomorrow returns a `now` order that has a day to spare.
func tomorrow(a *lendingtest.Accord, satellite int) *ledger.Request {
	r := a.Request(5, 1000)
	r.Satellite, r.NotAfter, r.Acknowledge = int32(satellite), r.NotAfter+24*escrow.HourS, ledger.Request_NOW
	return r
}

func TestOnlyAStreakMakesOrdersWithLongRangesBorrow(t *testing.T) {
	const satellites = 6
	for name, c := range map[string]struct {
		orders     int
		satellite  func(i int) int
		gapS       int64
		wantCrisis bool
	}{
		"a stream on one satellite":    {30, func(int) int { return 0 }, 2, true},
		"the same among other orders":  {45, func(i int) int { return i % 3 / 2 * (1 + i%5) }, 2, true},
		"a few orders":                 {5, func(int) int { return 0 }, 20, false},
		"a plan sorted by satellite":   {30, func(int) int { return 0 }, 0, false},
		"a plan spread over the fleet": {120, func(i int) int { return i % satellites }, 2, false},
		"a stream that has moved on":   {90, func(i int) int { return min(i/30, 1) }, 2, false},
	} {
		a := lendingtest.New(t, 3)
		for i := range c.orders {
			if !a.Submit(0, tomorrow(a, c.satellite(i))) {
				t.Fatalf("%s: order %d was refused", name, i)
			}
			a.Wait(c.gapS)
		}
		n, next := a.Nations[0], tomorrow(a, 0)
		restarted, err := ledger.Load(a.Charter, 0, n.Store)
		if err != nil {
			t.Fatal(err)
		}
		for _, l := range []*ledger.Ledger{n.Ledger, restarted} {
			if delayed := l.DelayedFrom(next, nil) < next.NotAfter; delayed != c.wantCrisis {
				t.Errorf("after %s, whether the next order can be delayed is %v", name, delayed)
			}
		}
		outcome := n.Ledger.Apply(n.Store, &ledger.Batch{Now: a.Now, Commands: []*ledger.Command{{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: next}}}}})
		if expected := len(outcome.Demand) > 0; expected != c.wantCrisis {
			t.Errorf("after %s, whether the forecast hears of the next order is %v", name, expected)
		}
	}
}

func TestOrdersForADistantHourAreExpectedAgainOnlyOnceItsShareIsHalfUsed(t *testing.T) {
	a := lendingtest.New(t, 3)
	a.Slot.Hour++
	n, shareJ := a.Nations[0], a.FreeJ(0)
	for tenths := range 9 {
		submit := &ledger.Submit{Request: a.Request(5, shareJ/10)}
		outcome := n.Ledger.Apply(n.Store, &ledger.Batch{Now: a.Now, Commands: []*ledger.Command{{Does: &ledger.Command_Submit{Submit: submit}}}})
		if expected := len(outcome.Demand) > 0; outcome.Results[0].Order.Start == 0 || expected != (tenths > 5) {
			t.Errorf("with %d tenths used, whether the forecast hears of %v is %v", tenths, outcome.Results[0].Order, expected)
		}
	}
}
