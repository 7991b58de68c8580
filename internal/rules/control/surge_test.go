package control_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// The nation has used up its own energy in each of three sightings, and the first has room for all of its orders.
func TestASurgeOfOrdersForPlacesBorrowsAheadForTheNextSightings(t *testing.T) {
	for orders, wantNext := range map[int]bool{4: false, 12: true} {
		a := newAccordOf(t, 2)
		var surge []*ledger.Request
		for range orders {
			surge = append(surge, a.place(3, 1000))
		}
		for _, s := range a.sightings {
			a.useUp(0, s)
		}
		a.settle(surge...)
		for _, next := range a.sightings[1:] {
			if deeds := a.Nations[1].Ledger.Book().Deeds(int(next.Satellite), a.Slot.Hour); len(deeds) > 0 != wantNext {
				t.Errorf("after %d orders, satellite %d has %d deeds", orders, next.Satellite, len(deeds))
			}
		}
	}
}

// The place is seen once, in a block of nation 1's. A last order comes while the others' loans are on their way.
func TestAnOrderThatJoinsASurgeFindsItsLoanUnderWay(t *testing.T) {
	for orders, wantAsks := range map[int]int{4: 2, 10: 1} {
		a := newAccordOf(t, 2)
		var surge []*ledger.Request
		for range orders + 1 {
			r := a.Request(1, 0)
			r.Target, r.NotBefore, surge = new(msg.Point), 0, append(surge, r) // it is pressing, and may have home halves
		}
		block := a.freeTime(1)[3]
		a.sightings = []*ledger.Sighting{{Start: block.Start, End: block.End}}
		desks := a.send(0, false, surge[1:]...)
		a.run(roundTrip / 2)
		if last := a.order(0, surge[0]); !last.granted() || !desks[0].granted() || a.asks != wantAsks {
			t.Errorf("after %d orders and %d asks, the last is %v", orders, a.asks, last.Order)
		}
	}
}
