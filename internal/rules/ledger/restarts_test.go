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

// Windows come every few seconds, so that some lie at the very edge of each restart's doubt.
func TestEndingsStayTrueAroundRestarts(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		started, finished := map[uint64]int{}, map[uint64]bool{}
		w.onEntry = func(e onboard.Entry) {
			if e.Event == onboard.Executed {
				started[e.Command.Order]++
			} else if e.Event == onboard.Finished && e.Reason == "" {
				finished[e.Command.Order] = true
			}
		}
		check := func() {
			for _, o := range w.orders(0) {
				runs, executed := started[o.Serial], o.State == msg.State_EXECUTED
				denied := o.State.Ended() && !executed && !o.Reason.MayHaveRun()
				if runs > 1 || runs == 1 && denied || executed && !finished[o.Serial] || runs == 0 && o.Reason == msg.Reason_CUT_SHORT {
					t.Fatalf("this started %d times (finished: %v): %v", runs, finished[o.Serial], o)
				}
			}
		}
		first := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 4}).Start
		for i := range int64(20) {
			w.order(0, &ledger.Request{NotBefore: first + 7*(i+1), DurationS: 4})
		}
		w.pass(0)
		w.wait(first - 60)

		seconds := rapid.SampledFrom([]int64{0, 3, 10, 19, 26, 40, 90, 600})
		disks, delayed := []onboard.Disk{{}}, []func(){func() {}}
		for range rapid.IntRange(10, 50).Draw(t, "steps") {
			switch rapid.Uint16().Draw(t, "step") % 14 {
			case 0, 1, 2, 3:
				w.wait(w.now + rapid.Int64Range(1, 25).Draw(t, "wait"))
			case 4, 5, 6:
				w.pass(0)
				w.pass(1) // for a majority
			case 7, 8:
				disks = append(disks, maps.Clone(w.disk))
				w.skewS = seconds.Draw(t, "ahead") - seconds.Draw(t, "behind")
				w.reboot(rapid.SampledFrom(disks).Draw(t, "disk"))
			case 9:
				w.skewS = seconds.Draw(t, "set ahead") - seconds.Draw(t, "set behind")
			case 10:
				w.lagS = seconds.Draw(t, "the ledger's lag")
			case 11:
				segment := w.sign(0, w.nations[0].Draft(0, w.contact()))
				report := w.uplink(0, segment)
				delayed = append(delayed, func() { w.uplink(0, segment) }, func() { w.downlink(0, report) })
			case 12:
				rapid.SampledFrom(delayed).Draw(t, "replay")()
			case 13:
				if n := w.nations[0]; n.leadS == 0 {
					n.leadS = seconds.Draw(t, "leap")
				} else {
					n.leadS = 0
					w.must(w.do(0, &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: w.now, Era: n.Era(), Why: "a leap"}}}).Err)
				}
			}
			check()
		}
		for range 3 {
			w.wait(w.now + hourS)
			w.pass(0)
			w.pass(1)
		}
		check()
	})
}
