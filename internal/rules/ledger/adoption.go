package ledger

// A grant that only changes the nation's key adopts its open orders. They keep their windows, lane numbers and mandate.
// The new key's segments replace all that a satellite has under the old one, so those on board must go up again.

import (
	"cmp"
	"math"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// adopt follows a ruling that covers a lane's satellite.
func (l *Ledger) adopt(ln *lane, ruling *escrow.Ruling) {
	current, _ := l.mandates.Current(l.self, ln.satellite)
	if grant := ruling.Motion; !grant.Adopts || int(grant.Nation) != l.self || grant.Mandate != current {
		return
	}
	unloaded := func(b booking) bool {
		return b.state == msg.State_ON_BOARD && l.mandates.Adopted(l.self, ln.satellite, b.mandate)
	}
	for _, serial := range ln.serials(escrow.Run{End: ln.sealedTo}, math.MaxInt, unloaded) {
		l.move(l.order(serial), msg.State_SEALED, &Event{Kind: Event_ADOPTED})
	}
}

// unloadedSince reports whether a receipt says that an order is on board under a key which has since been changed.
func (l *Ledger) unloadedSince(ln *lane, r *msg.Receipt) bool {
	return r.State == msg.State_ON_BOARD && l.mandates.Adopted(l.self, ln.satellite, cmp.Or(r.AdoptedBy, r.Mandate))
}
