package sim

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// hurry makes some orders urgent, and has some others close their lanes far ahead, so that there is something to pass.
func (n *nation) hurry(r *ledger.Request) {
	switch {
	case n.chance(0.4):
		r.Urgent = true
	case r.NotBefore > n.mission()+escrow.HourS && n.chance(0.3):
		r.Acknowledge = ledger.Request_NOW
	}
}

// tallyPassing counts the states in which orders were passed.
func (n *nation) tallyPassing(o *ledger.Order) {
	for _, event := range o.History {
		if event.Kind == ledger.Event_PASSED {
			n.Tally["orders passed while "+event.State.Word()]++
		}
	}
}
