package ledger_test

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// wideS is the notice of a trial at 3,000 times real speed.
const wideS = 3000

func (w *world) setNotice(noticeS int64) {
	w.nations[0].noticeS = noticeS
	w.tick(0)
}

// slowedDown is a world whose satellite has been given a wide leeway, by a notice that has since fallen.
func slowedDown(t failer) *world {
	w := newWorld(t)
	w.setNotice(wideS)
	w.wipe()
	w.wait(w.start + 2*hourS + 2400) // 25 minutes before its contact
	w.passes(0, 1)
	w.setNotice(5)
	return w
}

// runEarly has stations set the clock ahead to a window, and the satellite then lose its disk.
func (w *world) runEarly(o *ledger.Order) {
	w.skewS = o.Start - w.now - 1
	w.wait(w.now + 2)
	w.skewS = 0
	w.reboot(onboard.Disk{})
}

// outcome lets the first order's window go by, and returns that order.
func (w *world) outcome() *ledger.Order {
	w.passes(0, 1)
	w.wait(w.now + 2*hourS)
	w.passes(0)
	w.compareTwins()
	return w.orders(0)[0]
}

func TestAWideLeewayEndsWithTheBootThatHadIt(t *testing.T) {
	for restarts := range 2 {
		w := slowedDown(t)
		w.wipe()
		w.order(0, &ledger.Request{NotBefore: w.now + 1800, DurationS: 1})
		for range restarts {
			w.pass(0)
			w.wipe()
		}
		if o := w.outcome(); o.State != msg.State_EXECUTED {
			t.Errorf("after %d more restarts the order is %s (%s)", restarts, o.State.Word(), o.Reason.Word())
		}
	}
}

func TestAWideLeewayCostsNoOrderThatIsGrantedWellAfterItsBoot(t *testing.T) {
	expectToRunThoughGrantedUnheard(t, wideS/3)
}

// The ledger dates a boot only to within a quarter of its leeway.
func TestAWideLeewayCostsOnlyOrdersThatAreGrantedWithinAQuarterOfItAfterItsBoot(t *testing.T) {
	const quarterS = (wideS + msg.LeastLeewayS) / 4
	for _, afterS := range []int64{60, quarterS} {
		if o, runs := grantedUnheard(t, afterS); o.Reason != msg.Reason_NO_RECORD || runs != 0 {
			t.Errorf("%d s after the boot, the order is %s (%s), and ran %d times", afterS, o.State.Word(), o.Reason.Word(), runs)
		}
	}
	expectToRunThoughGrantedUnheard(t, quarterS+1)
}

func expectToRunThoughGrantedUnheard(t *testing.T, afterS int64) {
	if o, runs := grantedUnheard(t, afterS); o.State != msg.State_EXECUTED || runs != 1 {
		t.Errorf("the order is %s (%s), and ran %d times", o.State.Word(), o.Reason.Word(), runs)
	}
}

// The order is granted so long after a restart, but before the nation has heard of that.
func grantedUnheard(t *testing.T, afterS int64) (o *ledger.Order, runs int) {
	w := slowedDown(t)
	logged := w.logged(0)
	w.reboot(w.disk)
	w.wait(w.now + afterS)
	w.order(0, &ledger.Request{NotBefore: w.now + 1800, DurationS: 1})
	o = w.outcome()
	return o, logged[onboard.Executed]
}

// The order is granted after the notice has fallen, and the wide boot runs it half an hour early.
func TestNothingRunsTwiceAfterTheNoticeFalls(t *testing.T) {
	for name, then := range map[string]func(*world){
		"one restart":     func(*world) {},
		"two restarts":    func(w *world) { w.passes(0, 1); w.wipe() },
		"an unheard boot": func(w *world) { w.passes(0); w.reboot(onboard.Disk{}) },
		"an outage":       func(w *world) { w.passes(0); w.outage(100, 1); w.wipe() },
		"a time set back": func(w *world) { w.passes(0); w.leap(0, 60); w.must(w.setTime(0)); w.wipe() },
	} {
		w := slowedDown(t)
		logged := w.logged(0)
		o := w.order(0, &ledger.Request{NotBefore: w.now + 1800, DurationS: 1})
		w.pass(0)
		if w.runEarly(o); logged[onboard.Executed] != 1 {
			t.Fatalf("the wide boot logged %v", logged)
		}
		then(w)
		if o = w.outcome(); logged[onboard.Executed] != 1 || o.State.Ended() && !o.Reason.MayHaveRun() {
			t.Errorf("after %s the satellite logged %v, and the order is %v", name, logged, o)
		}
	}
}

func TestANarrowedLeewayRisesWithTheNotice(t *testing.T) {
	w := slowedDown(t)
	w.wipe()
	w.setNotice(60)
	if s := w.nations[0].Draft(0, w.contact()).Segment; s.LeewayS != 60 {
		t.Errorf("the leeway is %d s", s.LeewayS)
	}
}

// Entries that the backup lacks may have sent the wide boot any order.
func TestARestoredLedgerNarrowsNoLeeway(t *testing.T) {
	w := slowedDown(t)
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	w.wipe()
	if s := w.nations[0].Draft(0, w.contact()).Segment; s.Boot != w.boots || s.LeewayS != wideS {
		t.Errorf("the segment is %v", s)
	}
}

func TestNothingRunsTwiceHoweverTheNoticeChanges(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		w := slowedDown(t)
		started := map[uint64]int{}
		w.onEntry = func(e onboard.Entry) {
			if e.Event == onboard.Executed {
				started[e.Command.Order]++
			}
		}
		seconds := rapid.SampledFrom([]int64{1, 20, 100, 400})
		disks, delayed := []onboard.Disk{{}}, []func(){func() {}}
		for range rapid.IntRange(15, 50).Draw(t, "steps") {
			switch rapid.Uint16().Draw(t, "step") % 14 {
			case 0:
				w.wait(w.now + seconds.Draw(t, "wait"))
			case 1, 2:
				w.passes(0, 1)
			case 3, 4:
				disks, w.skewS = append(disks, maps.Clone(w.disk)), 0
				w.reboot(rapid.SampledFrom(disks).Draw(t, "disk"))
			case 5, 6: // stations set the clock ahead to the last window
				if o := w.orders(0); len(o) > 0 {
					w.skewS = max(o[len(o)-1].Start-1-w.now, 0)
					w.wait(w.now + 2)
				}
			case 7:
				w.setNotice(rapid.SampledFrom([]int64{5, 60, wideS}).Draw(t, "notice"))
			case 8:
				w.outage(seconds.Draw(t, "lasts"), seconds.Draw(t, "seems"))
			case 9:
				segment := w.sign(0, w.nations[0].Draft(0, w.contact()))
				report := w.uplink(0, segment)
				delayed = append(delayed, func() { w.uplink(0, segment) }, func() { w.downlink(0, report) })
			case 10:
				rapid.SampledFrom(delayed).Draw(t, "replay")()
			case 11, 12:
				w.order(0, &ledger.Request{NotBefore: max(w.nations[0].LaneEnd(0)+30, w.now+600), DurationS: 1})
				w.pass(0)
			case 13:
				w.must(w.setTime(0))
			}
		}
		w.skewS = 0
		for range 3 {
			w.passes(0, 1)
			w.wait(w.now + 2*hourS)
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
