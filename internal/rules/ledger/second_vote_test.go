package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/world/msg"
)

func TestAVoteThatIsCastAgainCountsFromThen(t *testing.T) {
	w := newWorld(t)
	motion := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(0, motion)
	if w.wait(w.now + 48*hourS); w.nations[0].Governance().Opposes(2, 0) {
		t.Fatal("the first vote still bars the nation")
	}
	if w.voteFor(0, motion); !w.nations[0].Governance().Opposes(2, 0) {
		t.Error("the second vote was taken, and bars nothing")
	}
}
