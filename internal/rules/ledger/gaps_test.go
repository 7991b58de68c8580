package ledger_test

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// outage keeps all of nation 0's machines down. Their clocks then show that so much time has passed.
func (w *world) outage(lastsS, seemsS int64) {
	w.standStill(0, w.now+lastsS)
	w.leap(0, seemsS)
}

// wipe restarts the satellite with an empty disk and nation 0's time, and lets a majority reach it.
func (w *world) wipe() {
	w.skewS = w.nations[0].leadS
	w.reboot(onboard.Disk{})
	w.passes(0, 1)
}

// The order is granted only after the gap. The satellite runs it at the true time, which the nation has yet to reach.
func TestALeadKeepsAnOrderFromRunningTwiceAndCostsNoLaterOne(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.outage(1800, 900)
	soon := w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1})
	w.order(0, &ledger.Request{NotBefore: soon.Start + 300, DurationS: 1})
	w.pass(0)
	w.wait(soon.Start + 1)
	w.wipe()
	w.wait(w.now + 2*hourS)
	w.pass(0)
	if o := w.orders(0); logged[onboard.Executed] != 2 || o[0].Reason != msg.Reason_NO_RECORD || o[1].State != msg.State_EXECUTED {
		t.Errorf("the satellite logged %v, and the orders are %v", logged, o)
	}
}

// The clocks come back right. The segment that tells the satellite of the gap was booked long before it goes up.
func TestAGapCostsNothingOnceTheSatelliteHasBeenHeard(t *testing.T) {
	w := newWorld(t)
	o := w.order(0, &ledger.Request{NotBefore: w.now + 3*hourS, DurationS: 1})
	w.pass(0)
	w.outage(1800, 1800)
	booked := w.sign(0, w.nations[0].Draft(0, w.contact()))
	w.wait(w.now + 1200)
	report := w.uplink(0, booked)
	if !w.downlink(0, report) {
		t.Fatal("the satellite wants no reply")
	}
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Answer(report, w.contact()))))
	w.wait(o.Start - 60)
	w.wipe()
	w.wait(w.now + hourS)
	if w.pass(0); w.orders(0)[0].State != msg.State_EXECUTED {
		t.Errorf("the order is %v", w.orders(0)[0])
	}
}

// Every clock and disk comes back right, but the satellite restarts before it has heard of the outage.
// If not even stations have measured that, the order might have run, and is given up.
func TestAnOrderForLaterOutlivesARestartOfBothItsNationAndItsSatellite(t *testing.T) {
	for _, measured := range []bool{true, false} {
		w := newWorld(t)
		logged := w.logged(0)
		o := w.order(0, &ledger.Request{NotBefore: w.now + 3*hourS, DurationS: 1})
		w.pass(0)
		w.wait(w.now + 1800)
		back, want, runs := &ledger.Batch{Now: w.now, CountedFrom: w.now}, msg.Reason_NO_RECORD, 0
		if measured {
			back.BridgedS, want, runs = w.now, msg.Reason_NO_REASON, 1
		}
		w.commit(0, back)
		w.reboot(w.disk)
		w.passes(0, 1, 2)
		w.wait(o.Start + hourS)
		w.pass(0)
		if o = w.orders(0)[0]; !o.State.Ended() || o.Reason != want || logged[onboard.Executed] != runs {
			t.Errorf("measured %v: the order is %s (%s), and the satellite logged %v", measured, o.State.Word(), o.Reason.Word(), logged)
		}
	}
}

// The satellite restarts behind just after the order has run, and is heard. Only then does the nation lose time.
func TestAGapDoesNotDateABootEarlier(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	o := w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1})
	w.pass(0)
	w.wait(o.Start + 1)
	w.skewS = -hourS
	w.reboot(onboard.Disk{})
	w.passes(0, 1)
	w.outage(1800, 1)
	w.passes(0, 0)
	w.wait(w.now + 2*hourS)
	if w.pass(0); logged[onboard.Executed] != 1 || w.orders(0)[0].Reason != msg.Reason_NO_RECORD {
		t.Errorf("the satellite logged %v, and the order is %v", logged, w.orders(0)[0])
	}
}

