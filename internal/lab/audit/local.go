package audit

import (
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// Local is about the scored grants that were wholly on quota that their nation held when they were sent.
type Local struct {
	LocalP99Ms    float64 `json:"local_p99_ms"`
	LocalOrders   int     `json:"local_orders"`
	LocalByNation []Waits `json:"local_ms_by_nation"`
}

// local also marks each grant's fate as held, or with its lenders.
func (h *holdings) local(fates []Fate) Local {
	local := map[*story]bool{}
	for _, grants := range h.grants {
		for key, charged := range byLiveHour(grants) {
			for nation, own := range h.byNation(charged) {
				for s, used := range claiming(own) {
					local[s] = !exceeds(usedBy(s, used), h.slot(key).accounts[nation].at(s.sent).held)
				}
			}
		}
	}
	waits := make([][]time.Duration, len(h.Charter.Nations))
	for i := range fates {
		fate, s := &fates[i], fates[i].story
		if !s.granted() || fate.Class > Borrowed || h.lostLedger[s.nation] {
			continue
		}
		withinBudget, counted := local[s]
		if !counted { // it may have been freed before its grant was seen
			a := h.slot(satelliteHour{s.last.Satellite, s.last.Start / 3600}).accounts[s.nation].at(s.sent - 1)
			withinBudget = !exceeds(budgetOf(s.last.Grant), a.unclaimed())
		}
		if fate.held = withinBudget && h.heldSeconds(s.nation, s.last.Grant, s.sent); !fate.held {
			fate.Lenders = h.lenders(fate, !withinBudget)
		} else if fate.Scored {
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
