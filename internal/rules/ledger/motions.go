package ledger

// Package governance keeps the motions and counts their votes. This file publishes what comes of that, and acts on each ruling.

import (
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/governance"
	"accord.example/boreal/internal/world/msg"
)

// Governance returns the motions as they stand now. The caller must use only the methods that take no store.
func (l *Ledger) Governance() governance.Council { return l.governance.At(l.Now(), l.rosters) }

func (l *Ledger) lapseVotes() {
	nearMisses, own := l.Governance().LapseVotes(l.store)
	for _, votes := range nearMisses {
		l.publishNearMiss(votes)
	}
	if own {
		l.touchAll() // a satellite in safe mode may be waiting to hear of it
	}
}

// forgetLapsed waits for every partner's timetable for this hour. A partner that had counted a lapsed vote would have published the certificate before that.
func (l *Ledger) forgetLapsed() {
	if !l.governance.HasLapsed() {
		return
	}
	for nation := range l.charter.Nations {
		if nation != l.self && l.archive().Timetable(nation, l.hour()) == nil {
			return
		}
	}
	l.Governance().ForgetLapsed(l.store, l.hour()-ScheduleHours)
}

// takeNearMiss takes in a partner's, and passes it on if it is news.
func (l *Ledger) takeNearMiss(votes *msg.Certificate) error {
	news, err := l.Governance().TakeNearMiss(l.store, votes)
	if news != nil {
		l.publishNearMiss(news)
	}
	return err
}

func (l *Ledger) publishNearMiss(votes *msg.Certificate) {
	l.publish(&msg.Notice{About: &msg.Notice_NearMiss{NearMiss: votes}})
}

// count makes a motion's certificate if votes alone can, and allow it. Every nation that sees a majority does
// so by itself, and waits for no other.
func (l *Ledger) count(m *governance.Motion) {
	if certificate := l.Governance().Certificate(m); certificate != nil {
		_ = l.rule(certificate) // each vote was checked when it came
	}
}

// countAgain counts every motion again, since there may be new votes.
func (l *Ledger) countAgain() {
	for _, m := range l.governance.Motions() {
		l.count(m)
	}
}

// rule takes in a certificate from any source. If it is new, the nation publishes it too, and
// judges again the orders that it bears on.
func (l *Ledger) rule(certificate *msg.Certificate) error {
	voices := l.mandates.Voices()
	ruling, err := l.governance.Rule(l.store, certificate, l.totals.Records+1)
	if ruling == nil {
		return err
	}
	l.contactsChanged() // a revoked partner's stations don't count
	l.totals.Records++
	l.publish(&msg.Notice{About: &msg.Notice_Certificate{Certificate: ruling.Certificate}})
	if assents := ruling.Certificate.Ruling; assents != nil {
		l.sequence.Decide(l.store, assents)
		l.note("", "ruling", "the nations signed ruling %d, to %s", assents.Place, l.Governance().Describe(ruling.Motion))
	} else {
		l.note("", "ruling", "a majority voted to %s", l.Governance().Describe(ruling.Motion))
	}
	l.awaitRevoked(ruling)
	l.yieldToLife(ruling)
	followAppeal(l, ruling.Motion)
	l.changeVoices(voices)
	l.governance.FindOpposition()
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

// followAppeal acts on a grant that may answer an appeal for other keepers: this site's, or that of another, which then has the mandate.
func followAppeal(l *Ledger, m *msg.Motion) {
	if int(m.Nation) != l.self || m.Kind != msg.Motion_GRANT || len(m.Satellites) > 0 {
		return
	}
	if did, superseded := l.copier.keepers.Granted(l.store, l.charter, l.self, m.Mandate, m.Reason); superseded {
		l.halt("the partners have voted that another site of this nation goes on, with other keepers")
		l.totals.Restored = true // or its empty segments would displace that site's
	} else if did != "" {
		l.note("", "keepers", "%s", did)
	}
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
	for _, m := range l.governance.Motions() {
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
	for _, votes := range l.governance.NearMisses() {
		l.publishNearMiss(votes)
	}
}
