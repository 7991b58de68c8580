package ledger

// Administrators decide by a majority's votes whether to grant a mandate. The nations' leaders then give the grant
// its place in the sequence of rulings, by themselves. This file says what a nation wants there next.

import (
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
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
	voices, lost := l.mandates.SigningVoices(), l.lostNations()
	if l.halted() {
		return l.sequence.Follow(voices, lost)
	}
	return l.sequence.Next(l.choice(), voices, timer.Expired(l.sequence.Stalled(lost...), monotonicMs), lost...)
}

// awaitsPlace reports whether a motion has a majority's votes, and lacks only its place in the sequence.
func (l *Ledger) awaitsPlace(m *Motion) bool {
	return m.Ruling == nil && l.mandates.Sequenced(m.Motion) && l.majorityFor(m) != nil && !l.Failed(m.Motion)
}

// lostNations returns those whose new lives await a place.
func (l *Ledger) lostNations() (lost []int) {
	for _, m := range l.Motions() {
		if nation := int(m.Motion.Nation); m.Motion.Life != 0 && l.awaitsPlace(m) && !slices.Contains(lost, nation) {
			lost = append(lost, nation)
		}
	}
	return lost
}

// choice returns the subject that the nation wants next, or nil: the first grant that has a majority's votes
// and follows its nation's newest mandate, or else the first renewal that is due, or else a change of the fleet.
func (l *Ledger) choice() []byte {
	for _, m := range l.Motions() {
		if l.awaitsPlace(m) {
			return escrow.Subject(m.Motion)
		}
	}
	for _, revocation := range l.nearMisses.due(l.horizon() / escrow.HourS) {
		// Every certificate has an honest voter in every quorum, so none is voided while its votes stand.
		if m := l.motions[escrow.MotionID(revocation)]; m == nil || m.Ruling == nil && m.Votes[l.self] == nil {
			return escrow.Subject(escrow.Renewal(revocation))
		}
	}
	return l.fleetVotes.Choice(l.rosters.Fleet(), l.hour())
}

// assent records and publishes the nation's own assent, if it is still the one to give.
func (l *Ledger) assent(own *msg.Assents) error {
	voices, lost := l.mandates.SigningVoices(), l.lostNations()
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

// Failed reports whether a well-formed motion that has not carried takes no more votes. A grant fails if another has
// carried since it was put, or its very number has been revoked. A revocation fails once its lapsed votes are to be voided.
func (l *Ledger) Failed(motion *msg.Motion) bool {
	if motion.Kind == msg.Motion_GRANT {
		return motion.Follows != l.mandates.Newest(int(motion.Nation)) || motion.Mandate <= l.revokedThrough(motion, false)
	}
	return l.nearMisses.lapsed(escrow.MotionID(motion), l.horizon()/escrow.HourS) || l.mandates.Void(motion)
}

// takeNearMiss notes votes that a liar could yet make a certificate of, and tells the partners, who may not have seen them.
func (l *Ledger) takeNearMiss(votes *msg.Certificate) error {
	news, err := l.nearMisses.add(l.store, votes, l.horizon()/escrow.HourS)
	if news != nil {
		l.publish(&msg.Notice{About: &msg.Notice_NearMiss{NearMiss: news}})
	}
	return err
}
