package sim

import (
	"accord.example/boreal/internal/rules/escrow"
)

// checkPromises follows every batch. No order may rest on a deed that doesn't count yet.
func (n *nation) checkPromises() {
	if n.twin.OrdersOnPromises() > 0 {
		n.fail("promises_hold", "at %v nation %d has an order that awaits a deed", n.now, n.index)
	}
}

// checkCredits wants a nation's book to have no deed of a slot whose rival counts.
func (n *nation) checkCredits(slot escrow.Slot) {
	for _, d := range n.twin.Book().Deeds(slot.Satellite, slot.Hour) {
		if d.Receiver == n.index && n.treachery.outdone[string(d.Signed.Body)] {
			n.fail("promises_hold", "at %v nation %d is credited with deed %s of %+v, whose quota has gone to another", n.now, n.index, d.ID, slot)
		}
	}
}
