package audit

// A nation that is behind with its desks' calls still works them off after the drill has hung up, and while its orders are
// listed. So an order that the list lacks may run. The drill lists such orders last of all, as the record's LateOrders.

import (
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// lateGrants has the late orders that requests with no answer asked for, at most one for each request.
type lateGrants map[lateSerial]*record.Order

type lateSerial struct {
	nation int
	serial uint64
}

func (e *evidence) lateGrants() lateGrants {
	type name struct {
		nation int
		id     string
	}
	late := map[name]*record.Order{}
	for i, o := range e.LateOrders {
		if o.Granted() {
			late[name{o.Nation, o.ID}] = &e.LateOrders[i]
		}
	}
	unanswered := func(x *record.Exchange) bool { return x.Verb == record.Submit && x.Order == nil && !x.Rejected() }
	grants := lateGrants{}
	for _, s := range e.stories {
		mayBeGranted := s.last == nil || s.last.Retryable
		if o := late[name{s.nation, s.id}]; o != nil && mayBeGranted && slices.ContainsFunc(s.exchanges, unanswered) && e.fits(o, s.request) {
			grants[lateSerial{o.Nation, o.Serial}] = o
		}
	}
	return grants
}

// explains reports whether a command that ran is that of a late order.
func (g lateGrants) explains(ran *onboard.Entry) bool {
	o := g[lateSerial{ran.Nation, ran.Command.Order}]
	return o != nil && o.Grant == commandOf(ran) && o.Mandate == ran.Mandate
}
