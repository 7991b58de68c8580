package audit

import (
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// A lender may promise a deed, and lose its ledger before that is countersigned. The deed then never counts, and the
// replay leaves it out. But an order that was granted on it had a right to, and ends still awaiting it.

// lostPromises returns the deeds of one hour that an order awaited to its end, and that the replay lacks for that reason.
func (e *evidence) lostPromises(s *story, key satelliteHour) (lost []*deed) {
	for _, l := range e.losses {
		if !slices.Contains(s.last.AwaitsLoansFrom, l.nation) {
			continue
		}
		if !e.Run.Simulated && l.keptTo <= s.grantedBy { // only the simulator reads a ledger just as it is lost
			lost = append(lost, e.mostLendable(l.nation, key))
			continue
		}
		for i := range e.Deeds {
			d := &e.Deeds[i]
			if !d.Pending || d.Giver != l.nation || d.Receiver != s.nation || (satelliteHour{d.Satellite, d.Hour}) != key {
				continue
			}
			same := func(other *deed) bool { return other != nil && other.Number == d.Number && sameDeed(other.Deed, d) }
			if !same(e.deeds[deedID{d.Giver, d.Mandate, d.Number, key}]) && !slices.ContainsFunc(lost, same) {
				lost = append(lost, &deed{Deed: d})
			}
		}
	}
	return lost
}

// mostLendable stands in for deeds that nobody could read. It has the lender's share, and all that it was given.
func (e *evidence) mostLendable(lender int, key satelliteHour) *deed {
	share := e.Charter.Share(key.satellite, lender)
	all := &record.Deed{EnergyJ: share.EnergyJ, StorageMB: share.StorageMB}
	for block := range e.Charter.Dealt(key.satellite, lender, key.hour*3600, (key.hour+1)*3600) {
		all.Time = append(all.Time, record.Seconds{Start: block.Start, LengthS: block.End - block.Start})
	}
	if h := e.hours[key]; h != nil {
		for _, d := range h.deeds {
			if d.Receiver == lender {
				all.EnergyJ, all.StorageMB, all.Time = all.EnergyJ+d.EnergyJ, all.StorageMB+d.StorageMB, append(all.Time, d.Time...)
			}
		}
	}
	return &deed{Deed: all}
}

// lostBudget is the energy and storage of an order's lost promises.
func (e *evidence) lostBudget(s *story, key satelliteHour) (sum charter.Budget) {
	for _, d := range e.lostPromises(s, key) {
		sum.EnergyJ, sum.StorageMB = sum.EnergyJ+d.EnergyJ, sum.StorageMB+d.StorageMB
	}
	return sum
}

// wasPromised reports whether one of a grant's seconds is in a lost promise.
func (e *evidence) wasPromised(s *story, second int64) bool {
	return slices.ContainsFunc(e.lostPromises(s, satelliteHour{s.last.Satellite, second / 3600}), func(d *deed) bool { return d.moves(second) })
}
