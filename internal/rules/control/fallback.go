package control

// Where several nations borrow from one slot, the seconds that the mirror shows may have just gone, and a second ask costs
// a whole round trip. Seconds are seldom what a slot runs out of. So an order that needs some asks a second lender for another
// window at the same time, and takes that if the first doesn't come.

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
)

// askForFallback goes with an order's first wants.
func (p *pass) askForFallback(w *waiter, wants lending.Wants) {
	var asked lending.Nations // for seconds
	for from, want := range wants {
		if len(want.Time) > 0 {
			asked.Add(from.Lender)
		}
	}
	slot := w.booking.Slots()[0]
	if asked == (lending.Nations{}) || w.turn == 0 || w.optional || w.booking.Supposed != nil || !p.supply.Crowded(slot) {
		return
	}
	near := p.lenders(w, likely)
	for _, far := range p.broker.nearness.beyond {
		if asked.Minus(far) == asked {
			near = near.Minus(far)
		}
	}
	others := near.Minus(asked)
	seconds := w.booking.Demand // in the same hour, so that the same budget pays for it
	seconds.Budget, seconds.Range = charter.Budget{}, seconds.Range.Clip(escrow.Hour(slot.Hour))
	other, found := p.left.FindLikely(seconds, others)
	if !found && !w.movesLane() { // one lender has them all, and its own orders take the earliest
		others, seconds.Range.Start = near, (w.booking.Window.End+seconds.Range.End)/2
		other, found = p.left.FindLikely(seconds, others)
	}
	if found {
		p.broker.asks.add(w, p.left.SecondsFor(other, others), awaited)
		w.fallback = &lending.Booking{Demand: w.booking.Demand, Window: other.Window}
	}
}

// mayFallBack reports whether the nation and some lenders cover an order's fallback.
func (p *pass) mayFallBack(w *waiter, lenders lending.Nations) bool {
	return w.fallback != nil && w.turnedDown == 0 && w.fallback.Claim().Start >= p.laneEnds[w.fallback.Satellite] && p.left.Covers(*w.fallback, lenders)
}

// fallBack books an order's fallback, if it can. It tries only once.
func (p *pass) fallBack(w *waiter) bool {
	other := w.fallback
	if other == nil {
		return false
	}
	p.review(other.Satellite)
	can := p.mayFallBack(w, p.lenders(w, likely))
	if w.fallback = nil; can {
		p.book(w, *other, likely)
	}
	return can
}
