package ledger

// A copy of a partner's log may be a thief's fork, from a place that nobody knows. When the partner disowns it, or a
// checkpoint skips past its end, what only that log said must go too. The log that is read next says all of it that is true.
// Deeds and certificates stay, since others have signed them, and a thief's votes lapse with its key.

import (
	"maps"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// forgetWord drops a partner's terms, testimonies, count of deeds and refused timetables, and its arrivals in the hours that the book has.
func (l *Ledger) forgetWord(nation int) {
	l.terms[nation], l.totals.SaidDeed[nation] = DefaultPolicy().terms(), 0
	l.store.Delete(key(termsPrefix, uint64(nation)))
	l.store.Delete(wireKey(nation))

	l.takeRivals(nation)
	l.forgetFlight(nation)

	if l.lostItsRecord(nation) {
		return
	}
	maps.DeleteFunc(l.heard, func(way route, _ word) bool { return int(way.receiver) == nation })
	l.hearsay.reviewAll(l)
	l.dropArrivals(uint64(nation), uint64(max(l.hour()-1, 0)), math.MaxUint64)
	l.testimonies.Forget(l.store, nation)
}

// lostItsRecord reports whether the last ruling on a partner was a new life, and none has said that its key was stolen.
// What it had testified then stands, since the new life can't say it again. So does its word on the deeds that had arrived.
func (l *Ledger) lostItsRecord(nation int) bool {
	life := l.newestLifeOf(nation)
	return life != nil && !slices.ContainsFunc(l.mandates.Concerning(nation), func(r *escrow.Ruling) bool {
		return r.Motion.Kind == msg.Motion_REVOKE || r.Motion.Mandate > life.Motion.Mandate
	})
}

// allowNewTimetables lets each of a partner's timetables be replaced once. They count until then: most are
// true, and orders would be refused for want of their contacts.
func (l *Ledger) allowNewTimetables(nation int) {
	for hour := range flight.Hours(l.store, nation, l.Settled()/escrow.HourS-1) {
		l.store.Set(key(replaceablePrefix, uint64(hour), uint64(nation)), []byte{})
	}
}

// dropReplaceable takes a timetable's contacts out of the lanes if it is in doubt, and reports whether it was.
func (l *Ledger) dropReplaceable(nation int, hour int64) bool {
	k := key(replaceablePrefix, uint64(hour), uint64(nation))
	if _, doubted := l.store.Get(k); !doubted {
		return false
	}
	l.store.Delete(k)
	for _, c := range l.archive().Timetable(nation, hour).GetContacts() {
		ln, gone := &l.lanes[c.Satellite], Contact{Station: int(c.Station), Start: c.Start, End: c.End}
		ln.contacts = slices.DeleteFunc(ln.contacts, func(other Contact) bool { return other == gone })
		ln.rest = rest{}
	}
	return true
}

// keepRival saves a partner's second timetable for an hour, since the first may turn out to be a thief's.
func (l *Ledger) keepRival(nation int, t *msg.Timetable) {
	if nation != l.self {
		l.store.Set(key(rivalPrefix, uint64(t.Hour), uint64(nation)), msg.Encode(t))
		l.chargeRecord(nation, t.SizeVT())
	}
}

// takeRivals removes and returns a partner's refused timetables. They all come from our present copy of its log.
func (l *Ledger) takeRivals(nation int) (rivals []*msg.Timetable) {
	for k, value := range scan(l.store, rivalPrefix) {
		if int(keyNumber(k, 1)) == nation {
			rivals = append(rivals, decode(value, new(msg.Timetable)))
		}
	}
	for _, t := range rivals {
		l.store.Delete(key(rivalPrefix, uint64(t.Hour), uint64(nation)))
	}
	return rivals
}

// followNewVoice acts once a partner's new key has signed our copy of its log. That copy is then the true one, and a
// checkpoint may have skipped a thief's fork on the way to it. So the timetables that were refused now count, and the rest
// are in doubt. This happens once for each new key, or a partner could change its timetables at will.
func (l *Ledger) followNewVoice(nation int) {
	k := key(newVoicePrefix, uint64(nation))
	if _, awaited := l.store.Get(k); !awaited || logOf(nation, msg.Log_AUTHORITY).Unendorsed(l.store, l.mandates.Voices().Of(nation)) {
		return
	}
	l.store.Delete(k)
	l.allowNewTimetables(nation)
	for _, t := range l.takeRivals(nation) {
		_ = l.addTimetable(nation, t) // it is too far ahead only if the time has been set back
	}
}
