// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package ledger

import (
	"errors"

	"accord.example/boreal/internal/world/msg"
)

// A vote may lie behind any number of deeds in its voter's log. So nations also pass the open votes
// round by themselves. They are signed, and may be taken from anyone and in any order.

// partnersVote decodes a vote. One in this nation's own name is refused: only its administrators cast those.
func (l *Ledger) partnersVote(signed *msg.Signed) (*msg.Vote, error) {
	const mostBytes = 64 << 10 // far more than a motion that names every satellite
	vote := new(msg.Vote)
	if len(signed.GetBody()) > mostBytes || vote.UnmarshalVT(signed.GetBody()) != nil || vote.Motion == nil ||
		vote.Voter < 0 || int(vote.Voter) >= len(l.charter.Nations) || int(vote.Voter) == l.self {
		return nil, errors.New("it is not a partner's vote")
	}
	return vote, nil
}

// takeVote takes in a vote that has overtaken its voter's log.
func (l *Ledger) takeVote(signed *msg.Signed) error {
	vote, err := l.partnersVote(signed)
	if err != nil {
		return err
	}
	if !l.timed {
		return errUntimed
	}
	m, err := l.tally(int(vote.Voter), signed)
	if m != nil {
		l.count(m)
	}
	return err
}
