package ledger

// A lane never moves back, so a grant that moves it strands all the quota that it passes. That is no loss while the nation's
// own quota keeps up with its orders. Once that puts an order off for long, the order is delayed: it may go on what
// the nation has asked for, and it waits for the leader, which may borrow an earlier window.

import "accord.example/boreal/internal/rules/escrow"

const (
	delayedS = 600
	// An order that may run this far ahead is delayed only if it is urgent, or a nation that loads days of plans would borrow the whole fleet.
	unhurriedS = 12 * escrow.HourS
)

// DelayedFrom returns the start from which a request counts as delayed. That is some minutes after the first that its
// sightings and contacts allow, whatever the lanes and the quota.
func (l *Ledger) DelayedFrom(r *Request, sightings []*Sighting) int64 {
	if r.Holds() {
		return maxTime
	}
	if !l.MayBorrow(r) {
		return maxTime
	}
	for ln, allowed := range l.candidates(r, sightings) {
		if l.planned(r, ln) {
			return maxTime
		}
		if allowed.Start = max(allowed.Start, l.assuredFrom(ln)); allowed.Len() >= r.DurationS {
			return allowed.Start + delayedS
		}
	}
	return maxTime
}

func (l *Ledger) traffic() traffic { return traffic{l.Now(), l.totals.Orders, uint64(len(l.lanes))} }

func (l *Ledger) unhurried(r *Request) bool {
	return !r.Urgent && r.Range(l.Now(), l.charter.HorizonS).Len() > unhurriedS
}

func (l *Ledger) planned(r *Request, ln *lane) bool {
	return l.unhurried(r) && (r.Target != nil || r.Holds() || !ln.Pressure.high(l.traffic()))
}

func (l *Ledger) notePressure(r *Request, p Placement) {
	if r.Target != nil || p.Satellite < 0 {
		return
	}
	ln := &l.lanes[p.Satellite]
	if ln.Pressure == nil {
		ln.Pressure = new(Pressure)
	}
	switch {
	case l.unhurried(r):
		if r.Holds() {
			return
		}
		ln.Pressure.noteLong(l.traffic())
	case ln.Pressure.Credit < hurriedCredit && ln.end >= max(r.NotBefore, l.assuredFrom(ln))+delayedS:
		ln.Pressure.Credit = hurriedCredit
	default:
		return
	}
	l.saveLane(ln)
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
