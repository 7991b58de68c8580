package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// expectPunctual lets an order's window come, second by second, and judges its run by the true time.
func (w *world) expectPunctual(order *ledger.Order) {
	w.wait(order.Start - 60)
	when := map[onboard.Event]int64{}
	w.onEntry = func(e onboard.Entry) { when[e.Event] = w.now + 1 }
	for w.now < order.Start+60 {
		w.wait(w.now + 1)
	}
	switch started := when[onboard.Executed]; {
	case started == 0:
		w.t.Fatalf("it did not run")
	case started < order.Start:
		w.t.Fatalf("it started %d s before its window", order.Start-started)
	case started > order.Start || when[onboard.Finished] != order.Window().End:
		w.t.Fatalf("it ran from %d to %d s after its window opened", started-order.Start, when[onboard.Finished]-order.Start)
	}
}

func TestAnOrderStartsInItsWindowThoughTheSatellitesClockIsALittleAhead(t *testing.T) {
	for _, skewS := range []int64{10, 3, 20} {
		for _, thenSet := range []bool{false, true} {
			t.Run(fmt.Sprintf("by %d s, and set by stations: %v", skewS, thenSet), func(t *testing.T) {
				w := newWorld(t)
				w.skewS = skewS
				w.reboot(w.disk)
				order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
				for _, n := range []int{0, 1, 2, 0} {
					w.pass(n)
				}
				if thenSet {
					w.skewS = 0
					w.pass(1)
				}
				w.expectPunctual(order)
			})
		}
	}
}

func TestOneOwnerSteersNoClock(t *testing.T) {
	for _, leadS := range []int64{10, -10} {
		w := newWorld(t)
		w.nations[1].leadS = leadS
		w.wait(w.now + 60)
		w.reboot(w.disk)
		order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
		w.passes(1, 0)
		w.expectPunctual(order)
	}
}

// A station keeps back the owners' replies, so that their times are old when they come, and the reports too.
func TestSlowMessagesSteerNoClock(t *testing.T) {
	w := newWorld(t)
	w.reboot(w.disk)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
	for n := range nations {
		w.passSlowly(n, 10)
	}
	w.expectPunctual(order)
}

// passSlowly is a contact in which each message takes so long.
func (w *world) passSlowly(n int, delayS int64) {
	segment := w.sign(n, w.nations[n].Draft(0, w.contact()))
	for range 3 {
		w.wait(w.now + delayS)
		report := w.uplink(n, segment)
		if w.wait(w.now + delayS); !w.downlink(n, report) {
			return
		}
		segment = w.sign(n, w.nations[n].Answer(report, w.contact()))
	}
}

// The satellite's clock is ahead by no more than a report takes, so the owners' times fit it, and the order starts 10 s early.
func TestARunIsReportedUnsureIfSlowMessagesMayHideAWrongClock(t *testing.T) {
	w := newWorld(t)
	w.skewS = 10
	w.reboot(w.disk)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
	for n := range nations {
		w.passSlowly(n, 10)
	}
	logged := w.logged(0)
	if w.wait(order.Start - 11); logged[onboard.Executed] > 0 {
		t.Fatal("it started earlier than a message takes")
	}
	w.wait(order.Start + 600)
	w.passSlowly(0, 10)
	w.expectTiming(msg.Reason_TIME_UNSURE, -20, 0)
}

func TestAClockThatWasPutForwardAndCatchesUpStartsNothingEarly(t *testing.T) {
	w := newWorld(t)
	w.skewS = -10
	order := w.loadOne()
	for w.skewS < 0 {
		w.skewS++
		w.record(w.satellite.Advance(w.moment(w.now + w.skewS)))
	}
	w.expectPunctual(order)
}

func TestAnOrderStartsInItsWindowThoughTheSatellitesClockIsALittleBehind(t *testing.T) {
	w := newWorld(t)
	w.skewS = -10
	w.reboot(w.disk)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
	w.passes(0, 1, 2)
	w.expectPunctual(order)
}

// Two owners were behind as the satellite started. They are right again, and say so just after a window has opened.
func TestAClockThatWasWronglyHeldBackGoesOnAndLosesNoOrder(t *testing.T) {
	w := newWorld(t)
	w.nations[1].leadS, w.nations[2].leadS = -10, -10
	w.wait(w.now + 60)
	w.reboot(w.disk)
	first := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
	w.passes(0, 1, 2)
	w.nations[1].leadS, w.nations[2].leadS = 0, 0
	w.wait(first.Start + 1)
	w.passes(1, 2)
	w.wait(first.Start + 60)
	second := w.order(0, &ledger.Request{NotBefore: w.start + 2*hourS, DurationS: 4})
	if w.passes(0); w.orders(0)[0].State != msg.State_EXECUTED {
		t.Errorf("the first order is %v", w.orders(0)[0])
	}
	w.expectPunctual(second)
}

// The clock is ahead, and nation 2's slow contact hides that. So it is held back on the word of nations 0 and 1,
// and nation 1 takes its word back while the first of two adjacent orders runs.
func TestOneOwnerCannotLetAClockGoOnIntoARunningOrder(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.skewS = 4
	w.reboot(w.disk)
	first := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 10})
	second := w.order(0, &ledger.Request{NotBefore: first.Window().End, DurationS: 1})
	if second.Start != first.Window().End {
		t.Fatalf("the windows are %v and %v", first.Window(), second.Window())
	}
	w.passSlowly(2, 10)
	w.passes(0, 1)
	w.wait(first.Start + 1)
	lie := w.nations[1].Draft(0, w.contact())
	lie.Segment.Written += 60
	w.uplink(1, w.sign(1, lie))
	if w.wait(second.Start + 60); logged[onboard.Executed] != 2 {
		t.Errorf("the satellite logged %v", logged)
	}
}

func TestALeapSecondLetsNoClockGoOnPastAWindow(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.skewS = 10
	w.reboot(w.disk)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
	w.passes(0, 1, 2)
	w.skewS--
	if w.wait(order.Start + 60); logged[onboard.Executed] != 1 {
		t.Errorf("the satellite logged %v", logged)
	}
}

// The machine's clock is stepped a second at a time, with contacts in between.
func TestSmallStepsAddUpToNoSettingOfTheClock(t *testing.T) {
	w := newWorld(t)
	w.skewS = 13
	w.reboot(w.disk)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
	w.passes(0, 1, 2)
	for range 3 {
		w.skewS--
		w.passes(0, 1, 2)
	}
	w.expectPunctual(order)
}

// The owners' seconds turn between a report and their replies, and the satellite's don't.
func TestRoundingToWholeSecondsLetsNoClockGoOn(t *testing.T) {
	w := newWorld(t)
	w.skewS = 13
	w.reboot(w.disk)
	order := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
	w.passes(0, 1, 2)
	for n := range nations {
		reply := w.nations[n].Draft(0, w.contact())
		reply.Segment.Written++
		w.uplink(n, w.sign(n, reply))
	}
	w.expectPunctual(order)
}

// The satellite sleeps through the steps, and learns of their sum as it wakes for the window.
func TestSmallStepsWithNoContactBetweenThemCostNoWindow(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.skewS = 13
	w.reboot(w.disk)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4})
	w.passes(0, 1, 2)
	w.skewS -= 3
	wakeAt, _ := w.satellite.Next()
	moment := w.moment(wakeAt)
	moment.Slipped = true
	if w.record(w.satellite.Advance(moment)); logged[onboard.Executed] != 1 {
		t.Errorf("the satellite logged %v", logged)
	}
}
