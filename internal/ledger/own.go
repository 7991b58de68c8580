package ledger

import (
	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
)

// Whoever gives quota can spoil the orders that rest on it, by spending it on board first or, if its witnesses
// lie too, by showing the satellite another deed. And anyone can give without being asked. So an order rests on a
// deed only if there is no room for it, anywhere in its range, on what the charter dealt its nation and
// has never left it.

// A quota says what a search for a window may use.
type quota bool

const (
	anyQuota quota = false
	ownQuota quota = true
)

func (l *Ledger) budgetOf(q quota, ln *lane, hour int64) charter.Budget {
	free := l.freeBudget(ln, hour)
	if q == anyQuota {
		return free
	}
	return escrow.Least(free, escrow.Excess(free, l.book.Unspent(escrow.Slot{Satellite: ln.satellite, Hour: hour}, l.self)))
}

func (l *Ledger) timeOf(q quota, ln *lane, hour int64) escrow.Runs {
	if q == anyQuota {
		return l.freeTime(ln, hour)
	}
	return l.freeTime(ln, hour).Minus(l.book.Moved(escrow.Slot{Satellite: ln.satellite, Hour: hour}))
}

// restsOnDeeds reports whether a window that has been found needs more than the nation's own quota.
func (l *Ledger) restsOnDeeds(r *Request, p Placement) bool {
	return !escrow.Covers(l.budgetOf(ownQuota, &l.lanes[p.Satellite], p.Start/escrow.HourS), r.Budget()) ||
		l.book.Epochs(p.Satellite, escrow.Run{Start: p.Start, End: p.Start + r.DurationS}) != nil
}
