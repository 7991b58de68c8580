package lending

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// suppose gives the nation the free quota that one order would find: with what it replaces, and without what the
// rest of its batch takes. No other order may count on that, so undo ends it. Whatever was taken meanwhile stays taken.
func (m *Market) suppose(d ledger.Demand) (undo func()) {
	if d.Supposed == nil {
		return func() {}
	}
	type change struct{ freed, taken, was escrow.Bundle }
	changes := map[*pool]*change{}
	for _, s := range d.Supposed {
		for hour := range s.Claim.Hours() {
			p := m.timedPool(escrow.Slot{Satellite: d.Satellite, Hour: hour}, Nations{})
			if changes[p] == nil {
				changes[p] = &change{was: escrow.Bundle{Time: p.holders[m.self].time, Budget: p.holders[m.self].budget}}
			}
			part := &changes[p].freed
			if s.TakenBy != "" {
				part = &changes[p].taken
			}
			if part.Time.Add(s.Claim.Clip(escrow.Hour(hour))); hour == s.Hour {
				part.Budget = escrow.Plus(part.Budget, s.Budget)
			}
		}
	}
	for p, c := range changes {
		own := &p.holders[m.self]
		own.time, own.ownsTime, p.anyones = union(c.was.Time.Minus(c.freed.Time), c.freed.Time).Minus(c.taken.Time), false, nil
		own.budget = escrow.Excess(escrow.Plus(own.budget, c.freed.Budget), c.taken.Budget)
	}
	return func() {
		for p, c := range changes {
			own := &p.holders[m.self]
			own.time, own.ownsTime, p.anyones = union(own.time.Minus(c.freed.Time.Minus(c.was.Time)), c.was.Time.Intersect(c.taken.Time)), false, nil
			own.budget = escrow.Least(c.was.Budget, escrow.Plus(own.budget, c.taken.Budget))
		}
	}
}
