package ledger

// A copy of a partner's log may be a thief's fork, from a place that nobody knows. When the partner disowns it, or a
// checkpoint skips past its end, what only that log said must go too. The log that is read next says all of it that is true.
// Deeds and certificates stay, since others have signed them, and a thief's votes lapse with its key.

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/escrow"
)

// forgetWord drops a partner's terms, testimonies and count of deeds, and its arrivals in the hours that the book has.
func (l *Ledger) forgetWord(nation int) {
	l.terms[nation], l.totals.SaidDeed[nation] = DefaultPolicy().terms(), 0
	l.store.Delete(key(termsPrefix, uint64(nation)))

	maps.DeleteFunc(l.heard, func(way route, _ uint64) bool { return int(way.receiver) == nation })
	l.store.DeleteRange(key(heardPrefix, uint64(nation), uint64(max(l.hour()-1, 0))), key(heardPrefix, uint64(nation)+1))

	for i := range l.lanes {
		if ln := &l.lanes[i]; ln.testimonies[nation] != nil {
			delete(ln.testimonies, nation)
			l.store.Delete(key(testimonyPrefix, uint64(i), uint64(nation)))
		}
	}
}

// doubtTimetables lets each of a partner's timetables be replaced once. They count until then: most are
// true, and orders would be refused for want of their contacts.
func (l *Ledger) doubtTimetables(nation int) {
	var hours []uint64
	for k := range scan(l.store, timetablePrefix, uint64(max(l.Settled()/escrow.HourS-1, 0))) {
		if int(keyNumber(k, 1)) == nation {
			hours = append(hours, keyNumber(k, 0))
		}
	}
	for _, hour := range hours {
		l.store.Set(key(doubtedPrefix, hour, uint64(nation)), []byte{})
	}
}

// dropDoubted takes a timetable's contacts out of the lanes if it is in doubt, and reports whether it was.
func (l *Ledger) dropDoubted(nation int, hour int64) bool {
	k := key(doubtedPrefix, uint64(hour), uint64(nation))
	if _, doubted := l.store.Get(k); !doubted {
		return false
	}
	l.store.Delete(k)
	for _, c := range l.archive().Timetable(nation, hour).GetContacts() {
		ln, gone := &l.lanes[c.Satellite], Contact{int(c.Station), c.Start, c.End}
		ln.contacts = slices.DeleteFunc(ln.contacts, func(other Contact) bool { return other == gone })
	}
	return true
}
