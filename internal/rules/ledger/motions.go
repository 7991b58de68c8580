package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/sequence"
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
	l.dropVoid()
	l.sequence, l.nearMisses = sequence.Load(l.charter, l.self, r), loadNearMisses(l.charter, l.self, l.mandates, r)
	l.findOpposition()
}

// dropVoid forgets the motions that a ruling in the sequence has voided, and returns the keys of their votes in the store.
func (l *Ledger) dropVoid() (votes [][]byte) {
	for _, m := range l.Motions() {
		if !l.mandates.Void(m.Motion) {
			continue
		}
		delete(l.motions, m.ID)
		for voter := range m.Votes {
			votes = append(votes, voteKey(m.ID, voter))
			delete(l.opposed, string(voteKey(m.ID, voter)))
		}
	}
	return votes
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
	case !l.voiced(vote), !l.stands(vote, l.hour()), l.mandates.Void(vote.Motion):
		return nil, nil
	case m != nil && m.Votes[voter] != nil:
		// A second vote replaces the first if it is of a later hour, so that repeats can't flood the log. It also does if the first
		// is about to lapse, as by the voter's clock it may have already, or names a voice that has since been replaced.
		first := decode(m.Votes[voter].Body, new(msg.Vote))
		if m.Ruling != nil || vote.LastHour <= first.LastHour && l.stands(first, l.hour()+clockSlackHours) && (!l.namesOldVoice(first) || l.namesOldVoice(vote)) {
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
				if l.nearMisses.enough(m.Motion, m.voters()) {
					_ = l.takeNearMiss(&msg.Certificate{Votes: slices.DeleteFunc(slices.Clone(m.Votes), func(v *msg.Signed) bool { return v == nil })}) // each was checked when it came
				}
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
		if m.voters() == 0 && m.Ruling == nil {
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

// count makes a motion's certificate if votes alone can, and allow it. Every nation that sees a majority does
// so by itself, and waits for no other.
func (l *Ledger) count(m *Motion) {
	if m.Ruling != nil || l.mandates.Sequenced(m.Motion) {
		return
	}
	if votes := l.majorityFor(m); votes != nil {
		_ = l.rule(&msg.Certificate{Votes: votes}) // each vote was checked when it came
	}
}

// majorityFor returns those of a motion's votes that count together, if they are a majority.
func (l *Ledger) majorityFor(m *Motion) (votes []*msg.Signed) {
	if m.voters() < l.charter.Majority() {
		return nil
	}
	var credible []*msg.Vote
	for _, signed := range m.Votes {
		if vote := decode(signed.GetBody(), new(msg.Vote)); signed != nil && l.mandates.KnowsVoices(vote) {
			credible = append(credible, vote)
		}
	}
	for _, vote := range withoutDisowned(credible) {
		votes = append(votes, m.Votes[vote.Voter])
	}
	if len(votes) < l.charter.Majority() {
		return nil
	}
	return votes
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
	l.contactsChanged() // a revoked partner's stations don't count
	l.totals.Records++
	l.store.Set(key(rulingPrefix, l.totals.Records), msg.Encode(ruling.Certificate))
	l.publish(&msg.Notice{About: &msg.Notice_Certificate{Certificate: ruling.Certificate}})
	l.carry(ruling)
	l.nearMisses.settle(l.store, ruling)
	if assents := ruling.Certificate.Ruling; assents != nil {
		l.sequence.Decide(l.store, assents)
		for _, vote := range l.dropVoid() {
			l.store.Delete(vote)
		}
		l.note("", "ruling", "the nations signed ruling %d, to %s", assents.Place, l.describe(ruling.Motion))
	} else {
		l.note("", "ruling", "a majority voted to %s", l.describe(ruling.Motion))
	}
	l.awaitRevoked(ruling)
	l.yieldToLife(ruling)
	l.changeVoices(voices)
	l.findOpposition()
	l.testify(int(ruling.Motion.Nation))

	for i := range l.lanes {
		if l.mandates.BearsOn(ruling.Motion, i) {
			l.noteReinstatement(&l.lanes[i])
			l.adopt(&l.lanes[i], ruling)
			l.heedBlackouts(&l.lanes[i])
			l.repeatAsStandIn(i)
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
		if o := l.order(serial); !live || o.Mandate != mandate && !l.mandates.Adopted(l.self, ln.satellite, o.Mandate) {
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
	for _, assents := range l.sequence.Known() {
		l.publish(&msg.Notice{About: &msg.Notice_Assents{Assents: assents}})
	}
	for _, miss := range l.nearMisses.all() {
		l.publish(&msg.Notice{About: &msg.Notice_NearMiss{NearMiss: miss.votes}})
	}
}

func (l *Ledger) describe(m *msg.Motion) string {
	verb, where := strings.ToLower(m.Kind.String()), "all satellites"
	if len(m.Satellites) > 0 {
		where = fmt.Sprintf("%d satellites", len(m.Satellites))
	}
	return fmt.Sprintf("%s mandate %d of %s on %s", verb, m.Mandate, l.charter.Nations[m.Nation].Name, where)
}
