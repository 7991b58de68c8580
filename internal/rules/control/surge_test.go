package control_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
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
