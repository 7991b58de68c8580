package ledger

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// Whoever gives quota can spoil the orders that rest on it, by spending it on board first or, if its witnesses
// lie too, by showing the satellite another deed. And anyone can give without being asked. So an order rests on a
// deed only if there is no room for it, anywhere in its range, on what the charter dealt its nation and
// has never left it. The one exception is in asked.go.

// A quota says what a search for a window may use.
type quota int

const (
	anyQuota quota = iota
	ownQuota
	askedQuota // its own, and what came from lenders that it has asked for that hour
	shareQuota // what it holds of its charter share, even if that has been lent and has come back
)

func (l *Ledger) budgetOf(q quota, ln *lane, hour int64) charter.Budget {
	free := l.freeBudget(ln, hour)
	if q == anyQuota {
		return free
	} else if q == shareQuota {
		return escrow.Least(free, escrow.Excess(l.charter.DealtBudget(ln.satellite, l.self, hour), ln.used(hour)))
	}
	slot := escrow.Slot{Satellite: ln.satellite, Hour: hour}
	barred := l.book.Unspent(slot, l.self)
	if lenders := l.asked[slot]; q == askedQuota && lenders != nil {
		barred = escrow.Least(barred, l.book.Credits(slot, l.self, lenders))
	}
	return escrow.Least(free, escrow.Excess(free, barred))
}

// timeOf returns the free seconds of an hour. It may leave out those beyond the ones that matter.
func (l *Ledger) timeOf(q quota, ln *lane, hour int64, matter escrow.Run) escrow.Runs {
	if q == anyQuota {
		return l.freeTimeAround(ln, hour, matter)
	} else if q == shareQuota {
		free := l.freeTimeAround(ln, hour, matter).Within(matter)
		return free.Minus(free.Minus(l.book.Dealt(escrow.Slot{Satellite: ln.satellite, Hour: hour}, l.self)))
	}
	slot := escrow.Slot{Satellite: ln.satellite, Hour: hour}
	var lenders []int
	if q == askedQuota {
		lenders = l.asked[slot]
	}
	return l.freeTimeAround(ln, hour, matter).Within(matter).Minus(l.book.Moved(slot, matter, lenders))
}

// restsOnDeeds reports whether a window that has been found needs more than the nation's own quota.
func (l *Ledger) restsOnDeeds(r *Request, p Placement) bool {
	return !escrow.Covers(l.budgetOf(ownQuota, l.laneFor(r, p.Satellite), p.Start/escrow.HourS), r.Budget()) ||
		l.book.Epochs(p.Satellite, l.ClaimOf(p.Satellite, escrow.Run{Start: p.Start, End: p.Start + r.DurationS})) != nil
}
