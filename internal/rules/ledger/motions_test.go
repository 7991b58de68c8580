package ledger_test

import (
	"fmt"
	"math"
	"testing"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// ballot publishes a nation's inventory, and returns the vote that goes with it.
func (w *world) ballot(n int, motion *msg.Motion) *msg.Vote {
	heard, _ := control.Heard(w.charter, w.nations[n].mirror, int(motion.Nation), w.nations[n].Now())
	vote, inventory, err := w.nations[n].Ballot(motion, heard)
	w.must(err)
	for _, part := range inventory {
		w.must(w.do(n, part).Err)
	}
	return vote
}

func (w *world) voteFor(n int, motion *msg.Motion) {
	w.must(w.vote(n, w.ballot(n, motion)))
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

// A replica that kept opposing would grade loans differently from one that has restarted.
func TestAVoteThatLapsesWithItsElectorateOpposesNobody(t *testing.T) {
	w := newWorld(t)
	w.voteFor(0, w.motion(msg.Motion_REVOKE, 0, 1))
	if !w.nations[0].Opposes(1, 0) {
		t.Fatal("it doesn't oppose the nation that it voted to revoke")
	}
	w.rule(w.admission(0), 0)
	if running, restarted := w.nations[0].Opposes(1, 0), w.load(0, w.nations[0].store).Opposes(1, 0); running || restarted {
		t.Errorf("it still opposes: %v, and after a restart: %v", running, restarted)
	}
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
