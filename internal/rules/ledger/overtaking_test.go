package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/governance"
	"accord.example/boreal/internal/world/msg"
)

func TestAFloodOfVotesCrowdsOutNobodyElses(t *testing.T) {
	w := newWorld(t)
	for i := range 2 * governance.MostOpenVotes {
		motion := w.motion(msg.Motion_REVOKE, 1)
		motion.Reason = fmt.Sprint(i)
		vote, err := w.nations[2].Governance().Ballot(motion)
		w.must(err)
		w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Vote{Vote: w.accord.Sign(w.keys.Nations[2], vote)}}))
	}
	w.must(w.hear(1, 2, false))
	revoke := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(0, revoke)
	w.voteFor(1, revoke)

	votes := w.nations[1].OpenVotes()
	for _, vote := range w.nations[0].Governance().NewVotes(votes) {
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_PartnerVote{PartnerVote: vote}}).Err)
	}
	if _, live := w.nations[0].Mandates().Current(2, 0); live {
		t.Error("the motion has not carried")
	}
	if again := w.nations[0].Governance().NewVotes(votes); len(again) > 0 {
		t.Errorf("%d votes would be committed again", len(again))
	}
	w.must(w.hear(0, 1, false))
	w.compareTwins()
}
