package ledger

// Package flight stores the replans, by which a nation moves its contacts after a fresh orbit. This file checks and
// publishes them, and lays them over the contacts in the lanes.

import (
	"errors"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// OwnReplans changes whenever what the nation's stations were told to fly does.
func (l *Ledger) OwnReplans() uint64 { return l.totals.OwnReplans }

// ReplansFrom is the earliest start of a contact that may still be moved, or 0 if the nation can publish no replan now.
func (l *Ledger) ReplansFrom() int64 {
	if l.halted() {
		return 0
	}
	return l.near()
}

// Flies reports whether a contact with a satellite is expected to happen: no outage calls it off, and the orbit allows it.
func (l *Ledger) Flies(satellite int, c Contact) bool {
	return !l.closures.CallOff(c) && l.lanes[satellite].sees(c)
}

// replanning reports whether a nation may yet move its contacts with a satellite. One whose contacts stay publishes nothing, so
// all are awaited for fittingS after fresh elements. After that a nation is awaited only while it has a contact ahead that the orbit rules out.
func (l *Ledger) replanning(ln *lane, nation int) bool {
	if o := l.orbits.Fresh(ln.satellite); o != nil && o.Since <= l.Now() && l.Now() < o.Since+fittingS {
		return true
	}
	return slices.ContainsFunc(ln.unseen, func(c Contact) bool {
		if c.Start < l.near() || l.charter.Station(c.Station).Nation != nation {
			return false
		}
		_, planned := slices.BinarySearchFunc(ln.contacts, c, Contact.Compare)
		return planned
	})
}

// replan takes in and publishes the nation's own.
func (l *Ledger) replan(all *msg.Replans) error {
	err := l.mayPublishFlight()
	if err == nil {
		err = l.takeReplans(l.self, all)
	}
	if err == nil {
		l.totals.OwnReplans++
		l.publish(&msg.Notice{About: &msg.Notice_Replans{Replans: all}})
	}
	return err
}

func (l *Ledger) takeReplans(nation int, all *msg.Replans) error {
	for _, r := range all.Replans {
		if r.Satellite < 0 || int(r.Satellite) >= len(l.lanes) || slices.ContainsFunc(r.Contacts, func(c *msg.Contact) bool { return c.Satellite != r.Satellite }) {
			return errors.New("a replan that is not for one satellite of the charter")
		}
		if err := flight.CheckTimetable(l.charter, nation, nation == l.self, &msg.Timetable{Hour: r.Hour, Contacts: r.Contacts}, l.hour()); err != nil {
			return err
		}
	}
	for _, r := range all.Replans {
		if r.Hour < l.Settled()/escrow.HourS-1 {
			continue
		}
		if moreBytes := flight.PutReplan(l.store, nation, r); nation != l.self && moreBytes > 0 {
			l.chargeRecord(nation, moreBytes)
		}
		if r.Hour >= l.hour()-1 {
			l.indexReplan(nation, r, l.store)
		}
	}
	return nil
}

// indexReplan changes a lane's contacts. s is nil while the ledger is being loaded.
func (l *Ledger) indexReplan(nation int, r *msg.Replan, s store.Store) {
	ln, fresh := &l.lanes[r.Satellite], flight.ContactsOf(r.Contacts)
	ln.contacts = slices.DeleteFunc(ln.contacts, func(c Contact) bool {
		replaced := c.Start/escrow.HourS == r.Hour && l.charter.Stations[c.Station].Nation == nation
		if replaced && s != nil && c.End > l.Now() && !slices.Contains(fresh, c) {
			l.spoilage.suspect(s, ln, c.Start)
		}
		return replaced
	})
	ln.rest = rest{}
	l.indexContacts(r.Contacts, insertContact)
	l.orbits.NoteRefitted()
}
