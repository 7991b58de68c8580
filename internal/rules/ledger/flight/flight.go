// Package flight is the part of a nation's ledger that says when each satellite passes over each station, and what may keep the two apart.
//
// It keeps every nation's timetables and their replans (timetables.go), blackouts and outages (closures.go), the
// elements by which the nation plans (orbits.go), and which satellites have stopped answering (hearings.go).
//
// It promises that all it has in memory can be loaded again from the store, unless a field says otherwise. A list of
// closures, a set of elements and a sky are replaced and never changed, so a caller may keep them.
// It knows nothing of orders or mandates: the ledger decides whose word counts, and what a change means for the orders.
package flight

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

// Its part of the ledger's store.
const (
	timetablePrefix = 't' // hour, nation: Timetable
	replanPrefix    = 'M' // hour, nation, satellite: Replan
	closuresPrefix  = 'E' // kind, satellite or station, nation: Closures
	orbitPrefix     = 'J' // satellite: OrbitInUse
	unseenPrefix    = '#' // satellite: a Recheck, with only its unseen contacts
	hearingPrefix   = 'I' // satellite: Hearing
)

// A Contact is a satellite's pass over a station that has an antenna for it.
type Contact struct {
	Station    int
	Start, End int64
}

// Compare orders contacts by start.
func (c Contact) Compare(other Contact) int {
	return cmp.Or(cmp.Compare(c.Start, other.Start), c.Station-other.Station, cmp.Compare(c.End, other.End))
}

// ContactsOf converts those of one satellite from the form in which they are published.
func ContactsOf(published []*msg.Contact) (contacts []Contact) {
	for _, c := range published {
		contacts = append(contacts, Contact{int(c.Station), c.Start, c.End})
	}
	return contacts
}

// DropSatellitesFrom deletes all that a store, which is not loaded, has about the satellites from some number on.
func DropSatellitesFrom(s store.Store, first uint64) {
	for _, prefix := range []byte{hearingPrefix, orbitPrefix, unseenPrefix} {
		for k := range keyspace.Scan(s, prefix, first) {
			s.Delete(k)
		}
	}
	for k := range keyspace.Scan(s, replanPrefix) {
		if keyspace.Number(k, 2) >= first {
			s.Delete(k)
		}
	}
	for k := range keyspace.Scan(s, closuresPrefix) {
		if keyspace.Number(k, 0) == uint64(msg.Closures_BLACKOUTS) && keyspace.Number(k, 1) >= first {
			s.Delete(k)
		}
	}
	dropped := func(c *msg.Contact) bool { return uint64(c.Satellite) >= first }
	for nation, t := range Timetables(s, 0) {
		if slices.ContainsFunc(t.Contacts, dropped) {
			t.Contacts = slices.DeleteFunc(t.Contacts, dropped)
			PutTimetable(s, nation, t)
		}
	}
}
