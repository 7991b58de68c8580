package lending

// In a crisis nearly every sighting is full. To find that out from a market takes every nation's seconds of a whole hour.
// The screen reads only the few blocks that lie in the sighting, so its cost doesn't grow with the number of nations.

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// mayHaveSeconds is false only if a demand's range has no window that is clear of the nation's orders, and
// of all seconds but those that some lenders have not claimed.
func (s *Supply) mayHaveSeconds(d ledger.Demand, lenders Nations) bool {
	l, claims := s.view.Ledger, escrow.Run{Start: d.Range.Start - d.SlewS, End: d.Range.End}
	if claims.Len() > narrowS || s.ahead || d.Supposed != nil {
		return true
	}
	for hour := range claims.Hours() {
		if s.arrived[escrow.Slot{Satellite: d.Satellite, Hour: hour}] != nil { // the book doesn't show who holds those
			return true
		}
	}
	var row escrow.Run // the latest free seconds that follow each other
	for t := range l.Book().Tenures(d.Satellite, claims) {
		var claimed escrow.Runs
		switch s.reads++; {
		case t.Holder == l.Nation():
			claimed = l.ClaimedWithin(d.Satellite, t.Run)
		case t.Holder == escrow.Nobody || !lenders.Has(t.Holder):
			continue
		case s.view.mirrors(t.Holder):
			claimed = s.view.Mirror.Claimed(t.Holder, d.Satellite, t.Start/escrow.HourS)
		}
		for _, free := range (escrow.Runs{t.Run}).Minus(claimed) {
			if free.Start != row.End {
				row.Start = free.Start
			}
			if row.End = free.End; row.Len() >= d.SlewS+d.DurationS {
				return true
			}
		}
	}
	return false
}

// MayFind is false only if Find would find nothing. For a narrow range it is much cheaper, and seldom wrong.
func (m *Market) MayFind(d ledger.Demand, lenders Nations) bool {
	if !m.supply.mayHaveSeconds(d, lenders) {
		return false
	}
	for hour := range d.Starts().Hours() {
		if m.affords(escrow.Slot{Satellite: d.Satellite, Hour: hour}, d.Budget, lenders, true) {
			return true
		}
	}
	return false
}
