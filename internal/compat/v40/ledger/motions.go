// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"accord.example/boreal/internal/compat/v40/escrow"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

const (
	// maxOpenVotes bounds one nation's votes for motions that have not carried.
	maxOpenVotes = 1024
	// clockSlackHours is how far apart two nations may date a vote.
	clockSlackHours = 24
	// maxMandateStep keeps a motion from using up a nation's numbers. It leaves room to pass over every liar's open motions.
	maxMandateStep = 64 * maxOpenVotes
)

// A Motion is a proposal, and the votes for it that this nation has seen.
type Motion struct {
	ID     msg.Digest
	Motion *msg.Motion
	Votes  []*msg.Signed // by voter; nil for a nation that has not voted
	// Ruling is set once it has carried.
	Ruling *escrow.Ruling
}

// Motions returns those that have carried or are open, by id. The caller must not change them.
func (l *Ledger) Motions() (motions []*Motion) {
	for _, id := range slices.SortedFunc(maps.Keys(l.motions), msg.Digest.Compare) {
		motions = append(motions, l.motions[id])
	}
	return motions
}

// bind counts the nation's own votes to revoke as known: a grant that follows one is its later word.
func (l *Ledger) bind(motion *msg.Motion) *msg.Motion {
	var votedFor []*msg.Motion
	for _, m := range l.motions {
		if m.Votes[l.self] != nil {
			votedFor = append(votedFor, m.Motion)
		}
	}
	return l.mandates.Bind(motion, votedFor...)
}

// CheckVote says why the nation should not vote for a well-formed motion as it stands, if there is a reason.
func (l *Ledger) CheckVote(motion *msg.Motion) error {
	if l.bind(motion) != motion {
		return invalid("motion", "it would lift a revocation that this nation has neither heard of nor voted for")
	}
	same := l.motions[escrow.MotionID(motion)]
	repeats := same != nil && (same.Ruling != nil || same.Votes[l.self] != nil)
	highest := uint32(escrow.FirstMandate)
	for _, r := range l.mandates.Concerning(int(motion.Nation)) {
		highest = max(highest, r.Motion.Mandate)
	}
	if motion.Mandate > highest+maxMandateStep && !repeats {
		return invalid("motion", "mandate %d skips too many, since the highest so far is %d: propose a lower one", motion.Mandate, highest)
	}
	if revoked := l.revokedThrough(motion, false); motion.Kind == msg.Motion_GRANT && motion.Mandate <= revoked && !repeats {
		return invalid("motion", "mandates up to %d are revoked on some of those satellites: propose a later one", revoked)
	}
	if later := l.outliving(motion); later > 0 && !repeats {
		return invalid("motion", "it would not end mandate %d, by which that nation was or may have been reinstated: propose the revocation again here", later)
	}
	if l.mandates.Crosses(motion) && !repeats {
		return invalid("motion", "another grant has carried since it was put, and the change of key would undo the reinstatement: propose it again here")
	}
	if l.mandates.LeavesOldKey(motion) && !repeats {
		return invalid("motion", "another grant has carried, and this one would leave a satellite to a replaced key: propose it again here, with the newest key")
	}
	if !l.mandates.SaysWhatItReplaces(motion) && !repeats {
		return invalid("motion", "the keys that it replaces are not the present ones, as this nation knows them: propose it again here")
	}
	for _, m := range l.Motions() {
		if rivals(m.Motion, motion) && (m.Ruling != nil || m.Votes[l.self] != nil) {
			return invalid("motion", "mandate %d is voted to another key, by motion %s: propose a later mandate", motion.Mandate, m.ID)
		}
	}
	return nil
}

// revokedThrough returns the highest mandate that is revoked on any of a grant's satellites, or 0. That can be
// above the newest one granted there. It may also count the open revocations that the nation has voted for.
func (l *Ledger) revokedThrough(grant *msg.Motion, votedFor bool) (mandate uint32) {
	for _, m := range l.motions {
		if m.Motion.Kind != msg.Motion_REVOKE || m.Motion.Nation != grant.Nation || m.Ruling == nil && (!votedFor || m.Votes[l.self] == nil) {
			continue
		}
		revocation := &escrow.Ruling{Motion: m.Motion}
		if len(grant.Satellites) == 0 || slices.ContainsFunc(grant.Satellites, func(s int32) bool { return revocation.Covers(int(s)) }) {
			mandate = max(mandate, m.Motion.Mandate)
		}
	}
	return mandate
}

