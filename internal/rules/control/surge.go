package control

// When a crisis begins, orders for places take up pass after pass, faster than the pace lets asks out. The forecast can't help, since it
// goes by satellite, and each pass is another's. But an order's other sightings show which passes come next, so its asks take those in too.

import (
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// stockUp follows the booking of an order that needs a loan. In a surge it guesses at the next of the order's other chances.
func (p *pass) stockUp(w *waiter, chances []ledger.Demand) {
	b, left := p.broker, int(lending.K("K", 2))
	if !w.booking.Sighted || w.turn == 0 || len(b.line)+len(p.lined) < int(lending.K("N", 8)) {
		return
	}
	for _, d := range p.behindBookings(chances) {
		if left == 0 || !d.Short() || b.asks.guessing(d.Satellite, b.arrived) {
			continue
		}
		if wants := p.left.AllOf(d, p.lenders(w, likely)); len(wants) > 0 {
			b.asks.add(nil, wants, guess)
			left--
		}
	}
}
