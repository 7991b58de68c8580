package control_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

func TestInACrowdedSlotAnOrderWhoseSecondsHaveJustGoneTakesOneRoundTrip(t *testing.T) {
	for _, crowded := range []bool{true, false} {
		a := newEarmarking(t, 7)
		if crowded {
			a.Give(5, []*ledger.Give{{Receiver: 6, Hour: a.Slot.Hour, EnergyJ: 1}})
		}
		own := a.freeTime(0)
		partners := escrow.Run{Start: own[1].End, End: own[2].Start}
		r := a.requestFor(partners.Start, 5)
		r.NotAfter = partners.End
		d := a.send(0, false, r)[0]
		a.run(roundTrip / 4)
		for block := range a.Charter.Deal(0, partners.Start, partners.Start+1) {
			if !a.Submit(block.Nation, a.requestFor(partners.Start, 5)) {
				t.Fatal("the lender could not take its own seconds")
			}
		}
		if a.expectAtRest(); !d.granted() || (d.waited <= oneTrip) != crowded {
			t.Errorf("crowded: %v; after %v, the order is %v", crowded, d.waited, d.Order)
		}
	}
}
