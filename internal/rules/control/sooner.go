package control

import (
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// An order that has waited for soonerWithin asks for no loan that it can do without.
const soonerWithin = 50 * time.Millisecond

// delayedAt reports whether an order should look for an earlier window than one with some start.
func (w *waiter) delayedAt(start int64) bool {
	return w.movesLane() && w.turnedDown == 0 && start >= w.delayedFrom
}

// sooner returns an earlier window on a loan, for an order whose window on what the nation holds is delayed. The
// order can do without the loan, so it waits for only one, from lenders that are likely to give it.
func (p *pass) sooner(w *waiter, held lending.Booking, chances []ledger.Demand) lending.Booking {
	if !w.delayedAt(held.Window.Start) || p.overCap(w) {
		return held
	}
	chances = p.behindBookings(chances)
	for i, d := range chances {
		chances[i].Packs = true
		chances[i].Range = d.Range.Clip(escrow.Run{Start: p.Ledger.AssuredFrom(d.Satellite), End: held.Window.End})
	}
	lenders := likely
	if w.rounds > 0 || p.now > w.came+soonerWithin {
		lenders = nobody
	}
	b, ok := p.find(p.left, w, chances, lenders)
	if !ok || p.Ledger.RestsOnGift(w.request, b.Satellite, b.Window) && !p.Ledger.RestsOnGift(w.request, held.Satellite, held.Window) {
		return held
	}
	w.optional = true
	return b
}
