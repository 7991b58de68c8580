package audit

// A nation that is behind with its desks' calls still works them off after the drill has hung up, and while its orders are
// listed. So the list may lack an order that runs later, or show one as open whose window a later page gives to another.

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// stoodUntil is how long a grant certainly claimed its quota. The last word on it may be older than its cancellation.
func (e *evidence) stoodUntil(s *story) time.Duration {
	if s.last.State.Ended() || s.cancelSent == never || e.wasSealed(s) && s.endingOnBoard() == nil {
		return s.freedAfter
	}
	return max(e.lastSeenOpen(s), s.cancelSent)
}

// together reports whether two grants were certainly in force at one moment.
func (e *evidence) together(a, b *story) bool {
	return a.grantedBy < b.stoodUntil && b.grantedBy < a.stoodUntil || e.togetherInTurn(a, b)
}

// lateGrants explains commands that no list has by requests that got no answer.
type lateGrants struct {
	*evidence
	lastListed []uint64 // serials, by nation
	unanswered [][]*story
}

func (e *evidence) lateGrants() *lateGrants {
	g := &lateGrants{e, make([]uint64, len(e.Charter.Nations)), make([][]*story, len(e.Charter.Nations))}
	for _, s := range e.stories {
		if s.last != nil {
			g.lastListed[s.nation] = max(g.lastListed[s.nation], s.last.Serial)
		} else if slices.ContainsFunc(s.exchanges, func(x *record.Exchange) bool { return x.Verb == record.Submit && !x.Rejected() }) {
			g.unanswered[s.nation] = append(g.unanswered[s.nation], s)
		}
	}
	return g
}

// explains reports whether a command that ran was of an order that its nation took in after the list was read.
func (g *lateGrants) explains(ran *onboard.Entry) bool {
	knownEarlier := func(entry *onboard.Entry) bool {
		return entry.Command != nil && entry.Nation == ran.Nation && entry.Command.Order == ran.Command.Order &&
			g.logged(entry)+g.Run.ClockSlack < g.Run.Read
	}
	if ran.Command.Order <= g.lastListed[ran.Nation] || slices.ContainsFunc(g.logs[ran.Satellite], knownEarlier) {
		return false
	}
	order := &record.Order{State: record.Executed, Grant: commandOf(ran)}
	return slices.ContainsFunc(g.unanswered[ran.Nation], func(s *story) bool { return g.fits(order, s.request) })
}
