package audit

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"accord.example/boreal/internal/world/charter"
)

// noOverlap looks at all that was ever granted, by any nation. Two grants may
// claim the same thing only if one could have ended before the other was made.
func noOverlap(e *evidence, f *Finding) {
	for satellite, grants := range e.grants {
		f.Judged += len(grants)
		for i, a := range grants {
			for _, b := range grants[i+1:] {
				if b.last.Start >= a.last.End() {
					break
				}
				if e.together(a, b) {
					f.violate("%v overlaps %v", e.tell(a), e.tell(b))
				}
			}
			e.caughtOnBoard(a, f)
		}
		budget := e.Charter.Satellites[satellite].Budget
		for key, charged := range byHour(grants) {
			for s, used := range claiming(charged) {
				if exceeds(used, budget) {
					f.violate("grants on %s came to %+v of %+v with %v", e.hourName(key), used, budget, e.tell(s))
					break
				}
			}
		}
	}
}

// caughtOnBoard blames a grant that the satellite's own checks had to stop.
// They keep it from running, but it should never have been made.
func (e *evidence) caughtOnBoard(s *story, f *Finding) {
	const says = "%v was granted, but its satellite had no room for it"
	ending := s.endingOnBoard()
	if ending == nil {
		return
	}
	switch ending.Reason {
	case "stale_epoch", "not_holder", "over_budget", "overlap", "battery_low", "recorder_full":
		if e.tainted(s) {
			f.excuse(bugRolledBack, says, e.tell(s))
		} else {
			f.violate(says, e.tell(s))
		}
	case "out_of_order", "malformed", "under_cost":
		f.violate(says, e.tell(s))
	}
}

func exceeds(used, limit charter.Budget) bool {
	return used.EnergyJ > limit.EnergyJ || used.StorageMB > limit.StorageMB
}

// byHour splits one satellite's grants by the hour that they are charged to.
func byHour(grants []*story) iter.Seq2[satelliteHour, []*story] {
	return func(yield func(satelliteHour, []*story) bool) {
		for len(grants) > 0 {
			key, n := satelliteHour{grants[0].last.Satellite, grants[0].last.Start / 3600}, 1
			for n < len(grants) && grants[n].last.Start/3600 == key.hour {
				n++
			}
			if !yield(key, grants[:n]) {
				return
			}
			grants = grants[n:]
		}
	}
}

// byNation splits grants by their owner, and keeps their order.
func (e *evidence) byNation(grants []*story) [][]*story {
	owned := make([][]*story, len(e.Charter.Nations))
	for _, s := range grants {
		owned[s.nation] = append(owned[s.nation], s)
	}
	return owned
}

// together reports whether two grants were certainly in force at one moment.
func (e *evidence) together(a, b *story) bool {
	return a.grantedBy < b.freedAfter && b.grantedBy < a.freedAfter || e.togetherInTurn(a, b)
}

// claiming yields grants in the order in which they became known. With each comes the energy
// and storage that it and the earlier ones certainly claimed together at that moment.
func claiming(grants []*story) iter.Seq2[*story, charter.Budget] {
	type change struct {
		at   time.Duration
		sign int64
		*story
	}
	return func(yield func(*story, charter.Budget) bool) {
		changes := make([]change, 0, len(grants))
		for _, s := range grants {
			if s.grantedBy < s.freedAfter {
				changes = append(changes, change{s.grantedBy, 1, s})
				if s.freedAfter != never {
					changes = append(changes, change{s.freedAfter, -1, s})
				}
			}
		}
		slices.SortStableFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.sign, b.sign)) })
		var used charter.Budget
		for _, c := range changes {
			used.EnergyJ += c.sign * c.last.EnergyJ
			used.StorageMB += c.sign * c.last.StorageMB
			if c.sign > 0 && !yield(c.story, used) {
				return
			}
		}
	}
}
