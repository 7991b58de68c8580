package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// loadOne restarts the satellite, and puts an order of nation 0's on board, for an hour ahead.
func (w *world) loadOne() *ledger.Order {
	w.reboot(w.disk)
	order := w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 4})
	w.passes(0, 1, 2)
	return order
}

// freeze stops all of the satellite's clocks for a while, as a hypervisor can.
func (w *world) freeze(forS int64) {
	w.now, w.skewS, w.bootSkewS = w.now+forS, w.skewS-forS, w.bootSkewS-forS
}

// expectTiming wants nation 0's last order executed, with bounds that count from its window's opening.
func (w *world) expectTiming(reason msg.Reason, earliestS, latestS int64) {
	orders := w.orders(0)
	o := orders[len(orders)-1]
	if o.State != msg.State_EXECUTED || o.Reason != reason || (o.Started == nil) != (reason == msg.Reason_NO_REASON) ||
		o.Started != nil && (o.Started.Earliest != o.Start+earliestS || o.Started.Latest != o.Start+latestS) {
		w.t.Fatalf("the order for %d is %s (%s) %v, want %q from %+d to %+d", o.Start, o.State.Word(), o.Reason.Word(), o.Started, reason.Word(), earliestS, latestS)
	}
	w.compareTwins()
}

// The order runs five minutes late, which nothing on board can prevent. The next contact ends the lateness.
func TestAFrozenSatellitesLateRunIsReportedAndIsItsLast(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t)
		order := w.loadOne()
		w.freeze(300)
		if w.wait(order.Start + 1800); restarts {
			w.reboot(w.disk)
		}
		w.pass(0)
		w.wait(w.now + 1)
		w.passes(0, 1, 2)
		w.expectTiming(msg.Reason_TIME_UNSURE, 0, 300)

		next := w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 4})
		w.pass(0)
		w.wait(next.Start + 600)
		if w.pass(0); w.orders(0)[1].Reason != msg.Reason_MISSED {
			t.Errorf("the next order could only run late too, and is %v", w.orders(0)[1])
		}
	}
}

func TestSettingAFrozenClockRightBeforeARestartHidesNoLateRun(t *testing.T) {
	w := newWorld(t)
	order := w.loadOne()
	w.freeze(300)
	w.wait(order.Start + 1800)
	w.skewS = 0
	w.pass(1)
	w.reboot(w.disk)
	w.wait(w.now + 1)
	w.passes(0)
	w.expectTiming(msg.Reason_TIME_UNSURE, 0, 300)
}

// Stations set the clock wrong after the last contact, by less than the leeway.
func TestARunOnAWrongClockIsReportedOffTime(t *testing.T) {
	for offS, want := range map[int64]msg.Reason{-20: msg.Reason_OFF_TIME, -8: msg.Reason_OFF_TIME, -7: 0, 7: 0, 8: msg.Reason_OFF_TIME} {
		w := newWorld(t)
		order := w.loadOne()
		w.skewS = -offS
		w.wait(order.Start + 600)
		w.pass(0)
		w.expectTiming(want, offS, offS)
	}
}

func TestAReportThatWasHeldUpCastsNoDoubtOnASoundRun(t *testing.T) {
	w := newWorld(t)
	w.wait(w.loadOne().Start + 600)
	report := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	if w.wait(w.now + 120); !w.downlink(0, report) || w.orders(0)[0].State != msg.State_ON_BOARD {
		t.Fatalf("the ledger does not ask again, and has %v", w.orders(0)[0])
	}
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Answer(report, w.contact()))))
	w.expectTiming(msg.Reason_NO_REASON, 0, 0)
}

func TestAReportIsDatedByItsArrivalAndNotByItsCommit(t *testing.T) {
	w := newWorld(t)
	w.wait(w.loadOne().Start + 600)
	downlink := &ledger.Downlink{Report: w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))), Arrived: w.now}
	w.wait(w.now + 120)
	w.do(0, &ledger.Command{Does: &ledger.Command_Downlink{Downlink: downlink}})
	w.expectTiming(msg.Reason_NO_REASON, 0, 0)
}

func TestARestartCastsNoDoubtOnASoundRun(t *testing.T) {
	for _, nextBootAheadS := range []int64{0, dayS} {
		w := newWorld(t)
		w.wait(w.loadOne().Start + 600)
		w.now, w.skewS = w.now+hourS, nextBootAheadS
		w.reboot(w.disk)
		w.pass(0)
		w.expectTiming(msg.Reason_NO_REASON, 0, 0)
	}
}

// Booked segments are minutes old, so only the replies that the satellite asks for give it the time.
func TestSoundRunsStayOnTimeThroughAWeekOfDrift(t *testing.T) {
	w := newWorld(t)
	w.loadOne()
	contact := func() {
		w.tick(0)
		booked := w.sign(0, w.nations[0].Draft(0, w.contact()))
		w.wait(w.now + 200)
		if report := w.uplink(0, booked); w.downlink(0, report) {
			w.uplink(0, w.sign(0, w.nations[0].Answer(report, w.contact())))
		}
	}
	for w.now < w.start+7*dayS {
		order := w.order(0, &ledger.Request{NotBefore: w.now + 2*hourS, DurationS: 4})
		contact()
		w.wait(order.Start + 5*hourS)
		contact()
		w.expectTiming(msg.Reason_NO_REASON, 0, 0)
	}
}
