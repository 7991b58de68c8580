package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// Nation 0 is the pilot, and has no contact after it lifts the blackout. Nation 2 may refuse the order, or see that it runs.
func TestNoWindowIsGrantedThatALiftedBlackoutStillClosesOnBoard(t *testing.T) {
	if knownbug.Open(t, 510, `was granted, and ends EXPIRED BLACKOUT`) {
		return
	}
	w := acquainted(t)
	w.must(w.close(0, &ledger.Close{Kind: msg.Closures_BLACKOUTS, Start: w.start + hourS}))
	w.pass(0)
	w.must(w.reopen(0, &ledger.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.must(w.hear(2, 0, false))
	w.submit(2, &ledger.Request{Id: "a", NotBefore: w.start + 2*hourS, DurationS: 1})
	w.pass(2)
	w.wait(w.start + 4*hourS)
	w.pass(2)
	if o := w.findOrder(2, "a"); o.Start != 0 && o.State != msg.State_EXECUTED {
		t.Errorf("the order was granted, and ends %v %v", o.State, o.Reason)
	}
}
