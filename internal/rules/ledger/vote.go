package ledger

// The commands that bring a vote: the nation's own, and a partner's that has overtaken its log.

import (
	"cmp"

	"accord.example/boreal/internal/world/msg"
)

// checkAndVote makes one step of the check and the vote. Its proposer has checked too, but another vote
// may have been committed since, through any replica.
func (l *Ledger) checkAndVote(signed *msg.Signed, by string) error {
	vote, err := l.mandates.OpenVote(signed)
	if err != nil {
		return err
	}
	if err := cmp.Or(l.Governance().CheckVote(vote.Motion), l.checkLifeMotion(vote.Motion)); err != nil {
		return err
	}
	if err := l.Governance().CheckPossession(vote); err != nil {
		return err
	}
	return l.vote(signed, by)
}

// vote records and publishes the nation's own vote. A halted ledger casts none: a vote can't be
// taken back, and the ledger that goes on may be another, which would never learn of it.
func (l *Ledger) vote(signed *msg.Signed, by string) error {
	if l.halted() && !l.votesForOwnLife(signed) {
		return l.Ready()
	}
	m, err := l.Governance().Tally(l.store, l.self, signed)
	if m != nil {
		l.copier.noteVote(signed)
		l.publish(&msg.Notice{About: &msg.Notice_Vote{Vote: signed}})
		l.note(by, "vote", "to %s", l.Governance().Describe(m.Motion))
		l.count(m)
	}
	return err
}

// OpenVotes returns the votes that the nation passes on to its partners, ahead of their voters' logs.
func (l *Ledger) OpenVotes() []*msg.Signed { return l.Governance().OpenVotes(l.halted()) }

// takeVote takes in a vote that has overtaken its voter's log.
func (l *Ledger) takeVote(signed *msg.Signed) error {
	vote, err := l.Governance().PartnersVote(signed)
	if err != nil {
		return err
	}
	if !l.timed {
		return errUntimed
	}
	m, err := l.Governance().Tally(l.store, int(vote.Voter), signed)
	if m != nil {
		l.count(m)
	}
	return err
}