// The first boot has its clock right, but goes by what the nation has vouched for.
func TestNothingRunsTwiceForANationThatWasFoundedBehind(t *testing.T) {
	for _, behindS := range []int64{900, 0} {
		w := newWorld(t)
		logged := w.logged(0)
		w.wait(w.now + hourS + behindS)
		w.restore(0, store.NewMemory())
		w.nations[0].leadS, w.nations[0].alone = -behindS, behindS != 0
		w.commit(0, &ledger.Batch{Now: w.now - behindS, CountedFrom: w.now - behindS - 1, Alone: true})
		w.commit(0, &ledger.Batch{Now: w.now - behindS, CountedFrom: w.now - behindS, Alone: true}) // from a sibling
		w.reboot(onboard.Disk{})
		w.passes(0, 1, 2)
		o := w.order(0, &ledger.Request{NotBefore: w.now + 1800, DurationS: 1})
		w.tick(0)
		w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
		w.wait(o.Start - 600 + behindS) // ten minutes before the window, by the nation's time
		w.wipe()
		w.wait(w.now + 2*hourS)
		if w.pass(0); logged[onboard.Executed] != 1 || w.orders(0)[0].State != msg.State_EXECUTED {
			t.Errorf("%d s behind, the satellite logged %v, and the order is %v", behindS, logged, w.orders(0)[0])
		}
	}
}

// The nation has had no order yet, and its second outage seems to end soon after its first.
func TestAnIdleNationsSecondGapIsNotTakenForItsFounding(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.outage(1800, 1800)
	w.passes(0, 0)
	w.outage(1000, 100)
	o := w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1})
	w.pass(0)
	w.wait(o.Start + 1)
	w.wipe()
	w.wait(w.now + 2*hourS)
	if w.pass(0); logged[onboard.Executed] != 1 {
		t.Errorf("the satellite logged %v, and the order is %v", logged, w.orders(0)[0])
	}
}

// Outages seem longer or shorter than they are, and the satellite's clock may share the error.
func TestNothingRunsTwiceWhateverOutagesSeemToLast(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		started := map[uint64]int{}
		w.onEntry = func(e onboard.Entry) {
			if e.Event == onboard.Executed {
				started[e.Command.Order]++
			}
		}
		add := func() {
			w.order(0, &ledger.Request{NotBefore: max(w.nations[0].LaneEnd(0)+150, w.start+1800), DurationS: 1})
		}
		for range 20 {
			add()
		}
		w.pass(0)
		w.wait(w.start + 1500)

		seconds := rapid.SampledFrom([]int64{1, 20, 100, 400, 900})
		disks, delayed := []onboard.Disk{{}}, []func(){func() {}}
		skew := func() { w.skewS = w.nations[0].leadS * rapid.Int64Range(0, 1).Draw(t, "shares the error") }
		for range rapid.IntRange(15, 50).Draw(t, "steps") {
			switch rapid.Uint16().Draw(t, "step") % 13 {
			case 0, 1:
				w.wait(w.now + seconds.Draw(t, "wait"))
			case 2, 3, 4:
				w.passes(0, 1)
			case 5, 6:
				disks = append(disks, maps.Clone(w.disk))
				skew()
				w.reboot(rapid.SampledFrom(disks).Draw(t, "disk"))
			case 7:
				skew()
			case 8, 9:
				w.outage(seconds.Draw(t, "lasts"), seconds.Draw(t, "seems"))
			case 10:
				segment := w.sign(0, w.nations[0].Draft(0, w.contact()))
				report := w.uplink(0, segment)
				delayed = append(delayed, func() { w.uplink(0, segment) }, func() { w.downlink(0, report) })
			case 11:
				rapid.SampledFrom(delayed).Draw(t, "replay")()
			case 12:
				add()
			}
		}
		for range 3 {
			w.wait(w.now + 2*hourS)
			w.passes(0, 1)
		}
		for _, o := range w.orders(0) {
			denied := o.State.Ended() && o.State != msg.State_EXECUTED && !o.Reason.MayHaveRun()
			if runs := started[o.Serial]; runs > 1 || runs == 1 && denied {
				t.Fatalf("this started %d times: %v", runs, o)
			}
		}
		w.compareTwins()
	})
}
