package lending

import "accord.example/boreal/internal/rules/escrow"

// Borrowing returns the nations that hold more than their shares of a slot.
func (s *Supply) Borrowing(slot escrow.Slot) Nations { return s.stock(slot).borrowing }

// Crowded reports whether a partner is borrowing from a slot too, or did from the hour before.
func (s *Supply) Crowded(slot escrow.Slot) bool {
	var self Nations
	self.Add(s.view.Ledger.Nation())
	before := escrow.Slot{Satellite: slot.Satellite, Hour: slot.Hour - 1}
	return s.Borrowing(slot).Plus(s.Borrowing(before)).Minus(self) != Nations{}
}

// SecondsFor returns the wants for some lenders' part of a booking's seconds, as far as that has not been asked for. It takes nothing.
func (m *Market) SecondsFor(b Booking, lenders Nations) Wants {
	wants := Wants{}
	for _, slot := range b.Slots() {
		for nation, h := range m.timedPool(slot, lenders).holders {
			if time := h.time.Within(b.Claim()).Minus(h.asked.Time); len(time) > 0 && nation != m.self && lenders.Has(nation) {
				from := Source{nation, slot}
				wants[from] = Want{Bundle: escrow.Bundle{Time: time}}
				m.Asked(from, wants[from])
			}
		}
	}
	return wants
}
