package sim

import "testing"

var hurriedBugs = []bug{{
	name: "an urgent order's command has its lane number", file: "ledger/urgent.go",
	old: "if o.WentAheadOf > 0 {", new: "if false {",
	foundBy: []string{"no_overlap"},
}, {
	name: "sealed orders are not acknowledged again", file: "ledger/urgent.go",
	old: "booking.inLine", new: "booking.unsealed",
	foundBy: []string{"acknowledgment_order"},
}, {
	name: "a replaced order ends without its satellite's word", file: "ledger/replace.go",
	old: "l.cancelOpen(o, by)", new: "l.move(o, msg.State_CANCELLED, &Event{By: by})",
	foundBy: []string{"endings_are_true"},
}}

func TestAFewSeedsWithUrgentOrders(t *testing.T) { hurriedSeeds.play(t, 3) }
