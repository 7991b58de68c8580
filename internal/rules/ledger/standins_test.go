package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// closedByStandIn returns a world whose pilot is revoked. Nation 1 has closed the satellite from the second hour to another, or for good.
func closedByStandIn(t *testing.T, toHour int64) *world {
	w := acquainted(t)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	closing := &flight.Close{Kind: msg.Closures_BLACKOUTS, Start: w.start + hourS}
	if toHour != 0 {
		closing.End = w.start + toHour*hourS
	}
	w.must(w.close(1, closing))
	w.pass(1)
	w.spreadNews()
	return w
}

func (w *world) reinstatePilot() {
	w.carry(w.motion(msg.Motion_GRANT, 0))
	w.spreadNews()
	w.fetchKey()
}

// heededAboard returns the seconds that the satellite reports closed, to a segment that shows no knowledge of them.
func (w *world) heededAboard() escrow.Runs {
	draft := w.nations[2].Draft(0, w.contact())
	draft.Segment.BlackoutsSeen = 0
	var all []*msg.Closure
	for _, list := range w.uplink(2, w.sign(2, draft)).GetBlackouts() {
		all = append(all, list.Closures...)
	}
	return pilot.Seconds(all)
}

// Two days after the pilot's return, the stand-in closes the satellite for good, in its log and on board.
func TestAFormerStandInAddsNoBlackout(t *testing.T) {
	w := closedByStandIn(t, 3)
	w.reinstatePilot()
	w.wait(w.start + 2*dayS)
	w.spreadNews()
	w.passes(0, 1, 2)
	lie := &msg.Closures{Version: 1 << 62, Lasting: true, Closures: []*msg.Closure{{Start: 1, End: pilot.Forever}}}
	w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Closures{Closures: lie}}))
	w.must(w.hear(2, 1, false))
	draft := w.nations[1].Draft(0, w.contact())
	draft.Segment.Blackouts = lie
	w.uplink(1, w.sign(1, draft))
	w.passes(0, 2)
	ahead := escrow.Run{Start: w.now, End: pilot.Forever}
	if aboard, listed := w.heededAboard().Within(ahead), w.nations[2].Closures(msg.Closures_BLACKOUTS); len(aboard)+len(listed) > 0 {
		t.Errorf("a former stand-in has closed it: the satellite heeds %v, and a partner lists %v", aboard, listed)
	}
}

// The pilot hears of its reinstatement first, so it doesn't take the stand-in's elements.
func TestForcedElementsFromBeforeARevocationReplaceNoStandIns(t *testing.T) {
	w := acquainted(t)
	w.loadOrbit(0, 60, true)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.loadOrbit(1, 600, false)
	w.must(w.hear(2, 1, false))
	w.voteFor(0, w.motion(msg.Motion_GRANT, 0))
	w.voteFor(2, w.motion(msg.Motion_GRANT, 0))
	w.must(w.hear(0, 2, false))
	w.fetchKey()
	w.wait(w.start + 2*dayS)
	w.spreadNews()
	w.wantOrbit("after the pilot's daily repeat", 2, 600)
	w.loadOrbit(0, 120, true)
	w.spreadNews()
	w.wantOrbit("after the pilot has forced others", 2, 120)
}

// The pilot is cut off, and goes on repeating its elements. Its partners read those repeats once they have reinstated it.
func TestACutOffPilotsRepeatsReplaceNoStandInsElements(t *testing.T) {
	w := acquainted(t)
	w.loadOrbit(0, 60, true)
	w.spreadNews()
	among12 := func(kind msg.Motion_Kind) {
		w.voteFor(1, w.motion(kind, 0))
		w.voteFor(2, w.motion(kind, 0))
		w.must(w.hear(1, 2, false))
		w.must(w.hear(2, 1, false))
	}
	among12(msg.Motion_REVOKE)
	w.loadOrbit(1, 600, false)
	w.wait(w.start + 2*dayS)
	among12(msg.Motion_GRANT)
	w.restore(2, w.nations[2].store)
	w.must(w.hear(0, 2, false))
	w.fetchKey()
	w.spreadNews()
	w.wantOrbit("after the pilot's backlog", 1, 600)
	w.wantOrbit("after the pilot's backlog", 2, 600)
	w.loadOrbit(0, 60, true)
	w.spreadNews()
	w.wantOrbit("after the pilot has forced the same again", 2, 60)
}

// Nation 2 is away for longer than the log keeps the forced elements' first notice.
func TestAReinstatedPilotRepeatsWhatItHasForcedSince(t *testing.T) {
	w := closedByStandIn(t, 2)
	w.loadOrbit(1, 600, false)
	w.reinstatePilot()
	w.spreadNews()
	w.loadOrbit(0, 30, true)
	w.loadOrbit(0, 60, false)
	for range 9 * 4 {
		w.wait(w.now + 6*hourS)
	}
	w.must(w.hear(2, 0, false))
	w.wantOrbit("after its return", 2, 60)
}

func TestAListThatJoinsTwoBranchesWouldOutlastAReinstatement(t *testing.T) {
	w := acquainted(t)
	closeAt := func(hour int64) func() {
		return func() {
			w.must(w.close(0, &flight.Close{Start: w.start + hour*hourS, End: w.start + hour*hourS + 600}))
		}
	}
	w.takePieces(0, w.inBranches(closeAt(5), closeAt(7)))
	if list := w.nations[0].Draft(0, w.contact()).Segment.Blackouts; len(list.Closures) != 2 || !list.Lasting {
		t.Errorf("the joined list is %v", list)
	}
}

// Nation 2 is away while the pilot corrects itself, and reads the rulings before it reads the pilot's log.
func TestAPartnerThatWasAwayTakesACorrectionFromBeforeARevocation(t *testing.T) {
	w := acquainted(t)
	w.loadOrbit(0, 600, false)
	w.spreadNews()
	w.loadOrbit(0, 60, true)
	for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
		w.voteFor(0, w.motion(kind, 0))
		w.voteFor(1, w.motion(kind, 0))
		w.must(errors.Join(w.hear(0, 1, false), w.hear(1, 0, false)))
		w.fetchKey()
	}
	w.must(w.hear(2, 1, false))
	w.spreadNews()
	w.wantOrbit("after its return", 2, 60)
}

func TestAPilotsNewKeyRevivesNoBlackoutThatItsSatelliteHasReportedLifted(t *testing.T) {
	w := closedAboard(t)
	w.must(w.hear(2, 0, false))
	w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.passes(0, 2)
	w.voteFor(0, w.motion(msg.Motion_GRANT, 0))
	w.voteFor(1, w.motion(msg.Motion_GRANT, 0))
	w.must(errors.Join(w.hear(1, 0, false), w.hear(2, 1, false)))
	if listed := w.nations[2].Closures(msg.Closures_BLACKOUTS); listed != nil {
		t.Errorf("it lists %v again", listed)
	}
}
