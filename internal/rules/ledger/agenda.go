package ledger

// Administrators decide by a majority's votes whether to grant a mandate. The nations' leaders then give the grant
// its place in the sequence of rulings, by themselves. This file says what a nation wants there next.

import (
	"errors"

	"accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/msg"
)

// ErrOvertaken means that news came between the signing of an assent and its commit. The next will allow for that.
var ErrOvertaken = errors.New("the assent is no longer the one to give")

// Sequence returns the nation's part in the sequence of rulings. The caller must not change it.
func (l *Ledger) Sequence() *sequence.Sequence { return l.sequence }

// NextAssent returns the statement that the leader should sign and commit now, or nil. A halted ledger
// only follows the others, since it may have forgotten what it has signed.
func (l *Ledger) NextAssent(timer *sequence.Timer, monotonicMs int64) *msg.Assents {
	voices, lost := l.mandates.SigningVoices(), l.Governance().LostNations()
	if l.halted() {
		return l.sequence.Follow(voices, lost)
	}
	return l.sequence.Next(l.choice(), voices, timer.Expired(l.sequence.Stalled(lost...), monotonicMs), lost...)
}

// choice returns the subject that the nation wants next, or nil: a motion, or else a change of the fleet.
func (l *Ledger) choice() []byte {
	if subject := l.Governance().Choice(); subject != nil {
		return subject
	}
	return l.fleetVotes.Choice(l.rosters.Fleet(), l.hour())
}

// assent records and publishes the nation's own assent, if it is still the one to give.
func (l *Ledger) assent(own *msg.Assents) error {
	voices, lost := l.mandates.SigningVoices(), l.Governance().LostNations()
	if l.halted() && !l.sequence.IsOwn(own, l.sequence.Follow(voices, lost)) || !l.halted() && !l.sequence.Allows(own, l.choice(), voices, lost...) {
		return ErrOvertaken
	}
	if !sequence.Genuine(l.charter, own) {
		return msg.ErrForged
	}
	l.publish(&msg.Notice{About: &msg.Notice_Assents{Assents: own}})
	return l.takeAssents(own)
}

// takeAssents takes in assents from any source, and passes on what a quorum has agreed.
func (l *Ledger) takeAssents(assents *msg.Assents) error {
	agreed, err := l.sequence.Take(l.store, assents, l.mandates.SigningVoices())
	if agreed == nil {
		return err
	}
	if agreed.Step == msg.Assents_COMMIT && fleet.ChangeIn(agreed.Subject) != nil {
		return l.changeFleet(agreed)
	} else if agreed.Step == msg.Assents_COMMIT {
		return l.rule(&msg.Certificate{Ruling: agreed})
	}
	l.publish(&msg.Notice{About: &msg.Notice_Assents{Assents: agreed}})
	return nil
}
