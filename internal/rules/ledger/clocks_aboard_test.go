package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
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

// The satellite starts a month ahead, and is set right a minute later.
func TestASatelliteThatStartedAheadWorksOnceItIsSetRight(t *testing.T) {
	w := newWorld(t)
	w.skewS = 30 * dayS
	w.reboot(w.disk)
	w.wait(w.now + 60)
	w.skewS = 0
	w.expectToRun(0, 0, 1, 2)
	w.wait(w.now + dayS)
	w.expectToRun(0, 0, 1, 2)
}

// The segment that completes the majority has the deed that its command needs.
func TestTimeGoesBackOnBoardInTimeForASegmentsDeeds(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	hour := w.start/hourS + 1
	w.must(w.give(1, &ledger.Give{Id: "loan", Receiver: 0, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(0, 1, false))
	w.skewS = 30 * dayS
	w.reboot(w.disk)
	w.skewS = 0
	w.order(0, &ledger.Request{NotBefore: hour * hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1})
	w.passes(1, 0)
	if w.wait(w.now + 2*hourS); logged[onboard.Executed] != 1 {
		t.Errorf("the satellite logged %v", logged)
	}
}

// The order runs a little early. The next boot has an empty disk, and a clock that is far ahead at
// first. Once that is set right, the window is still to come by every clock.
func TestTimeThatGoesBackOnBoardRunsNothingTwice(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.reboot(w.disk)
	w.skewS = 20 // by stations, since the owners would correct a clock that started ahead
	o := w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1})
	w.passes(0, 1)
	w.wait(o.Start - 19)
	w.skewS = 30 * dayS
	w.reboot(onboard.Disk{})
	w.skewS = 0
	w.passes(0, 1, 2)
	w.wait(w.now + hourS)
	if logged[onboard.Executed] != 1 {
		t.Errorf("the satellite logged %v", logged)
	}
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
