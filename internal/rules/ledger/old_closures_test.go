package ledger_test

import (
	"bytes"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) keepClosuresAsLedger42(n int) {
	ledger.StripClosures(w.nations[n].store, n)
	w.restore(n, w.nations[n].store)
}

func (w *world) keepNoMemos() {
	for n := range w.nations {
		ledger.StripMemos(w.nations[n].store)
		w.restore(n, w.nations[n].store)
	}
}

func (w *world) keepBlackoutsAsWire12() {
	w.keepNoMemos()
	for name, saved := range w.disk {
		w.disk[name] = bytes.ReplaceAll(saved, []byte(`,"Lasting":true`), nil)
	}
	w.reboot(w.disk)
}

func TestNoReportSpoilsAnOrderForABlackoutThatLedger42HeardLifted(t *testing.T) {
	w := closedAboard(t)
	w.liftBlackouts()
	w.keepClosuresAsLedger42(2)
	o := w.order(2, &ledger.Request{NotBefore: w.start + 20*hourS, NotAfter: w.start + 21*hourS, DurationS: 1, Acknowledge: ledger.Request_IN_TURN})
	w.pass(2)
	w.wait(w.now + 60)
	if o = w.archive(2).Order(o.Serial); o.Start == 0 || o.State.Ended() || o.Spoiled != 0 {
		t.Errorf("it is %v", o)
	}
}

func TestAStandInsBlackoutOfLedger42EndsWithTheReinstatement(t *testing.T) {
	w := acquainted(t)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.must(w.close(1, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
	w.pass(1)
	w.carry(w.motion(msg.Motion_GRANT, 0))
	w.spreadNews()
	w.keepClosuresAsLedger42(1)
	w.keepClosuresAsLedger42(2)
	w.fetchKey()
	w.pass(0)
	w.keepBlackoutsAsWire12()
	w.passes(0, 1, 2, 0, 1, 2)
	w.expectExecution(2, w.tryHour(2, 2, false))
}

func TestLiftingADeadBlackoutOfLedger42ClosesNothing(t *testing.T) {
	w := closedByStandIn(t, 0)
	w.reinstatePilot()
	for n := range w.nations {
		w.keepClosuresAsLedger42(n)
	}
	w.keepBlackoutsAsWire12()
	w.passes(0, 1, 2, 0, 1, 2)
	w.must(w.reopen(1, &flight.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.spreadNews()
	w.passes(1, 2)
	w.expectExecution(2, w.tryHour(2, 2, false))
}

func TestAStandInsBlackoutOutlastsUpgradesAndAReinstatement(t *testing.T) {
	for name, upgraded := range map[string][]int{"its partners": {0, 2}, "the stand-in too": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			w := closedByStandIn(t, 0)
			for _, n := range upgraded {
				w.keepClosuresAsLedger42(n)
			}
			w.keepBlackoutsAsWire12()
			w.wait(w.now + 1)
			w.reinstatePilot()
			w.spreadNews()
			for n, l := range w.nations {
				if listed := l.Closures(msg.Closures_BLACKOUTS); len(listed) != 1 {
					t.Errorf("nation %d lists %v", n, listed)
				}
			}
			if w.passes(0, 1, 2, 0, 1, 2); len(w.heededAboard()) == 0 {
				t.Error("the satellite is open")
			}
		})
	}
}
