package governance

// A vote to revoke a nation bears on loans before it has carried: its voter stops countersigning for that nation.

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

// opposeHours is how long a nation neither borrows from nor countersigns for one that it has voted to revoke. A
// vote can't be taken back, and a mistaken one should not bar a lender for the month that the
// vote lasts.
const opposeHours = 24

// FindOpposition lists the nation's own votes to revoke, afresh. A witness goes by them, so the list must be
// the same after a restart. It has lapsed ones too, since one whose key was replaced may be recent.
func (g *State) FindOpposition() {
	g.opposing = nil
	for m := range g.withLapsed() {
		if own := m.Votes[g.self]; own != nil && m.Motion.Kind == msg.Motion_REVOKE {
			g.opposing = append(g.opposing, keyspace.Decode(own.Body, new(msg.Vote)))
		}
	}
}

// recent is false for a vote whose date is still to come, since the time has been set back.
func (g Council) recent(vote *msg.Vote) bool {
	return g.horizonHour() <= vote.LastHour+opposeHours && g.stands(vote, g.hour())
}

// bars reports whether a vote to revoke keeps its voter from countersigning for a nation on a satellite.
func (g Council) bars(vote *msg.Vote, nation, satellite int) bool {
	if int(vote.Motion.Nation) != nation || !g.recent(vote) || !g.mandates.Covers(vote.Motion, satellite) {
		return false
	}
	mandate, _ := g.mandates.Current(nation, satellite)
	return vote.Motion.Mandate >= g.mandates.Continues(nation, satellite, mandate)
}

// Opposes reports whether the nation has lately voted to revoke a partner's present
// mandate on a satellite. It then countersigns no new deed of that partner's there.
func (g Council) Opposes(nation, satellite int) bool {
	return slices.ContainsFunc(g.opposing, func(vote *msg.Vote) bool { return g.bars(vote, nation, satellite) })
}

func (g *State) noteOpposed(voteKey []byte, vote *msg.Vote) {
	if vote.Motion.Kind == msg.Motion_REVOKE && int(vote.Motion.Nation) == g.self {
		g.opposed[string(voteKey)] = vote
	}
}

// VotedOut reports whether so many of the nation's witnesses have voted to revoke it that the rest are no quorum.
func (g Council) VotedOut(satellite int) bool {
	if len(g.opposed) == 0 {
		return false
	}
	willing := g.charter.Witnesses(g.self)
	for _, vote := range g.opposed {
		if i := slices.Index(willing, int(vote.Voter)); i >= 0 && g.bars(vote, g.self, satellite) {
			willing = slices.Delete(willing, i, i+1)
		}
	}
	return len(willing) < g.charter.Quorum()
}
