package governance

// A vote to revoke a nation bears on loans before it has carried: its voter stops countersigning for that nation.
// A nation in a new life stops for all.

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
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

// LacksWitnesses reports whether so many of the nation's witnesses will sign nothing in a slot that the rest are no quorum.
// Such a witness has voted to revoke the nation, or is in a new life. slackHours is how far beyond its horizon a witness signs.
func (g Council) LacksWitnesses(slot escrow.Slot, slackHours int64) bool {
	willing := slices.DeleteFunc(g.charter.Witnesses(g.self), func(nation int) bool { return g.hasForgotten(nation, slot.Hour-slackHours) })
	for _, vote := range g.opposed {
		if i := slices.Index(willing, int(vote.Voter)); i >= 0 && g.bars(vote, g.self, slot.Satellite) {
			willing = slices.Delete(willing, i, i+1)
		}
	}
	return len(willing) < g.charter.Quorum()
}

// hasForgotten reports whether a witness is in a new life, and an hour was surely within its former life's horizon.
// A vote's LastHour is its voter's horizon, and the life began after its votes were cast, so the earliest gives no hour too many.
func (g Council) hasForgotten(nation int, hour int64) bool {
	return slices.ContainsFunc(g.mandates.Concerning(nation), func(r *escrow.Ruling) bool {
		return r.Motion.Life != 0 && hour <= r.EarliestLastHour()
	})
}
