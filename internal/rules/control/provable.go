package control

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// provable returns a booking among an order's chances whose loans should fit the nation's part of the uplink, beginning with
// the earliest that it could book. It notes whom that booking must do without, and reports false if there is none.
func (p *pass) provable(w *waiter, b lending.Booking, chances []ledger.Demand, t tier) (lending.Booking, bool) {
	chances = slices.Clone(chances)
	for found := true; found; b, found = p.find(p.left, w, chances, t) {
		lenders, until := b.UnprovableLenders(p.Ledger, b.Window)
		for _, lender := range lenders {
			w.unprovable.Add(lender)
		}
		if lenders == nil || p.left.Covers(b, p.lenders(w, t)) {
			return b, true
		}
		alike := b.Demand
		alike.Range.Start, alike.Range.End = b.Window.Start, min(b.Range.End, until+b.DurationS-1)
		if other, ok := p.find(p.left, w, []ledger.Demand{alike}, t); ok {
			return lending.Booking{Demand: b.Demand, Window: other.Window}, true
		}
		w.unprovable = lending.Nations{}
		for i := range chances {
			if chances[i].Satellite == b.Satellite {
				chances[i].Range.Start = max(chances[i].Range.Start, until)
			}
		}
	}
	return lending.Booking{}, false
}
