package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func TestAnEmptyBootDeniesNoRunOfTheFirst(t *testing.T) {
	w := newWorld(t)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.pass(0)
	w.wait(o.Start + 2*hourS)
	w.reboot(onboard.Disk{})
	w.passes(0, 0, 0)
	w.wait(w.now + 8*dayS)
	if o := w.orders(0)[0]; o.Reason != msg.Reason_NO_RECORD {
		t.Errorf("the order ran, and is %s (%s)", o.State.Word(), o.Reason.Word())
	}
}

func TestALateBootAsksAgainForWhatWasBookedBeforeIt(t *testing.T) {
	w := newWorld(t)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.tick(0)
	booked := w.sign(0, w.nations[0].Draft(0, w.contact()))
	w.wait(w.now + 5)
	w.reboot(onboard.Disk{})
	report := w.uplink(0, booked)
	if w.downlink(0, report) {
		report = w.uplink(0, w.sign(0, w.nations[0].Answer(report, w.contact())))
	}
	if w.downlink(0, report); w.orders(0)[0].State != msg.State_ON_BOARD {
		t.Errorf("after one contact the order is %v", w.orders(0)[0])
	}
}

// The stations then set the clock right.
func TestABootWhoseClockWasAheadTakesCommandsOnceItIsSetRight(t *testing.T) {
	w := newWorld(t)
	w.skewS = dayS
	w.reboot(onboard.Disk{})
	w.skewS = 0
	w.passes(0, 1, 2)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.passes(0)
	w.wait(o.Start + 60)
	w.passes(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED {
		t.Errorf("the order is %s (%s)", o.State.Word(), o.Reason.Word())
	}
}

// The first boot had the certificate. Nation 0 has not heard of it.
func TestAnEmptyBootRunsNothingUnderARevokedMandate(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	motion := w.motion(msg.Motion_REVOKE, 0)
	w.voteFor(1, motion)
	w.voteFor(2, motion)
	w.must(w.hear(2, 1, false))
	w.pass(2)
	w.wait(w.now + 5)
	w.reboot(onboard.Disk{})
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.passes(0, 1)
	if w.wait(o.Start + 60); logged[onboard.Executed] > 0 {
		t.Error("a revoked mandate's command ran")
	}
}

// Stations have put the first boot's clock ahead, within the leeway. Its reports are lost.
func TestAnEmptyBootRunsNothingThatTheFirstStartedEarly(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.tick(0)
	w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.skewS = 24
	w.wait(o.Start - 23)
	w.skewS = 0
	w.reboot(onboard.Disk{})
	w.passes(0, 1)
	if w.wait(o.Start + 60); logged[onboard.Executed] != 1 {
		t.Errorf("it ran %d times", logged[onboard.Executed])
	}
}

// The first boot's clock has leapt past the window, and a station keeps its refusal back.
func TestAnEmptyBootRunsNothingThatTheFirstIsBelievedToHaveRefused(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.tick(0)
	w.skewS = 2 * hourS
	refusal := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.wait(w.now + 5)
	w.skewS = 0
	w.reboot(onboard.Disk{})
	w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.downlink(0, refusal)
	w.wait(o.Start + 60)
	w.passes(0)
	if o := w.orders(0)[0]; logged[onboard.Executed] > 0 && o.State != msg.State_EXECUTED && !o.Reason.MayHaveRun() {
		t.Errorf("it ran, and is reported %s (%s)", o.State.Word(), o.Reason.Word())
	}
}

// The same, but the next boot leaves safe mode and loads the order before that refusal comes.
func TestAFormerBootsRefusalEndsNoOrderThatTheNextWillRun(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.tick(0)
	w.skewS = 2 * hourS
	refusal := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.wait(w.now + 5)
	w.skewS = 0
	w.reboot(onboard.Disk{})
	w.passes(0, 1)
	w.downlink(0, refusal)
	if o := w.orders(0)[0]; o.State.Ended() {
		t.Errorf("before its window, it is reported %s (%s)", o.State.Word(), o.Reason.Word())
	}
	w.wait(o.Start + 60)
	w.passes(0)
	if o := w.orders(0)[0]; logged[onboard.Executed] != 1 || o.State != msg.State_EXECUTED {
		t.Errorf("it ran %d times, and is reported %s (%s)", logged[onboard.Executed], o.State.Word(), o.Reason.Word())
	}
}
