package lending

// In a crisis nearly every sighting is full. To find that out from a market takes every nation's seconds of a whole hour.
// The screen reads only the few blocks that lie in the sighting, so its cost doesn't grow with the number of nations.

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/placement"
)

// mayHaveSeconds is false only if a demand's range has no window that is clear of the nation's orders, and
// of all seconds but those that some lenders have not claimed.
func (s *Supply) mayHaveSeconds(d ledger.Demand, lenders Nations) bool {
	claims := escrow.Run{Start: d.Range.Start - d.SlewS, End: d.Range.End}
	if claims.Len() > narrowS || s.ahead || d.Supposed != nil {
		return true
	}
	return s.Vacant(d.Satellite, claims, Usable{Lenders: lenders, Routine: d.Routine}, s.reading).Longest() >= d.SlewS+d.DurationS
}

// Awaits reports whether the supply counts deeds for a satellite that the ledger doesn't have yet.
func (s *Supply) Awaits(satellite int) bool { return s.awaited[satellite] }

// Share has the supply keep what it reads of vacancies in an index that outlasts it, under the number of a reading.
func (s *Supply) Share(index *placement.Index, reading placement.Reading) *Supply {
	s.index, s.reading = index, reading
	return s
}

// Usable says which unclaimed seconds count.
type Usable struct {
	Lenders Nations // whose seconds count beside the nation's
	Unmoved bool    // only those that the charter dealt the nation, and that have never left it
	Routine bool    // none of a lender's home half
}

// Vacant returns the usable seconds of a run, by a reading that is no older than since. The result is good until the next call.
func (s *Supply) Vacant(satellite int, run escrow.Run, u Usable, since placement.Reading) escrow.Runs {
	vacant, self, scope := s.vacant[:0], s.view.Ledger.Nation(), placement.All
	if u.Unmoved {
		scope = placement.Unmoved
	} else if u.Lenders == (Nations{}) {
		scope = placement.Held
	}
	for start := run.Start - run.Start%placement.LeafS; start < run.End; start += placement.LeafS {
		slot, leaf := escrow.Slot{Satellite: satellite, Hour: start / escrow.HourS}, s.index.Leaf(satellite, start, scope)
		if leaf.Read < max(since, 1) {
			leaf.Read, leaf.Vacancies = s.reading, s.vacancies(leaf.Vacancies[:0], slot, escrow.Run{Start: start, End: start + placement.LeafS}, scope)
		}
		for _, v := range leaf.Vacancies {
			if v.Run = v.Clip(run); v.Holder == self || u.Lenders.Has(v.Holder) && !u.Routine {
				vacant.Add(v.Run)
			} else if u.Lenders.Has(v.Holder) && v.Len() > 0 {
				for open := range s.home(slot).Gaps(v.Run) {
					vacant.Add(open)
				}
			}
		}
	}
	if !u.Unmoved && s.Awaits(satellite) {
		for hour := range run.Hours() {
			for _, d := range s.arrived[escrow.Slot{Satellite: satellite, Hour: hour}] {
				for _, tenure := range d.Time {
					vacant.Add(tenure.Clip(run))
				}
			}
		}
	}
	s.vacant = vacant
	return vacant
}

// vacancies appends those of a run that lies within a slot.
func (s *Supply) vacancies(found []placement.Vacancy, slot escrow.Slot, run escrow.Run, scope placement.Scope) []placement.Vacancy {
	l := s.view.Ledger
	add := func(holder int, held escrow.Run, claimed escrow.Runs) {
		for free := range claimed.Gaps(held) {
			found = append(found, placement.Vacancy{Run: free, Holder: holder})
		}
	}
	if s.reads++; scope != placement.All {
		held := l.Book().HeldWithin(slot, l.Nation(), run)
		if scope == placement.Unmoved && len(held) > 0 {
			held = held.Minus(l.Book().Moved(slot, run, nil))
		}
		for _, part := range held {
			add(l.Nation(), part, l.ClaimedWithin(slot.Satellite, part))
		}
		return found
	}
	for t := range l.Book().Tenures(slot.Satellite, run) {
		switch {
		case t.Holder == escrow.Nobody:
		case t.Holder == l.Nation():
			add(t.Holder, t.Run, l.ClaimedWithin(slot.Satellite, t.Run))
		case s.view.mirrors(t.Holder):
			s.reads++
			add(t.Holder, t.Run, s.view.Mirror.Claimed(t.Holder, slot.Satellite, slot.Hour))
		default:
			add(t.Holder, t.Run, nil)
		}
	}
	return found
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
