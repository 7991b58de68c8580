package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/onboard"
)

func TestRulesThatStartBehindRunNothingLate(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.wait(w.start + hourS)
	w.skewS = -300
	w.reboot(w.disk)
	w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 4})
	w.passes(0, 1, 2)
	w.wait(w.now + 3*hourS)
	w.pass(0)
	if o := w.orders(0)[0]; logged[onboard.Executed] > 0 || o.Reason != msg.Reason_MISSED {
		t.Errorf("an order of 4 s could only start 300 s late, and is %s (%s)", o.State.Word(), o.Reason.Word())
	}
	w.skewS = 0
	w.expectToRun(0, 0)
}

// The owner hears of the restart, but its segment goes up only at the next contact. The time at which
// that was written is then long past, by the satellite's clock too.
func TestAStaleSegmentLetsNothingRunLate(t *testing.T) {
	for skewS, runs := range map[int64]int{0: 1, -300: 0} {
		w := newWorld(t)
		logged := w.logged(0)
		w.wait(w.start + hourS)
		w.skewS = skewS
		w.reboot(w.disk)
		w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 4})
		w.passes(1, 2)
		w.tick(0)
		w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))
		booked := w.sign(0, w.nations[0].Draft(0, w.contact()))
		w.wait(w.now + 1200)
		w.uplink(0, booked)
		w.wait(w.now + 3*hourS)
		if logged[onboard.Loaded] != 1 || logged[onboard.Executed] != runs {
			t.Errorf("with its clock off by %d s, the satellite logged %v", skewS, logged)
		}
	}
}
