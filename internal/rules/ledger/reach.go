package ledger

import "accord.example/boreal/internal/rules/escrow"

// leastReachS is how far ahead windows are sealed while it is not known which contacts are their last.
const leastReachS = 6 * escrow.HourS

// reach returns the time before which windows must be sealed now, if each is to have ownChances
// contacts over the nation's own stations, or over any if it has none there. Later orders stay
// unsealed, so that the ledger can still cancel them by itself.
func (l *Ledger) reach(ln *lane) int64 {
	reach, _ := l.steadyReach(ln)
	return reach
}

// steadyReach also returns for how long the reach will take in no more of the lane's orders.
func (l *Ledger) steadyReach(ln *lane) (int64, rest) {
	own, first, spare := l.nextChances(ln, l.owns)
	if own > ownChances {
		return spare, rest{until: l.tooLateFor(first), looksTo: spare}
	}
	all, first, spare := l.nextChances(ln, func(Contact) bool { return true })
	least, steady := l.Now()+leastReachS, rest{until: min(l.tooLateFor(first), ln.unsealedFrom-leastReachS+1), looksTo: maxTime}
	switch {
	case all == 0 || own == 0 && all > ownChances:
		return max(least, spare), steady
	case l.totals.ScheduledTo < l.hour()+ScheduleHours: // the rest of the timetables is moments away
		return max(least, l.totals.ScheduledTo*escrow.HourS), steady
	}
	return maxTime, steady // these may be the last contacts before any window
}

// nextChances counts the usable contacts of some kind, up to one more than ownChances. It returns
// when the first starts, or maxTime, and from when an order could run by the one more, or 0.
func (l *Ledger) nextChances(ln *lane, wanted func(Contact) bool) (count int, first, spare int64) {
	first = maxTime
	for _, c := range ln.contactsFrom(l.soonest()) {
		if wanted(c) && l.countsOn(ln, c) {
			if count, first = count+1, min(first, c.Start); count > ownChances {
				return count, first, ln.opens(c)
			}
		}
	}
	return count, first, 0
}
