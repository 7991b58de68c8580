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
	claims := escrow.Run{Start: d.Range.Start - d.SlewS, End: d.Range.End}
	if claims.Len() > narrowS || s.ahead || d.Supposed != nil || s.Awaits(d.Satellite) {
		return true
	}
	return s.Vacant(d.Satellite, claims, lenders, false, d.Routine).Longest() >= d.SlewS+d.DurationS
}

// Awaits reports whether the supply counts deeds for a satellite that the ledger doesn't have yet. Vacant knows nothing of those.
func (s *Supply) Awaits(satellite int) bool { return s.awaited[satellite] }

// Vacant returns the seconds of a run that the nation or some lenders hold, and have not claimed.
// With unmoved, it returns only those that the charter dealt the nation, and that have never left it.
// With routine, it leaves out the lenders' home halves.
func (s *Supply) Vacant(satellite int, run escrow.Run, lenders Nations, unmoved, routine bool) (vacant escrow.Runs) {
	l := s.view.Ledger
	for hour := range run.Hours() {
		slot := escrow.Slot{Satellite: satellite, Hour: hour}
		s.reads++
		free := l.Book().HeldWithin(slot, l.Nation(), run)
		if unmoved && len(free) > 0 {
			free = free.Minus(l.Book().Moved(slot, run, nil))
		}
		if len(free) > 0 {
			free = free.Minus(l.ClaimedWithin(satellite, run))
		}
		if !unmoved && lenders != (Nations{}) {
			free = free.Plus(s.openTo(routine, slot, s.vacantAtLenders(slot, run.Clip(escrow.Hour(hour)), lenders)))
		}
		if len(vacant) == 0 {
			vacant = free
		} else {
			vacant = vacant.Plus(free)
		}
	}
	return vacant
}

func (s *Supply) vacantAtLenders(slot escrow.Slot, run escrow.Run, lenders Nations) (vacant escrow.Runs) {
	l := s.view.Ledger
	for t := range l.Book().Tenures(slot.Satellite, run) {
		if t.Holder == escrow.Nobody || t.Holder == l.Nation() || !lenders.Has(t.Holder) {
			continue
		}
		if s.view.mirrors(t.Holder) {
			s.reads++
			for _, claim := range s.view.Mirror.Claimed(t.Holder, slot.Satellite, slot.Hour).Meeting(t.Run) {
				vacant.Add(escrow.Run{Start: t.Start, End: claim.Start})
				t.Start = claim.End
			}
		}
		vacant.Add(t.Run)
	}
	return vacant
}

// MayFind is false only if Find would find nothing. For a narrow range it is much cheaper, and seldom wrong.
func (m *Market) MayFind(d ledger.Demand, lenders Nations) bool {
	if !m.supply.mayHaveSeconds(d, lenders) {
		return false
	}
	for hour := range d.Starts().Hours() {
		if m.affords(escrow.Slot{Satellite: d.Satellite, Hour: hour}, d, lenders, true) {
			return true
		}
	}
	return false
}
