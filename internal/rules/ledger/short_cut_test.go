package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

// Station 0's contact ends at :10, station 1's at :30 and station 2's at :50.
func TestAStationsBriefSilenceClosesNoLane(t *testing.T) {
	w := newWorld(t)
	held := w.order(0, &ledger.Request{NotBefore: w.start + 40*60, DurationS: 1, Acknowledge: ledger.Request_IN_TURN})
	w.silence(0, 0, 1, 2)
	w.silence(0)
	if o := w.submit(0, &ledger.Request{Id: "sooner", NotAfter: held.Start, DurationS: 1}); o.Start == 0 {
		t.Errorf("an order before the held one is %v: %v", o.State, o.Reason)
	}
}
