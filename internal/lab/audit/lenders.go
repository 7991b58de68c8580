package audit

import (
	"slices"

	"accord.example/boreal/internal/lab/record"
)

// lenders lists the nations that gave a grant's owner, between the order's sending and its answer, any of its
// seconds or, if it lacked a budget, any of that hour's. Deeds are dated only to the mission second, and don't say which
// order they are for, so the list may include the lender of another order in that hour.
func (h *holdings) lenders(fate *Fate, lackedBudget bool) (nations []int) {
	s := fate.story
	claimed, during := h.claimed(s.last.Grant), span{h.Run.Wall(h.Run.Mission(s.sent)) - 1, fate.Due + fate.Wait}
	overlaps := func(r record.Seconds) bool { return r.Start < claimed.end && claimed.start < r.Start+r.LengthS }
	for hour := claimed.start / 3600; hour*3600 < claimed.end; hour++ {
		for _, c := range h.slot(satelliteHour{s.last.Satellite, hour}).changesAfter(during) {
			t := c.transfer
			if t == nil || c.sign > 0 || t.Receiver != s.nation || slices.Contains(nations, t.Giver) {
				continue
			}
			if lackedBudget && hour == s.last.Start/3600 && t.EnergyJ+t.StorageMB > 0 || slices.ContainsFunc(t.Time, overlaps) {
				nations = append(nations, t.Giver)
			}
		}
	}
	return nations
}
