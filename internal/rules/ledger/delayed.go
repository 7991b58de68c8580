package ledger

// A lane never moves back, so a grant that moves it strands all the quota that it passes. That is no loss while the nation's
// own quota keeps up with its orders. Once that puts an order off for long, the order is delayed: it may go on what
// the nation has asked for, and it waits for the leader, which may borrow an earlier window.

import "accord.example/boreal/internal/rules/escrow"

const (
	delayedS = 600
	// An order with a longer range than this may be part of a plan.
	unhurriedS = 12 * escrow.HourS
)

// planned reports whether a request is taken for part of a plan. It is then neither delayed nor expected again,
// or a nation that loads days of plans would borrow the whole fleet.
func (l *Ledger) planned(r *Request) bool {
	if r.Urgent || r.Range(l.Now(), l.charter.HorizonS).Len() <= unhurriedS {
		return false
	}
	return r.Target != nil || r.Holds() || !l.lanes[r.Satellite].Streak.pressed(l.traffic())
}

func (l *Ledger) traffic() traffic { return traffic{l.Now(), l.totals.Granted, len(l.lanes)} }

// DelayedFrom returns the start from which a request counts as delayed. That is some minutes after the first that its
// sightings and contacts allow, whatever the lanes and the quota.
func (l *Ledger) DelayedFrom(r *Request, sightings []*Sighting) int64 {
	if r.Holds() || l.planned(r) {
		return maxTime
	}
	if !l.MayBorrow(r) {
		return maxTime
	}
	for ln, allowed := range l.candidates(r, sightings) {
		if allowed.Start = max(allowed.Start, l.assuredFrom(ln)); allowed.Len() >= r.DurationS {
			return allowed.Start + delayedS
		}
	}
	return maxTime
}

// strands reports whether a window is delayed, and would move its lane past seconds that the order could have used.
func (l *Ledger) strands(r *Request, sightings []*Sighting, p Placement) bool {
	return p.Start > p.Range.Start && p.Start >= l.DelayedFrom(r, sightings)
}

// RestsOnGift reports whether a window would take quota that the nation holds, and has not asked for.
func (l *Ledger) RestsOnGift(r *Request, satellite int, window escrow.Run) bool {
	ln, first, claim := l.laneFor(r, satellite), window.Start/escrow.HourS, l.ClaimOf(satellite, window)
	for hour := claim.Start / escrow.HourS; hour*escrow.HourS < claim.End; hour++ {
		if l.timeOf(askedQuota, ln, hour, claim).Within(claim).Len() < l.freeTime(ln, hour).Within(claim).Len() {
			return true
		}
	}
	asked := l.budgetOf(askedQuota, ln, first)
	return asked != l.freeBudget(ln, first) && !escrow.Covers(asked, r.Budget())
}
