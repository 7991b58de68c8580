package audit

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// Clocks can't say which of two close events came first. But one ledger makes all of a nation's grants,
// endings and deeds, and each tells how many grants and deeds came before it. This file judges by
// those turns, and so allows nothing for clocks. Only the arrival of a credit is still dated by them.

// turns returns when a grant was made, and when it gave up its quota. The final lists are
// read page by page, so of an order that had not ended it is known only that it lasted until the reading.
func (e *evidence) turns(s *story) (granted, freed record.Turn, known bool) {
	o := s.final
	switch {
	case o == nil || o.GrantTurn.Grants == 0:
		return granted, freed, false
	case s.freed():
		return o.GrantTurn, o.EndTurn, true
	case o.State.Ended():
		return o.GrantTurn, record.Turn{Grants: math.MaxUint64, Deeds: math.MaxUint64}, true
	}
	return o.GrantTurn, e.readTurn[s.nation], true
}

// findReadTurns finds the last grant and deed that each nation had certainly made as the final reading began.
func (e *evidence) findReadTurns() {
	e.readTurn = make([]record.Turn, len(e.Charter.Nations))
	for _, s := range e.stories {
		if turn := &e.readTurn[s.nation]; s.final != nil && s.grantedBy <= e.Run.Read {
			turn.Grants, turn.Deeds = max(turn.Grants, s.final.GrantTurn.Grants), max(turn.Deeds, s.final.GrantTurn.Deeds)
		}
	}
	for _, d := range e.deeds {
		if turn := &e.readTurn[d.Giver]; d.madeBy < e.Run.Read {
			turn.Deeds = max(turn.Deeds, d.Number)
		}
	}
}

// togetherInTurn reports whether one grant of a nation's was made while another still stood.
func (e *evidence) togetherInTurn(a, b *story) bool {
	grantedA, freedA, knownA := e.turns(a)
	grantedB, freedB, knownB := e.turns(b)
	return a.nation == b.nation && knownA && knownB && grantedA.Grants <= freedB.Grants && grantedB.Grants <= freedA.Grants
}

// secondsInTurn wants none of a grant's seconds to have been given away while it stood.
func (e *evidence) secondsInTurn(s *story, f *Finding) {
	granted, freed, known := e.turns(s)
	if !known {
		return
	}
	overlaps := func(run record.Seconds) bool {
		return run.Start < s.last.End() && e.claimed(s.last.Grant).start < run.Start+run.LengthS
	}
	for h := range e.hoursOf(s.last.Grant) {
		for _, d := range h.deeds {
			if d.Giver == s.nation && granted.Deeds < d.Number && d.Number <= freed.Deeds && slices.ContainsFunc(d.Time, overlaps) {
				f.violate("%v had not ended when its seconds were given by %s", e.tell(s), e.deedName(d.Deed))
			}
		}
	}
}

// budgetInTurn goes through a nation's grants, endings and debits of one hour in the order in which it made them.
func (e *evidence) budgetInTurn(key satelliteHour, nation int, grants []*story, f *Finding) {
	type step struct {
		record.Turn
		ends  int // an ending comes after the grant and the deed that its turn counts
		takes charter.Budget
		grant *story
		deed  *deed
	}
	var steps []step
	for _, s := range grants {
		if granted, freed, known := e.turns(s); known && freed.Grants >= granted.Grants {
			steps = append(steps, step{Turn: granted, takes: charter.Budget{EnergyJ: s.last.EnergyJ, StorageMB: s.last.StorageMB}, grant: s},
				step{Turn: freed, ends: 1, takes: charter.Budget{EnergyJ: -s.last.EnergyJ, StorageMB: -s.last.StorageMB}})
		}
	}
	var credits []*deed
	if h := e.hours[key]; h != nil && len(steps) > 0 {
		for _, d := range h.deeds {
			if d.Receiver == nation {
				credits = append(credits, d)
			} else if d.Giver == nation { // it comes before all that count it
				steps = append(steps, step{Turn: record.Turn{Deeds: d.Number}, takes: charter.Budget{EnergyJ: d.EnergyJ, StorageMB: d.StorageMB}, deed: d})
			}
		}
	}
	slices.SortFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.Deeds, b.Deeds), cmp.Compare(a.Grants, b.Grants), a.ends-b.ends)
	})
	var taken charter.Budget
	share := e.Charter.DealtBudget(key.satellite, nation, key.hour)
	for _, s := range steps {
		taken.EnergyJ, taken.StorageMB = taken.EnergyJ+s.takes.EnergyJ, taken.StorageMB+s.takes.StorageMB
		if s.ends > 0 || !exceeds(taken, share) {
			continue
		}
		had := share
		for _, d := range credits {
			if s.grant != nil && s.grant.mayCountOn(d) || s.deed != nil && d.arrivedAfter <= s.deed.madeBy {
				had.EnergyJ, had.StorageMB = had.EnergyJ+d.EnergyJ, had.StorageMB+d.StorageMB
			}
		}
		if exceeds(taken, had) {
			var last any = e.tell(s.grant)
			if s.deed != nil {
				last = e.deedName(s.deed.Deed)
			}
			f.violate("nation %d had got at most %+v of %s, but by its own count had claimed and given %+v with %v", nation, had, e.hourName(key), taken, last)
			return
		}
	}
}
