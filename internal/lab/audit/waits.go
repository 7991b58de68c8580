package audit

import (
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// smallClass is how many orders a class needs for its own p99 to be more than its slowest few.
const smallClass = 500

func classWaits(fates []Fate) ClassWaits {
	var waits [Queued + 1][]time.Duration
	for _, fate := range fates {
		if fate.Scored {
			waits[fate.Class] = append(waits[fate.Class], fate.Wait)
		}
	}
	w := ClassWaits{Own: SumUp(waits[Own]), Borrowed: SumUp(waits[Borrowed]), Refused: SumUp(waits[Refused]), Queued: SumUp(waits[Queued])}
	w.WorstP99, w.Max = max(w.Own.P99, w.Borrowed.P99, w.Refused.P99), max(w.Own.Max, w.Borrowed.Max, w.Refused.Max)
	w.PooledP99 = pooledP99(waits[Own], waits[Borrowed], waits[Refused])
	return w
}

// pooledP99 is the worst p99 among some classes, in which a small one counts by that of all together.
func pooledP99(classes ...[]time.Duration) (worst float64) {
	for _, waits := range classes {
		if 0 < len(waits) && len(waits) < smallClass {
			waits = slices.Concat(classes...)
		}
		worst = max(worst, SumUp(waits).P99)
	}
	return worst
}

// Local is about the scored grants that were wholly on quota that their nation held when they were sent.
type Local struct {
	LocalP99Ms    float64 `json:"local_p99_ms"`
	LocalOrders   int     `json:"local_orders"`
	LocalByNation []Waits `json:"local_ms_by_nation"`
}

func (h *holdings) local(fates []Fate) Local {
	local := map[*orderHistory]bool{}
	for _, grants := range h.grants {
		for key, charged := range byHour(grants) {
			for nation, own := range h.byNation(charged) {
				for s, used := range claiming(own) {
					local[s] = !exceeds(usedBy(s, used), h.slot(key).accounts[nation].at(s.sent).held)
				}
			}
		}
	}
	waits := make([][]time.Duration, len(h.Charter.Nations))
	for _, fate := range fates {
		s := fate.history
		if !fate.Scored || !s.granted() || fate.Class > Borrowed || h.lostLedger[s.nation] {
			continue
		}
		withinBudget, counted := local[s]
		if !counted { // it may have been freed before its grant was seen
			a := h.slot(satelliteHour{s.last.Satellite, s.last.Start / 3600}).accounts[s.nation].at(s.sent - 1)
			withinBudget = !exceeds(budgetOf(s.last.Grant), a.unclaimed())
		}
		if withinBudget && h.heldSeconds(s.nation, s.last.Grant, s.sent) {
			waits[s.nation] = append(waits[s.nation], fate.Wait)
		}
	}
	all := SumUp(slices.Concat(waits...))
	l := Local{LocalP99Ms: all.P99, LocalOrders: all.N}
	for _, own := range waits {
		l.LocalByNation = append(l.LocalByNation, SumUp(own))
	}
	return l
}

func (h *holdings) heldSeconds(nation int, g record.Grant, at time.Duration) bool {
	for t := h.claimed(g).start; t < g.End(); {
		runs := h.slot(satelliteHour{g.Satellite, t / 3600}).accounts[nation].at(at).runs
		i := sort.Search(len(runs), func(i int) bool { return runs[i].end > t })
		if i == len(runs) || runs[i].start > t {
			return false
		}
		t = runs[i].end
	}
	return true
}

// lostToCut reports whether a grant never got on board because of cuts that its nation could not
// yet have noticed when it granted: they took every contact that it could have counted on.
func (e *evidence) lostToCut(s *orderHistory) bool {
	if slices.ContainsFunc(s.onBoard, func(entry *onboard.Entry) bool { return entry.At < s.last.Start }) {
		return false
	}
	lost := false
	for _, c := range e.contacts[s.last.Satellite] {
		cutoff := e.cutoff(c)
		if c.End > e.claimed(s.last.Grant).start || cutoff <= s.grantedBy {
			continue
		}
		cuts := cutBetween(e.Faults, s.nation, e.Charter.Stations[c.Station].Nation).after(cutoff)
		if len(cuts) == 0 || cuts[0].from > cutoff {
			return false
		}
		lost = lost || cuts[0].from+noticed > s.grantedAfter
	}
	return lost
}
