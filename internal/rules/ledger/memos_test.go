package ledger_test

import (
	"maps"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// orderAfterALostDisk returns the ending of an order in the third hour by nation 2, which has heard of no blackout. The pilot is cut off.
func (w *world) orderAfterALostDisk() *msg.Receipt {
	o := w.tryHour(2, 2, false)
	w.reboot(onboard.Disk{})
	w.passes(2, 1)
	w.wait(w.start + 3*hourS)
	w.pass(2)
	return &msg.Receipt{State: w.archive(2).Order(o.Serial).State, Reason: w.archive(2).Order(o.Serial).Reason}
}

// Nation 1 has had a contact since the closing, and nation 2 has not.
func TestAThirdNationHandsBackTheBlackoutThatASatelliteHasLost(t *testing.T) {
	w := closedAboard(t)
	w.pass(1)
	if end := w.orderAfterALostDisk(); end.Reason != msg.Reason_BLACKOUT {
		t.Errorf("the order in the blackout ends %v", end)
	}
	if w.pass(1); w.nations[1].Draft(0, w.contact()).Segment.BlackoutsMemos != nil {
		t.Error("nation 1 goes on sending the memo")
	}
}

// Nation 1 has had no contact since the closing.
func TestANationThatHasABlackoutOnlyFromItsPilotHandsItBack(t *testing.T) {
	if knownbug.Open(t, 520, `the order in the blackout ends state:EXECUTED`) {
		return
	}
	w := closedAboard(t)
	w.must(w.hear(1, 0, false))
	if end := w.orderAfterALostDisk(); end.Reason != msg.Reason_BLACKOUT {
		t.Errorf("the order in the blackout ends %v", end)
	}
}

// Nation 1 has the memo of the closing, and nation 2 that of the lift.
func TestAnOldMemoClosesNoSatelliteThatHasHeardOfTheLift(t *testing.T) {
	w := closedAboard(t)
	w.pass(1)
	w.liftBlackouts()
	w.passes(0, 2)
	w.reboot(onboard.Disk{})
	w.passes(1, 2, 2, 1, 2)
	w.expectExecution(2, w.tryHour(2, 2, false))
}

func TestAPartnerHandsBackTheLiftThatAnOldDiskLacks(t *testing.T) {
	w := closedAboard(t)
	old := maps.Clone(w.disk)
	w.liftBlackouts()
	w.passes(0, 2)
	w.reboot(old)
	w.passes(1, 2)
	w.expectExecution(2, w.tryHour(2, 2, false))
}

func TestNoNationHandsBackABlackoutThatItKnowsToBeLifted(t *testing.T) {
	w := closedAboard(t)
	w.pass(1)
	w.liftBlackouts()
	w.must(w.hear(1, 0, false))
	w.reboot(onboard.Disk{})
	if w.passes(1, 2); len(w.heededAboard()) > 0 {
		t.Error("the satellite is closed again")
	}
}
