package audit

// A routine order may borrow nothing of a partner's home half, so for such an order that counts as claimed. The home half
// is half of the budget that the partner is dealt in each hour, and those of its blocks that start in every other stripe of 150 s.

import (
	"cmp"
	"math"

	"accord.example/boreal/internal/world/charter"
)

// isRoutine holds of an order for a place that is not urgent, has more than 15 minutes to spare, and either is due after
// more than 12 hours or can't start for two.
func (q *windowSearch) isRoutine() bool {
	if q.Target == nil || q.Priority == "urgent" {
		return false
	}
	now := q.Run.Mission(q.sent) // an order only gets more pressing, and no ledger saw it sooner
	due := min(cmp.Or(q.NotAfter, math.MaxInt64), now+q.Charter.HorizonS)
	return due-max(q.NotBefore, now)-q.DurationS > 15*60 && (due-now > 12*3600 || q.NotBefore-now > 2*3600)
}

// withoutHomeSeconds strikes from the holders of a range's seconds those that a routine order may not borrow.
func (q *windowSearch) withoutHomeSeconds(satellite int, within run, holders []int16) {
	for hour := within.start / 3600; hour*3600 < within.end; hour++ {
		for block := range q.Charter.Deal(satellite, hour*3600, (hour+1)*3600) {
			if block.Nation == q.nation || block.Start/150%2 != int64(satellite%2) {
				continue
			}
			for t := max(block.Start, within.start); t < min(block.End, within.end); t++ {
				if int(holders[t-within.start]) != q.nation {
					holders[t-within.start] = nobody
				}
			}
		}
	}
}

// aboveHome is what a partner holds of an hour's budget beyond its home half.
func (q *windowSearch) aboveHome(key satelliteHour, partner int, held charter.Budget) charter.Budget {
	dealt := q.Charter.DealtBudget(key.satellite, partner, key.hour)
	return charter.Budget{EnergyJ: held.EnergyJ - dealt.EnergyJ/2, StorageMB: held.StorageMB - dealt.StorageMB/2}
}
