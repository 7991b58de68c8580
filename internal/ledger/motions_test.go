package ledger_test

import (
	"fmt"
	"math"
	"testing"

	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

func (w *world) voteFor(n int, motion *msg.Motion) {
	ballot, err := w.nations[n].Ballot(motion)
	w.must(err)
	w.must(w.vote(n, ballot))
}

// carry has nations 1 and 2 vote for a motion, and everyone hear of it.
func (w *world) carry(motion *msg.Motion) {
	w.voteFor(1, motion)
	w.voteFor(2, motion)
	w.must(w.hear(1, 2, false))
	w.must(w.hear(2, 1, false))
	w.must(w.hear(0, 1, false))
}

func TestVotesThatNeverCarryLapse(t *testing.T) {
	w := newWorld(t)
	for i, lastHour := range []int64{0, w.now/hourS + 72, w.now/hourS + 1000, math.MaxInt64} {
		motion := &msg.Motion{Nation: 0, Mandate: escrow.FirstMandate, Reason: fmt.Sprint("spite ", i)}
		vote := w.accord.Sign(w.keys.Nations[2], &msg.Vote{Motion: motion, Voter: 2, LastHour: lastHour})
		w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Vote{Vote: vote}}))
	}
	w.must(w.hear(0, 2, false))
	w.carry(w.motion(msg.Motion_REVOKE, 1, 0))
	w.voteFor(0, w.motion(msg.Motion_REVOKE, 0, 1))

	w.wait(w.start + 29*dayS)
	if motions := w.nations[0].Motions(); len(motions) != 3 {
		t.Errorf("after 29 days there are %d motions, want one carried and the two with true dates", len(motions))
	}
	w.wait(w.start + 31*dayS)
	for _, l := range []*ledger.Ledger{w.nations[0].Ledger, w.load(0, w.nations[0].store)} {
		if motions := l.Motions(); len(motions) != 1 || motions[0].Ruling == nil {
			t.Errorf("after 31 days there are %d motions, want only the one that carried", len(motions))
		}
	}
	w.compareTwins()
}

// Nation 0's clock is behind, so it still has the first vote when the second comes.
func TestALapsedVoteCanBeCastAgain(t *testing.T) {
	w := newWorld(t)
	motion := w.motion(msg.Motion_REVOKE, 1, 2)
	w.voteFor(1, motion)
	w.must(w.hear(0, 1, false))

	w.now = w.start + 30*dayS + hourS
	w.tick(1)
	w.voteFor(1, motion)
	w.now -= 2 * hourS
	w.must(w.hear(0, 1, false))

	w.wait(w.start + 40*dayS)
	w.voteFor(0, motion)
	if _, live := w.nations[0].Mandates().Current(2, 0); live {
		t.Error("the second vote did not count")
	}
	w.compareTwins()
}
