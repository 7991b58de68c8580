package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// closedByStandIn returns a world whose pilot is revoked. Nation 1 has closed the satellite from the second hour to another, or for good.
func closedByStandIn(t *testing.T, toHour int64) *world {
	w := acquainted(t)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	closing := &ledger.Close{Kind: msg.Closures_BLACKOUTS, Start: w.start + hourS}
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

// handOver gives a reinstated pilot the time to say which blackouts stand.
func (w *world) handOver() {
	w.tick(0)
	w.wait(w.now + 60)
	w.spreadNews()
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

// closeFalsely has nation 1 close the satellite for good, in its log and on board.
func (w *world) closeFalsely() {
	lie := &msg.Closures{Version: 1 << 62, Lasting: true, Closures: []*msg.Closure{{Start: 1, End: pilot.Forever}}}
	w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Closures{Closures: lie}}))
	w.must(w.hear(2, 1, false))
	draft := w.nations[1].Draft(0, w.contact())
	draft.Segment.Blackouts = lie
	w.uplink(1, w.sign(1, draft))
}

// expectClosed checks what the satellite and nation 2 hold closed, once both have heard the pilot.
func (w *world) expectClosed(want ...escrow.Run) {
	w.must(w.hear(2, 0, false))
	w.passes(0, 2)
	aboard, l := w.heededAboard(), w.nations[2]
	if listed := l.Closures(msg.Closures_BLACKOUTS); !slices.Equal(aboard, want) || !slices.Equal(l.Closed(0), want) || len(listed) != len(want) {
		w.t.Fatalf("want %v closed. The satellite has %v, and the partner has %v and lists %v", want, aboard, l.Closed(0), listed)
	}
}

func TestAFormerStandInAddsNoBlackout(t *testing.T) {
	w := closedByStandIn(t, 3)
	w.reinstatePilot()
	w.handOver()
	w.closeFalsely()
	w.expectClosed(escrow.Run{Start: w.start + hourS, End: w.start + 3*hourS})
	w.wait(w.start + 3*hourS)
	w.expectExecution(2, w.tryHour(2, 5, false))
}

func TestAFormerStandInBringsBackNoBlackoutThatItHasLifted(t *testing.T) {
	w := closedByStandIn(t, 0)
	w.reinstatePilot()
	w.handOver()
	w.must(w.reopen(1, &ledger.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.spreadNews()
	w.passes(1, 0)
	w.handOver()
	w.closeFalsely()
	w.expectClosed()
}

// The stand-in closes the satellite hours after a reinstatement of which it has not heard.
func TestAPilotAwaitsACutOffStandInAndThenGoesByTheSatellite(t *testing.T) {
	w := acquainted(t)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.voteFor(0, w.motion(msg.Motion_GRANT, 0))
	w.voteFor(2, w.motion(msg.Motion_GRANT, 0))
	w.must(w.hear(0, 2, false))
	w.fetchKey()
	w.fallBehind(0, 1)
	w.wait(w.start + 6*hourS)
	burn := escrow.Run{Start: w.start + 30*hourS, End: w.start + 31*hourS}
	w.must(w.close(1, &ledger.Close{Kind: msg.Closures_BLACKOUTS, Start: burn.Start, End: burn.End}))
	w.passes(1, 0)
	w.wait(w.start + 25*hourS)
	w.closeFalsely()
	w.expectClosed(burn)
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