// outliving returns the highest mandate that a revocation would not end on one of its satellites, or 0. It counts the
// grants that the nation has voted for, which may have carried unseen. So one voter of any majority knows of each.
func (l *Ledger) outliving(revocation *msg.Motion) (mandate uint32) {
	for m := range l.withLapsed() {
		if (m.Ruling != nil || m.Votes[l.self] != nil) && l.mandates.Outlives(m.Motion, revocation) {
			mandate = max(mandate, m.Motion.Mandate)
		}
	}
	return mandate
}

// rivals reports whether two motions would give one mandate to different keys.
func rivals(a, b *msg.Motion) bool {
	return a.Kind == msg.Motion_GRANT && b.Kind == msg.Motion_GRANT && a.Nation == b.Nation && a.Mandate == b.Mandate && !bytes.Equal(a.Key, b.Key)
}

func (l *Ledger) loadMotions(r store.Reader) {
	l.mandates, l.motions = escrow.NewMandates(l.charter), map[msg.Digest]*Motion{}
	l.opposed = map[string]*msg.Vote{}
	for k, value := range scan(r, votePrefix) {
		signed := decode(value, new(msg.Signed))
		vote := decode(signed.Body, new(msg.Vote))
		l.motion(vote.Motion).Votes[vote.Voter] = signed
		l.noteOpposed(k, vote)
	}
	l.loadLapsed(r)
	for _, value := range scan(r, rulingPrefix) {
		if ruling, _ := l.mandates.Add(decode(value, new(msg.Certificate))); ruling != nil {
			l.carry(ruling)
		}
	}
	l.findOpposition()
}

func (l *Ledger) motion(m *msg.Motion) *Motion {
	id := escrow.MotionID(m)
	if l.motions[id] == nil {
		l.motions[id] = &Motion{ID: id, Motion: m, Votes: make([]*msg.Signed, len(l.charter.Nations))}
	}
	return l.motions[id]
}

// carry marks a motion as carried. The certificate may have arrived before the votes themselves, so
// any that are missing are taken from it.
func (l *Ledger) carry(ruling *escrow.Ruling) {
	m := l.motion(ruling.Motion)
	m.Ruling = ruling
	for _, signed := range ruling.Certificate.Votes {
		if voter := decode(signed.Body, new(msg.Vote)).Voter; m.Votes[voter] == nil {
			m.Votes[voter] = signed
		}
	}
}

// tally saves a vote, and returns its motion if the vote is new.
func (l *Ledger) tally(voter int, signed *msg.Signed) (*Motion, error) {
	vote, err := l.mandates.OpenVote(signed)
	if err != nil {
		return nil, err
	}
	if int(vote.Voter) != voter {
		return nil, errors.New("a vote in another nation's name")
	}
	m := l.motions[escrow.MotionID(vote.Motion)]
	switch {
	case !l.voiced(vote) && voter == l.self:
		return nil, ErrNoVoice
	case !l.voiced(vote), !l.stands(vote, l.hour()):
		return nil, nil
	case m != nil && m.Votes[voter] != nil:
		// A second vote replaces the first only if that is about to lapse. By the voter's clock
		// it may have lapsed already. Or else it must name a voice that has since been replaced.
		first := decode(m.Votes[voter].Body, new(msg.Vote))
		if m.Ruling != nil || l.stands(first, l.hour()+clockSlackHours) && (!l.namesOldVoice(first) || l.namesOldVoice(vote)) {
			return nil, nil
		}
	case l.openVotes(voter) >= maxOpenVotes:
		return nil, invalid("motion", "the nation has voted for %d motions that have not carried", maxOpenVotes)
	}
	m = l.motion(vote.Motion)
	m.Votes[voter] = signed.Bare()
	l.store.Set(voteKey(m.ID, voter), msg.Encode(m.Votes[voter]))
	l.noteOpposed(voteKey(m.ID, voter), vote)
	if voter == l.self {
		l.findOpposition()
	}
	return m, nil
}

func (l *Ledger) openVotes(voter int) (open int) {
	for _, m := range l.motions {
		if m.Votes[voter] != nil && m.Ruling == nil {
			open++
		}
	}
	return open
}

// stands reports whether a vote has not yet lapsed in some hour. A vote's age is worked out
// from its LastHour. One that is dated in the future doesn't stand, since it would never lapse.
func (l *Ledger) stands(vote *msg.Vote, hour int64) bool {
	fresh := hour + l.charter.HorizonS/escrow.HourS
	return fresh-escrow.VoteLifeHours <= vote.LastHour && vote.LastHour <= fresh+clockSlackHours
}

