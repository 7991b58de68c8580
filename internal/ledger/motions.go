package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

// maxOpenVotes bounds one nation's votes for motions that have not carried.
const maxOpenVotes = 1024

// A Motion is a proposal, and the votes for it that this nation has seen.
type Motion struct {
	ID     uint64
	Motion *msg.Motion
	Votes  []*msg.Signed // by voter; nil for a nation that has not voted
	// Ruling is set once it has carried.
	Ruling *escrow.Ruling
}

// Motions returns all that anyone has voted for, by id. They are for reading.
func (l *Ledger) Motions() (motions []*Motion) {
	for _, id := range slices.Sorted(maps.Keys(l.motions)) {
		motions = append(motions, l.motions[id])
	}
	return motions
}

// Ballot is the nation's yes to a motion, ready to be signed.
func (l *Ledger) Ballot(motion *msg.Motion) (*msg.Vote, error) {
	if err := l.mandates.CheckMotion(motion); err != nil {
		return nil, invalid("motion", "%v", err)
	}
	return &msg.Vote{
		Motion: motion, Voter: int32(l.self), LastDeedSeen: l.totals.LastDeed[motion.Nation], LastHour: l.horizon() / escrow.HourS,
	}, nil
}

func (l *Ledger) loadMotions(r store.Reader) {
	l.mandates, l.motions = escrow.NewMandates(l.charter), map[uint64]*Motion{}
	for _, value := range scan(r, votePrefix) {
		signed := decode(value, new(msg.Signed))
		vote := decode(signed.Body, new(msg.Vote))
		l.motion(vote.Motion).Votes[vote.Voter] = signed
	}
	for _, value := range scan(r, rulingPrefix) {
		if ruling, _ := l.mandates.Add(decode(value, new(msg.Certificate))); ruling != nil {
			l.carry(ruling)
		}
	}
}

func (l *Ledger) motion(m *msg.Motion) *Motion {
	id := escrow.MotionID(m)
	if l.motions[id] == nil {
		l.motions[id] = &Motion{ID: id, Motion: m, Votes: make([]*msg.Signed, len(l.charter.Nations))}
	}
	return l.motions[id]
}

// carry closes a motion. Its certificate may have overtaken the votes themselves.
func (l *Ledger) carry(ruling *escrow.Ruling) {
	m := l.motion(ruling.Motion)
	m.Ruling = ruling
	for _, signed := range ruling.Certificate.Votes {
		if voter := decode(signed.Body, new(msg.Vote)).Voter; m.Votes[voter] == nil {
			m.Votes[voter] = signed
		}
	}
}

// vote records and publishes the nation's own vote.
func (l *Ledger) vote(signed *msg.Signed, by string) error {
	m, err := l.tally(l.self, signed)
	if m != nil {
		l.publish(&msg.Notice{About: &msg.Notice_Vote{Vote: signed}})
		l.note(by, "vote", "to %s", l.describe(m.Motion))
		l.count(m)
	}
	return err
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
	open := 0
	for _, m := range l.motions {
		if m.Votes[voter] != nil && m.Ruling == nil {
			open++
		}
	}
	if open >= maxOpenVotes {
		return nil, invalid("motion", "the nation has voted for %d motions that have not carried", open)
	}
	m := l.motion(vote.Motion)
	if m.Votes[voter] != nil {
		return nil, nil
	}
	m.Votes[voter] = signed.Bare()
	l.store.Set(key(votePrefix, m.ID, uint64(voter)), msg.Encode(m.Votes[voter]))
	return m, nil
}

// count makes a motion's certificate if the votes allow. Whoever sees a majority
// does so: there is no returning officer to wait for.
//
// One vote can raise the cut as high as it likes. So a vote that claims more than
// this nation has seen is left out until it comes true, and a certificate that
// someone made with such a vote is bettered as soon as the others suffice.
func (l *Ledger) count(m *Motion) {
	seen, reach := l.totals.LastDeed[m.Motion.Nation], l.horizon()/escrow.HourS+1 // clocks differ
	certificate := new(msg.Certificate)
	var credible []*msg.Vote
	for _, signed := range m.Votes {
		if vote := decode(signed.GetBody(), new(msg.Vote)); signed != nil && vote.LastDeedSeen <= seen && vote.LastHour <= reach {
			certificate.Votes, credible = append(certificate.Votes, signed), append(credible, vote)
		}
	}
	if len(credible) < l.charter.Majority() {
		return
	}
	if cut, _ := escrow.Limits(credible); m.Ruling == nil || cut < m.Ruling.Cut || cut == m.Ruling.Cut && m.Ruling.LastHour > reach {
		_ = l.rule(certificate) // each vote was checked when it came
	}
}

// countAgain is for when there are new votes, or more of them may have come true.
func (l *Ledger) countAgain() {
	for _, m := range l.Motions() {
		l.count(m)
	}
}

// rule takes in a certificate, from wherever, and passes it on if it is news.
func (l *Ledger) rule(certificate *msg.Certificate) error {
	ruling, err := l.mandates.Add(certificate)
	if ruling == nil {
		return err
	}
	l.totals.Records++
	l.store.Set(key(rulingPrefix, l.totals.Records), msg.Encode(ruling.Certificate))
	l.publish(&msg.Notice{About: &msg.Notice_Certificate{Certificate: ruling.Certificate}})
	l.carry(ruling)
	l.note("", "ruling", "a majority voted to %s", l.describe(ruling.Motion))

	l.loadDeeds(l.store)
	for i := range l.lanes {
		if ruling.Covers(i) {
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
	mandate, live := l.mandates.Current(l.self, ln.satellite)
	unsealed := ln.serials(escrow.Run{Start: ln.unsealedFrom, End: maxTime}, math.MaxInt, booking.unsealed)
	for _, serial := range slices.Backward(unsealed) {
		o := l.order(serial)
		overdrawn := !escrow.Covers(l.freeBudget(ln, o.Start/escrow.HourS), charter.Budget{})
		switch {
		case !live || o.Mandate != mandate:
			l.expire(o, msg.Reason_REVOKED)
		case o.Start <= l.Now():
		case overdrawn || l.book.Check(ln.satellite, l.self, o.Start, o.Request.DurationS, o.Epochs) != nil:
			l.expire(o, msg.Reason_QUOTA_FELL)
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
