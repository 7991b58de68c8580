package ledger

import (
	"cmp"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// checkAndVote makes one step of the check and the vote. Its proposer has checked too, but another vote
// may have been committed since, through any replica.
func (l *Ledger) checkAndVote(signed *msg.Signed, by string) error {
	vote, err := l.mandates.OpenVote(signed)
	if err != nil {
		return err
	}
	if err := cmp.Or(l.CheckVote(vote.Motion), l.checkLifeMotion(vote.Motion)); err != nil {
		return err
	}
	known, replicas := l.motions[escrow.MotionID(vote.Motion)], l.rosters.ReplicaKeys(int(vote.Motion.Nation))
	if (known == nil || known.Ruling == nil) && l.mandates.NeedsPossession(vote.Motion) && !escrow.Possessed(l.charter, replicas, vote.Motion, vote.Possession) {
		grantee := l.charter.Nations[vote.Motion.Nation]
		return invalid("key", "%d of the %d replicas of %s have said that they hold that key, and most must: put it in the --mandate-keys folder of each, readable only by its owner, and see that they can be reached",
			escrow.Holders(l.charter, replicas, vote.Motion, vote.Possession), len(grantee.Replicas), grantee.Name)
	}
	return l.vote(signed, by)
}

// vote records and publishes the nation's own vote. A halted ledger casts none: a vote can't be
// taken back, and the ledger that goes on may be another, which would never learn of it.
func (l *Ledger) vote(signed *msg.Signed, by string) error {
	if l.halted() && !l.votesForOwnLife(signed) {
		return l.Ready()
	}
	m, err := l.tally(l.self, signed)
	if m != nil {
		l.copier.noteVote(signed)
		l.publish(&msg.Notice{About: &msg.Notice_Vote{Vote: signed}})
		l.note(by, "vote", "to %s", l.describe(m.Motion))
		l.count(m)
	}
	return err
}