// lapseVotes drops the votes that have waited too long or whose key has been replaced, and the motions
// that this leaves with none.
func (l *Ledger) lapseVotes() {
	for _, m := range l.Motions() {
		for voter, signed := range m.Votes {
			if signed == nil || m.Ruling != nil {
				continue
			}
			if vote := decode(signed.Body, new(msg.Vote)); !l.stands(vote, l.hour()) || !l.voiced(vote) {
				if voter == l.self {
					l.store.Set(lapsedKey(m.ID), msg.Encode(signed))
					l.keepLapsed(signed)
					l.touchAll() // a satellite in safe mode may be waiting to hear of it
				}
				m.Votes[voter] = nil
				l.store.Delete(voteKey(m.ID, voter))
				delete(l.opposed, string(voteKey(m.ID, voter)))
			}
		}
		if m.voters() == 0 {
			delete(l.motions, m.ID)
		}
	}
}

func (m *Motion) voters() (n int) {
	for _, signed := range m.Votes {
		if signed != nil {
			n++
		}
	}
	return n
}

// count makes a motion's certificate if the votes allow. Every nation that sees a majority does
// so by itself, and waits for no other.
func (l *Ledger) count(m *Motion) {
	if m.Ruling != nil || m.voters() < l.charter.Majority() {
		return
	}
	var credible []*msg.Vote
	for _, signed := range m.Votes {
		if vote := decode(signed.GetBody(), new(msg.Vote)); signed != nil && l.mandates.KnowsVoices(vote) {
			credible = append(credible, vote)
		}
	}
	certificate := new(msg.Certificate)
	for _, vote := range withoutDisowned(credible) {
		certificate.Votes = append(certificate.Votes, m.Votes[vote.Voter])
	}
	if len(certificate.Votes) >= l.charter.Majority() {
		_ = l.rule(certificate) // each vote was checked when it came
	}
}

// countAgain counts every motion again, since there may be new votes.
func (l *Ledger) countAgain() {
	for _, m := range l.Motions() {
		l.count(m)
	}
}

// rule takes in a certificate from any source. If it is new, the nation publishes it too, and
// judges again the orders that it bears on.
func (l *Ledger) rule(certificate *msg.Certificate) error {
	voices := l.mandates.Voices()
	ruling, err := l.mandates.Add(certificate)
	if ruling == nil {
		return err
	}
	l.totals.Records++
	l.store.Set(key(rulingPrefix, l.totals.Records), msg.Encode(ruling.Certificate))
	l.publish(&msg.Notice{About: &msg.Notice_Certificate{Certificate: ruling.Certificate}})
	l.carry(ruling)
	l.note("", "ruling", "a majority voted to %s", l.describe(ruling.Motion))
	l.changeVoices(voices)
	l.findOpposition()
	l.testify(int(ruling.Motion.Nation))

	for i := range l.lanes {
		if ruling.Covers(i) {
			l.noteReinstatement(&l.lanes[i])
			l.review(&l.lanes[i])
		}
	}
	return nil
}

// review expires a lane's unsealed orders that a ruling has left without
// authority. The sealed ones wait for the satellite, which may have run them.
func (l *Ledger) review(ln *lane) {
	l.touch(ln)
	for hour := range ln.uses {
		ln.forgetFree(hour)
	}
	if l.halted() {
		return // any of them may have been sealed in entries that were lost
	}
	mandate, live := l.mandates.Current(l.self, ln.satellite)
	unsealed := ln.serials(escrow.Run{Start: ln.unsealedFrom, End: maxTime}, math.MaxInt, booking.unsealed)
	for _, serial := range slices.Backward(unsealed) {
		if o := l.order(serial); !live || o.Mandate != mandate {
			l.expire(o, l.mandates.WhyEnded(l.self, ln.satellite, o.Mandate))
		}
	}
}

// republishMotions keeps rulings and open votes within the part of the log that
// is retained, for a partner that has been away longer than that.
func (l *Ledger) republishMotions() {
	for _, m := range l.Motions() {
		switch own := m.Votes[l.self]; {
		case m.Ruling != nil:
			l.publish(&msg.Notice{About: &msg.Notice_Certificate{Certificate: m.Ruling.Certificate}})
		case own != nil:
			l.publish(&msg.Notice{About: &msg.Notice_Vote{Vote: own}})
		}
	}
}

func (l *Ledger) describe(m *msg.Motion) string {
	verb, where := "revoke", "all satellites"
	if m.Kind == msg.Motion_GRANT {
		verb = "grant"
	}
	if len(m.Satellites) > 0 {
		where = fmt.Sprintf("%d satellites", len(m.Satellites))
	}
	return fmt.Sprintf("%s mandate %d of %s on %s", verb, m.Mandate, l.charter.Nations[m.Nation].Name, where)
}
