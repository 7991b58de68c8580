package control

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// contested returns the lenders at which another nation has earmarked a slot of a booking's, unless they have been asked for it already.
// That nation is probably taking the last of it, and even if not, a loan would wait for the earmark to end.
func (p *pass) contested(b lending.Booking) (lenders lending.Nations) {
	a := &p.broker.asks
	for _, slot := range b.Slots() {
		for lender := range p.Partners {
			from := lending.Source{Lender: lender, Slot: slot}
			if p.Ledger.Contested(lender, slot) && !a.awaitsDeed(from) && !slices.ContainsFunc(a.loans[slot.Satellite], func(ln *loan) bool { return ln.Source == from }) {
				lenders.Add(lender)
			}
		}
	}
	return lenders
}

// avoidingRaces is Market.FindLikely, but prefers a booking that needs no contested lender.
func (p *pass) avoidingRaces(m *lending.Market) func(ledger.Demand, lending.Nations) (lending.Booking, bool) {
	return func(d ledger.Demand, lenders lending.Nations) (lending.Booking, bool) {
		first, found := m.FindLikely(d, lenders)
		if !found {
			return first, false
		}
		if others := lenders.Minus(p.contested(first)); others != lenders {
			if other, ok := m.FindLikely(d, others); ok {
				return other, true
			}
		}
		return first, true
	}
}
