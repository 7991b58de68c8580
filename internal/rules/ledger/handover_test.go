package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// handedOver returns a world whose reinstated pilot has told everyone that its stand-in closed it from the second hour to the ninth.
func handedOver(t *testing.T) *world {
	w := closedByStandIn(t, 9)
	w.reinstatePilot()
	w.wait(w.now + 1)
	w.wait(w.now + 60)
	w.spreadNews()
	w.passes(0, 2)
	return w
}

// lieAsStandIn has nation 1 publish some version of its list, and take that up if it says so.
func (w *world) lieAsStandIn(version uint64, aboard bool, closures ...*msg.Closure) {
	lie := &msg.Closures{Version: 1<<62 + version, Lasting: true, Closures: closures}
	w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Closures{Closures: lie}}))
	w.must(w.hear(0, 1, false))
	w.must(w.hear(2, 1, false))
	if draft := w.nations[1].Draft(0, w.contact()); aboard {
		draft.Segment.Blackouts = lie
		w.uplink(1, w.sign(1, draft))
	}
}

var forever = &msg.Closure{Start: 1, End: pilot.Forever}

func TestAFormerStandInStretchesNoBlackoutAndBringsNoneBack(t *testing.T) {
	w := handedOver(t)
	expectClosed := func(when string, seconds int64) {
		w.passes(0, 2)
		w.spreadNews()
		if aboard, barred := w.heededAboard().Len(), w.nations[2].Closed(0).Len(); aboard != seconds || barred != seconds {
			t.Errorf("%s, the satellite heeds %d s and a partner %d s, want %d", when, aboard, barred, seconds)
		}
	}
	w.lieAsStandIn(1, true, forever)
	expectClosed("after it has stretched its own", 8*hourS)
	w.lieAsStandIn(2, true)
	w.pass(0)
	expectClosed("after its lift", 0)
	w.lieAsStandIn(3, true, forever)
	expectClosed("after it has closed it again", 0)
}

// Partners would wait for ever for the satellite to confirm that lift.
func TestAFormerStandInBarsNothingByLiftingWhatItNeverTookUp(t *testing.T) {
	w := handedOver(t)
	w.lieAsStandIn(1, false, forever)
	w.lieAsStandIn(2, false)
	w.wait(w.start + 9*hourS)
	w.expectExecution(2, w.tryHour(2, 10, false))
}

// The pilot has the blackout only from the satellite.
func TestACutOffStandInsBlackoutIsHandedOver(t *testing.T) {
	w := acquainted(t)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.fallBehind(0, 1)
	w.voteFor(0, w.motion(msg.Motion_GRANT, 0))
	w.voteFor(2, w.motion(msg.Motion_GRANT, 0))
	w.must(w.hear(0, 2, false))
	w.must(w.hear(2, 0, false))
	w.fetchKey()
	w.wait(w.now + hourS)
	w.wait(w.now + hourS)
	w.pass(0)
	closed := escrow.Run{Start: w.start + 2*dayS, End: w.start + 3*dayS}
	w.must(w.close(1, &flight.Close{Start: closed.Start, End: closed.End}))
	w.pass(1)
	w.wait(w.now + dayS)
	w.passes(0, 0, 0)
	w.lieAsStandIn(1, true, forever)
	if heeded := w.heededAboard(); len(heeded) != 1 || heeded[0] != closed {
		t.Errorf("the satellite heeds %v, want %v", heeded, closed)
	}
}

func TestAHandoverBoundsNothingAfterThePilotsNextRevocation(t *testing.T) {
	w := handedOver(t)
	again := w.motion(msg.Motion_REVOKE, 0)
	again.Mandate++
	w.carry(again)
	w.must(w.close(1, &flight.Close{Start: w.start + 10*hourS, End: w.start + 11*hourS}))
	w.pass(1)
	grant := w.motion(msg.Motion_GRANT, 0)
	grant.Mandate++
	w.carry(grant)
	w.spreadNews()
	for range 2 { // before the next handover, and after it
		w.passes(0, 2)
		if aboard, barred := w.heededAboard().Len(), w.nations[2].Closed(0).Len(); aboard != 9*hourS || barred != 9*hourS {
			t.Errorf("the satellite heeds %d s, and a partner %d s", aboard, barred)
		}
		w.wait(w.now + 60)
		w.spreadNews()
	}
}
