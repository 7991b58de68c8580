package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// Nation 0's vote lapses on day 30, and it votes again before nation 1's lapses too.
func TestAVoteThatIsCastAgainDoesNotSplitALaterMajority(t *testing.T) {
	w := newLargerWorld(t, 4)
	for _, vote := range []struct {
		day    int64
		nation int
	}{{0, 0}, {2, 1}, {31, 0}, {33, 0}, {33, 1}, {33, 2}} {
		w.wait(w.start + vote.day*dayS)
		w.meet(0, 1, 2)
		w.must(w.tryVote(vote.nation, w.nations[vote.nation].Governance().Propose(w.motion(msg.Motion_REVOKE, 3), false, false), nil))
		w.meet(0, 1, 2)
	}
	w.expectMandate(0, 3, 1, false)
}
