package governance

// Nations pass open votes on to each other directly, so that a vote need not wait for its voter's log.

import (
	"cmp"
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

// MostOpenVotes bounds the votes that are passed on at one time.
const MostOpenVotes = 256

// OpenVotes returns every nation's votes for motions that have not carried. Nations take turns,
// newest first, so that no flood of votes from one crowds out another's. A halted ledger shows only those
// for new lives, since the ledger that goes on may never learn of its other votes.
func (g Council) OpenVotes(halted bool) (votes []*msg.Signed) {
	type dated struct {
		vote     *msg.Signed
		lastHour int64
	}
	byVoter := make([][]dated, len(g.charter.Nations))
	for _, m := range g.Motions() {
		for voter, signed := range m.Votes {
			if signed != nil && m.Ruling == nil && (!halted || m.Motion.Life != 0) {
				byVoter[voter] = append(byVoter[voter], dated{signed, keyspace.Decode(signed.Body, new(msg.Vote)).LastHour})
			}
		}
	}
	for _, own := range byVoter {
		slices.SortStableFunc(own, func(a, b dated) int { return cmp.Compare(b.lastHour, a.lastHour) })
	}
	for turn := range MostOpenVotes {
		for _, own := range byVoter {
			if turn < len(own) && len(votes) < MostOpenVotes {
				votes = append(votes, own[turn].vote)
			}
		}
	}
	return votes
}

// NewVotes returns those of some partners' votes that the ledger lacks and would keep. It checks no signature.
func (g Council) NewVotes(votes []*msg.Signed) (news []*msg.Signed) {
	open := map[int32]int{} // by voter
	for _, signed := range votes[:min(len(votes), MostOpenVotes)] {
		vote, err := g.PartnersVote(signed)
		if err != nil || !g.stands(vote, g.hour()) || !g.voiced(vote) {
			continue
		}
		if m := g.motions[escrow.MotionID(vote.Motion)]; m != nil && m.Votes[vote.Voter] != nil {
			continue
		}
		if _, counted := open[vote.Voter]; !counted {
			open[vote.Voter] = g.openVotes(int(vote.Voter))
		}
		if open[vote.Voter]++; open[vote.Voter] <= maxOpenVotes {
			news = append(news, signed.Bare())
		}
	}
	return news
}

// PartnersVote decodes a vote. One in this nation's own name is refused: only its administrators cast those.
func (g Council) PartnersVote(signed *msg.Signed) (*msg.Vote, error) {
	const mostBytes = 64 << 10 // far more than a motion that names every satellite
	vote := new(msg.Vote)
	if len(signed.GetBody()) > mostBytes || vote.UnmarshalVT(signed.GetBody()) != nil || vote.Motion == nil ||
		vote.Voter < 0 || int(vote.Voter) >= len(g.charter.Nations) || int(vote.Voter) == g.self {
		return nil, errors.New("it is not a partner's vote")
	}
	return vote, nil
}
