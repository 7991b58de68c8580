package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/world/charter"
)

// withinQuota wants each grant's seconds, energy and storage to have been its
// owner's when it was made, and never to have been given away from under it.
// It doesn't ask about mandates: a cut-off nation may go on granting under one
// that is revoked.
func withinQuota(e *evidence, f *Finding) {
	for _, grants := range e.grants {
		for _, s := range grants {
			f.Judged++
			e.secondsInTurn(s, f)
			for second := range e.seconds(s.last.Grant) {
				if !s.hadRightTo(second) {
					f.violate("%v claims second t=%d, which was dealt to nation %d and after all deeds is nation %d's at epoch %d",
						e.tell(s), second.at-e.Run.Began, second.dealtTo, second.holder, second.epoch)
					break
				}
			}
		}
		for key, charged := range byHour(grants) {
			for nation, own := range e.byNation(charged) {
				e.withinBudget(key, nation, own, f)
				e.budgetInTurn(key, nation, own, f)
			}
		}
	}
}

// hadRightTo reports whether one of a grant's seconds can have been its owner's when it was
// granted, and stayed so while the grant needed it.
func (s *story) hadRightTo(t second) bool {
	switch {
	case t.hour == nil:
		return t.holder == s.nation
	case s.keepsQuota() && t.holder != s.nation:
		return false
	case t.epoch == 0:
		return t.holder == s.nation
	}
	return t.dealtTo == s.nation || slices.ContainsFunc(t.hour.deeds, func(d *deed) bool {
		return d.Receiver == s.nation && s.mayCountOn(d) && d.moves(t.at)
	})
}

func (e *evidence) withinBudget(key satelliteHour, nation int, grants []*story, f *Finding) {
	var deeds []*deed
	if h := e.hours[key]; h != nil && len(grants) > 0 {
		deeds = slices.DeleteFunc(slices.Clone(h.deeds), func(d *deed) bool { return d.Giver != nation && d.Receiver != nation })
	}
	share := e.Charter.DealtBudget(key.satellite, nation, key.hour)
	// most is the most that the nation can have held at a moment, or that a grant can then have counted on.
	most := func(at time.Duration, s *story) charter.Budget {
		held := share
		for _, d := range deeds {
			if d.Receiver == nation && (s == nil || s.mayCountOn(d)) {
				held.EnergyJ, held.StorageMB = held.EnergyJ+d.EnergyJ, held.StorageMB+d.StorageMB
			}
			if d.Giver == nation && d.madeBy <= at {
				held.EnergyJ, held.StorageMB = held.EnergyJ-d.EnergyJ, held.StorageMB-d.StorageMB
			}
		}
		return held
	}
	for s, used := range claiming(grants) {
		if held := most(s.grantedBy, s); s.grantedBy <= e.Run.Read && exceeds(used, held) {
			f.violate("nation %d held at most %+v of %s, but claimed %+v with %v", nation, held, e.hourName(key), used, e.tell(s))
			return
		}
	}
	var kept charter.Budget
	for _, s := range grants {
		if s.keepsQuota() {
			kept.EnergyJ, kept.StorageMB = kept.EnergyJ+s.last.EnergyJ, kept.StorageMB+s.last.StorageMB
		}
	}
	if held := most(never, nil); exceeds(kept, held) {
		f.violate("nation %d holds %+v of %s after all deeds, but its orders claim %+v", nation, held, e.hourName(key), kept)
	}
}

// keepsQuota reports whether an order claimed its quota to the very end of the
// record. The final lists are read one after another, and one that was live in
// its list may have ended, and its quota been lent, before the deeds were read.
func (s *story) keepsQuota() bool {
	return s.freedAfter == never && (s.last.State.Ended() || s.endingOnBoard() == nil)
}
