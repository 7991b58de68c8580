package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// nearMiss has nations 1 and 2 vote to revoke nation 0. It returns the certificate that nation 3 could make at any time.
func (w *world) nearMiss() []*msg.Signed {
	motion := w.motion(msg.Motion_REVOKE, 0)
	lapsed := w.castBallot(1, motion)
	w.voteFor(2, motion)
	w.meet(1, 2)
	return []*msg.Signed{w.voteOf(1, 1, motion), w.voteOf(1, 2, motion), w.accord.Sign(w.keys.Nations[3], &msg.Vote{Motion: motion, Voter: 3, LastHour: lapsed.LastHour})}
}

// Nation 3 dates its own vote back to the day of the lapsed ones, and signs no renewal. Nation 0 never saw the votes stand.
func TestALapsedVoteRevokesNobodyWithABackdatedOne(t *testing.T) {
	for name, early := range map[string]bool{"the satellite gets the renewal first": false, "it gets the revocation first": true} {
		t.Run(name, func(t *testing.T) {
			w := newLargerWorld(t, 4)
			backdated := w.nearMiss()
			w.wait(w.start + 200*dayS)
			w.meet(0, 1, 2)
			if !early {
				w.passes(1)
			}
			w.must(certify(w, 3, backdated...))
			w.passes(3)
			w.meet(0, 1, 2, 3)
			for n := range w.nations {
				w.expectMandate(n, 0, 1, true)
			}
			w.expectToRun(0, 1, 2, 0)

			if w.tryVote(1, w.motion(msg.Motion_REVOKE, 0), nil) == nil {
				t.Error("nation 1 voted for a motion that is void")
			}
			w.revokeAmong(0, 1, 2, 3)
			w.expectMandate(1, 0, 1, false)
		})
	}
}

func TestLapsedVotesAreVoidedOnlyAfterAWeek(t *testing.T) {
	for days, live := range map[int64]bool{37: false, 38: true} {
		w := newLargerWorld(t, 4)
		late := w.nearMiss()
		w.wait(w.start + days*dayS)
		w.meet(0, 1, 2)
		w.must(certify(w, 1, late...))
		w.wait(w.start + 60*dayS)
		w.meet(0, 1, 2)
		w.expectMandate(2, 0, 1, live)
	}
}

// Nation 2's first vote lapsed alone. The liar shows it with one of its own, while the motion is being voted for again.
func TestNoRenewalVoidsVotesThatStand(t *testing.T) {
	w := newLargerWorld(t, 4)
	motion := w.motion(msg.Motion_REVOKE, 3)
	lapsed := w.castBallot(2, motion)
	shown := []*msg.Signed{w.voteOf(2, 2, motion), w.accord.Sign(w.keys.Nations[3], &msg.Vote{Motion: motion, Voter: 3, LastHour: lapsed.LastHour})}
	w.wait(w.start + 100*dayS)
	w.voteFor(1, motion)
	w.voteFor(2, motion)
	for _, votes := range [][]*msg.Signed{shown, shown[1:], {shown[1], shown[1]}, nil} {
		w.forge(3, msg.Encode(&msg.Notice{About: &msg.Notice_NearMiss{NearMiss: &msg.Certificate{Votes: votes}}}))
	}
	w.meet(0, 1, 2, 3)
	if slices.ContainsFunc(w.nations, func(n *nation) bool { return n.Sequence().Place() > 1 }) {
		t.Error("there was a ruling")
	}
}

// A renewal may be on its way, and would void the new votes with the old.
func TestANearMissThatHasLapsedIsPutAgainAsAnotherMotion(t *testing.T) {
	w := newLargerWorld(t, 4)
	w.nearMiss()
	w.wait(w.start + 31*dayS)
	w.meet(1, 2, 3)
	if w.tryVote(3, w.motion(msg.Motion_REVOKE, 0), nil) == nil {
		t.Error("nation 3 voted for it")
	}
	w.revokeAmong(0, 1, 2, 3)
	w.wait(w.start + 38*dayS)
	w.meet(1, 2, 3)
	if w.expectMandate(1, 0, 1, false); w.nations[1].Sequence().Place() != 2 {
		t.Error("there was no renewal")
	}
}
