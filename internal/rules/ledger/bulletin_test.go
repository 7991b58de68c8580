package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// poll brings a nation a partner's bulletin, and none of its log. It returns how much passed the sieve.
func (w *world) poll(n, from int) int {
	var commands []*ledger.Command
	for _, notice := range w.nations[n].FilterBulletin(w.nations[from].Bulletin()) {
		command := &ledger.Command{Does: &ledger.Command_Certificate{Certificate: notice.GetCertificate()}}
		if notice.GetVote() != nil {
			command.Does = &ledger.Command_PartnerVote{PartnerVote: notice.GetVote()}
		}
		commands = append(commands, command)
	}
	w.apply(n, commands...)
	return len(commands)
}

func (w *world) revokes(n, of int) bool {
	_, live := w.nations[n].Mandates().Current(of, 0)
	return !live
}

// Nation 2 shows its deeds to nation 1 alone, so nation 0 never gets those that nation 1's vote names.
func TestAMotionCarriesBeforeTheDeedsThatItsVotesNameHaveCome(t *testing.T) {
	w := newWorld(t)
	w.must(w.give(2, &ledger.Give{Receiver: 1, Hour: w.start/hourS + 1, EnergyJ: 1}).Err)
	w.must(w.hear(1, 2, false))
	motion := w.motion(msg.Motion_REVOKE, 0, 2)
	w.voteFor(1, motion)
	w.voteFor(0, motion)
	w.poll(0, 1)
	if !w.revokes(0, 2) || w.nations[0].Motions()[0].Ruling.Cut != 1 {
		t.Errorf("nation 0 has %+v, want a ruling that honours the deed", w.nations[0].Motions()[0])
	}
	w.must(w.hear(0, 1, false)) // the same again, by the log
	w.compareTwins()
}

// The votes go by way of nation 2, which has cast as many as it can for other motions.
func TestAFloodOfOneNationsVotesCrowdsOutNoOthers(t *testing.T) {
	w := newWorld(t)
	var flood []*ledger.Command
	for i := range 1024 {
		ballot := w.ballot(2, &msg.Motion{Mandate: escrow.FirstMandate, Reason: fmt.Sprint("spite ", i)})
		ballot.LastHour++ // to seem the newest
		flood = append(flood, &ledger.Command{Does: &ledger.Command_Vote{Vote: w.accord.Sign(w.keys.Nations[2], ballot)}})
	}
	w.apply(2, flood...)
	motion := w.motion(msg.Motion_REVOKE, 0, 2)
	w.voteFor(0, motion)
	w.voteFor(1, motion)
	w.poll(2, 0)
	if taken := w.poll(1, 2); !w.revokes(1, 2) || taken > 256 {
		t.Errorf("nation 1 took %d notices, and the motion has carried: %v", taken, w.revokes(1, 2))
	}
	if again := w.poll(1, 2); again > 0 {
		t.Errorf("%d votes would be committed a second time", again)
	}
}

func TestNoPartnerCastsANationsOwnVoteForIt(t *testing.T) {
	w := newWorld(t)
	ballot := w.ballot(0, w.motion(msg.Motion_REVOKE, 0, 1))
	for _, signed := range []*msg.Signed{w.accord.Sign(w.keys.Nations[0], ballot), nil, w.accord.Sign(w.keys.Nations[2], &msg.Vote{Motion: ballot.Motion, Voter: 9})} {
		sifted := w.nations[0].FilterBulletin([]*msg.Notice{{About: &msg.Notice_Vote{Vote: signed}}})
		if w.do(0, &ledger.Command{Does: &ledger.Command_PartnerVote{PartnerVote: signed.Bare()}}).Err == nil || len(sifted) > 0 {
			t.Errorf("%v was taken", signed)
		}
	}
}
