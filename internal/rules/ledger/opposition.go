package ledger

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// opposeHours is how long a nation neither borrows from nor countersigns for one that it has voted to revoke. A
// vote can't be taken back, and a mistaken one should not bar a lender for the month that the
// vote lasts.
const opposeHours = 24

// findOpposition lists the nation's own votes to revoke, afresh. A witness goes by them, so the list must be
// the same after a restart. It has lapsed ones too, since one whose key was replaced may be recent.
func (l *Ledger) findOpposition() {
	l.opposing = nil
	for m := range l.withLapsed() {
		if own := m.Votes[l.self]; own != nil && m.Motion.Kind == msg.Motion_REVOKE {
			l.opposing = append(l.opposing, decode(own.Body, new(msg.Vote)))
		}
	}
}

// recent is false for a vote whose date is still to come, since the time has been set back.
func (l *Ledger) recent(vote *msg.Vote) bool {
	return l.horizon()/escrow.HourS <= vote.LastHour+opposeHours && l.stands(vote, l.hour())
}

// bars reports whether a vote to revoke keeps its voter from countersigning for a nation on a satellite.
func (l *Ledger) bars(vote *msg.Vote, nation, satellite int) bool {
	if int(vote.Motion.Nation) != nation || !l.recent(vote) || !l.mandates.Covers(vote.Motion, satellite) {
		return false
	}
	mandate, _ := l.mandates.Current(nation, satellite)
	return vote.Motion.Mandate >= l.mandates.Continues(nation, satellite, mandate)
}

// Opposes reports whether the nation has lately voted to revoke a partner's present
// mandate on a satellite. It then countersigns no new deed of that partner's there.
func (l *Ledger) Opposes(nation, satellite int) bool {
	return slices.ContainsFunc(l.opposing, func(vote *msg.Vote) bool { return l.bars(vote, nation, satellite) })
}

func (l *Ledger) noteOpposed(voteKey []byte, vote *msg.Vote) {
	if vote.Motion.Kind == msg.Motion_REVOKE && int(vote.Motion.Nation) == l.self {
		l.opposed[string(voteKey)] = vote
	}
}

// votedOut reports whether so many of the nation's witnesses have voted to revoke it that the rest are no quorum.
func (l *Ledger) votedOut(satellite int) bool {
	if len(l.opposed) == 0 {
		return false
	}
	willing := l.charter.Witnesses(l.self)
	for _, vote := range l.opposed {
		if i := slices.Index(willing, int(vote.Voter)); i >= 0 && l.bars(vote, l.self, satellite) {
			willing = slices.Delete(willing, i, i+1)
		}
	}
	return len(willing) < l.charter.Quorum()
}
