package ledger

// An order may cap the seconds of work that its group gets on borrowed quota. The group is its campaign, or else the orders that have
// its label and a cap. An order counts whole if it is Borrowed, until it ends without having run. One that would pass
// its cap is placed on the charter's share alone. If that fails it is not Short, so nothing is borrowed for it.

import (
	"math"

	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// CapGroup names the orders that share a request's cap on borrowing. It is empty if the request has no cap, or shares it with none.
func (r *Request) CapGroup() string {
	switch {
	case r.MaxBorrowedS == nil:
		return ""
	case r.Scene != nil:
		return "\n" + campaign.Of(r.Id) // no label has a line break
	}
	return r.Label
}

// BorrowableS is how many more seconds of work a request's cap lets its group borrow for.
func (l *Ledger) BorrowableS(r *Request) int64 {
	if r.MaxBorrowedS == nil {
		return math.MaxInt64
	}
	group := r.CapGroup()
	if group == "" {
		return *r.MaxBorrowedS
	}
	left, w := *r.MaxBorrowedS-l.allowances.DrawnS(group), l.waitlist.byID[r.Id]
	if w.GetTogether() != nil {
		return left - w.Together.BorrowedS
	}
	freed := w.GetFreed()
	if w == nil {
		freed = l.freedBy(r)
	}
	for _, f := range freed {
		if of, seconds := l.allowances.Draw(f.Serial); of == group && l.lanes[f.Satellite].wouldFree(f) {
			left += seconds
		}
	}
	return left
}

// MayBorrow reports whether a request's cap lets it have borrowed quota.
func (l *Ledger) MayBorrow(r *Request) bool { return l.BorrowableS(r) >= r.DurationS }

// earliestOn finds the earliest window on one satellite that a request's cap allows.
func (l *Ledger) earliestOn(ln *lane, r *Request, allowed escrow.Run, q quota, spent *effort) Placement {
	if q == ownQuota || l.MayBorrow(r) {
		return l.earliestOnQuota(ln, r, allowed, q, spent)
	}
	p := l.earliestOnQuota(ln, r, allowed, shareQuota, spent)
	if p.Short() {
		p.Reason = msg.Reason_BORROWING_CAPPED
	}
	return p
}

// countBorrowing follows every change to an order.
func (l *Ledger) countBorrowing(o *Order) {
	switch group := o.Request.CapGroup(); {
	case group == "":
	case o.Borrowed && msg.Ran(o.State, o.Reason.Doubt()) != "no":
		l.allowances.Set(l.store, o.Filed(), group, o.Request.DurationS)
	default:
		l.allowances.Drop(l.store, o.Filed())
	}
}

// supposeBorrowing counts a window that is about to be taken.
func (h rehearsal) supposeBorrowing(r *Request, p Placement) {
	if group := r.CapGroup(); group != "" {
		window := escrow.Run{Start: p.Start, End: p.Start + r.DurationS}
		if start, _ := h.firstAffordable(&h.lanes[p.Satellite], r, window, shareQuota, new(effort)); start == 0 {
			h.allowances.Suppose(group, r.DurationS)
		}
	}
}
