package ledger

// Package witness says what a testimony is, and keeps them. This file gives the nation's testimony at each ruling, takes in that
// of its own witnesses, and works out from it which hours the nation may use again after a reinstatement.

import (
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/governance"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// testimoniesBytes is when a notice is full.
const testimoniesBytes = 32 << 10

// testify publishes the nation's record of a giver's deeds, on the satellites where a ruling has ended a mandate of that giver's.
func (l *Ledger) testify(giver int) {
	if len(l.mandates.Concerning(giver)) == 0 || !l.witnesses(giver) {
		return
	}
	newest := witness.Newest(l.store, giver, len(l.lanes), l.Settled()/escrow.HourS-witness.SlackHours)
	said, saidBytes, from := new(msg.Testimonies), 0, l.life.WitnessFromHour(l.charter.HorizonS)
	for satellite, hours := range newest {
		t := &msg.Testimony{Giver: int32(giver), Satellite: int32(satellite), Floor: l.mandates.Floor(giver, satellite), Newest: hours, FromHour: from}
		if t.Floor > escrow.FirstMandate && len(hours) <= witness.MostTestifiedHours {
			said.Testimonies, saidBytes = append(said.Testimonies, t), saidBytes+t.SizeVT()
			l.testimonies.Give(l.store, t)
		}
		if saidBytes >= testimoniesBytes || saidBytes > 0 && satellite == len(newest)-1 {
			l.publish(&msg.Notice{About: &msg.Notice_Testimonies{Testimonies: said}})
			said, saidBytes = new(msg.Testimonies), 0
		}
	}
}

// testifyAgain is for a giver that has been away for longer than the log is kept, and for the rulings that came during a halt.
func (l *Ledger) testifyAgain() {
	for giver := range l.charter.Nations {
		l.testify(giver)
	}
}

// takeTestimonies keeps those that are about this nation, one for each witness.
func (l *Ledger) takeTestimonies(from int, said *msg.Testimonies) error {
	for _, t := range said.GetTestimonies() {
		if int(t.Giver) != l.self {
			continue
		}
		if !slices.Contains(l.charter.Witnesses(l.self), from) || !witness.WellFormed(t, len(l.lanes), maxTime/escrow.HourS) {
			return errors.New("a testimony that is malformed, or not a witness's")
		}
		ln := &l.lanes[t.Satellite]
		if !l.supersedes(ln, t, l.testimonies.Heard(ln.satellite, from)) {
			continue
		}
		l.testimonies.Take(l.store, l.book, from, t)
		l.stir(ln.satellite)
		if ln.ReinstatedAs != 0 {
			l.touch(ln) // its segment names those that are awaited
		}
	}
	return nil
}

// supersedes reports whether a testimony says more than the one that is kept. The first at the highest floor stands, but
// a floor that only a change of key has raised is not worth any hours.
func (l *Ledger) supersedes(ln *lane, t, kept *msg.Testimony) bool {
	if t.Floor <= kept.GetFloor() {
		return t.Floor == kept.GetFloor() && t.FromHour < kept.GetFromHour()
	}
	mandate, live := l.mandates.Current(l.self, ln.satellite)
	serves := kept != nil && kept.Floor >= ln.ReinstatedAs && live && mandate >= t.Floor && !l.halted()
	return !serves || t.FromHour <= kept.FromHour
}

// acquit follows the publishing of a deed of the nation's own in a slot, which its witnesses may have named.
func (l *Ledger) acquit(slot escrow.Slot) {
	if l.testimonies.Acquit(l.store, l.book, slot) {
		l.stir(slot.Satellite)
	}
}

// acquitAgain follows a setting back. Testimonies may have come while the book lacked the hours that they name.
func (l *Ledger) acquitAgain() {
	for _, slot := range l.book.Slots() {
		l.acquit(slot)
	}
}

// noteReinstatement follows a ruling, which may have lifted a revocation of the nation's on a satellite.
func (l *Ledger) noteReinstatement(ln *lane) {
	mandate, _ := l.mandates.Current(l.self, ln.satellite)
	if from := l.mandates.Continues(l.self, ln.satellite, mandate); from > max(ln.ReinstatedFrom, escrow.FirstMandate) {
		ln.ReinstatedFrom, ln.ReinstatedAs, ln.SuspectToHour = from, mandate, maxTime/escrow.HourS
		l.saveLane(ln)
	}
}

// boundSuspicion waits for the turn of an hour, since a ruling may come while the ledger's time is days old.
func (l *Ledger) boundSuspicion(ln *lane) {
	if reached := l.horizon()/escrow.HourS + witness.SlackHours + governance.ClockSlackHours; ln.SuspectToHour > reached {
		ln.SuspectToHour = reached
		l.saveLane(ln)
	}
}

// Uncleared reports whether a thief may have given away the nation's quota in some hour of a satellite.
// The nation then neither grants on it, gives it nor borrows there. That happens only after a reinstatement, or in a new life.
func (l *Ledger) Uncleared(satellite int, hour int64) bool {
	return l.life.shares(satellite, hour) || l.mayBeGivenAway(&l.lanes[satellite], hour)
}

// mayBeGivenAway reports whether too few witnesses have cleared an hour.
func (l *Ledger) mayBeGivenAway(ln *lane, hour int64) bool {
	if ln.ReinstatedAs == 0 || hour > ln.SuspectToHour || len(l.charter.Nations) == 1 { // with no witness, no deed counts
		return false
	}
	return l.testimonies.Clearing(ln.satellite, hour, ln.ReinstatedAs) < l.charter.Quorum()
}

// Forgotten returns the hour before which too few of the nation's witnesses have a record to clear any of a satellite's,
// and those that have lost theirs. The hour is 0 if no such hour is still to come.
func (l *Ledger) Forgotten(satellite int) (toHour int64, by []int) {
	ln, from := &l.lanes[satellite], []int64{}
	if ln.ReinstatedAs == 0 || len(l.charter.Nations) == 1 {
		return 0, nil
	}
	for _, witness := range l.charter.Witnesses(l.self) {
		if t := l.testimonies.Heard(ln.satellite, witness); t.GetFloor() >= ln.ReinstatedAs && t.FromHour > l.hour() {
			from, by = append(from, t.FromHour), append(by, witness)
		} else {
			from = append(from, 0)
		}
	}
	slices.Sort(from)
	if toHour = min(from[l.charter.Quorum()-1], ln.SuspectToHour+1); toHour <= l.hour() {
		return 0, nil
	}
	return toHour, by
}

// reasonToTell is why an order has no window. One that is short of quota in its cleared hours may borrow or wait for that,
// but is not told that the nation lacks what its book shows in an uncleared one.
func (l *Ledger) reasonToTell(r *Request, p Placement) msg.Reason {
	for hour := p.Range.Start / escrow.HourS; p.Short() && hour <= (p.Range.End-r.DurationS)/escrow.HourS; hour++ {
		if l.Uncleared(p.Satellite, hour) &&
			escrow.Covers(escrow.Excess(l.book.Balance(p.Satellite, hour, l.self), l.lanes[p.Satellite].used(hour)), r.Budget()) {
			return msg.Reason_UNCLEARED
		}
	}
	return p.Reason
}
