package ledger

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// dropPhantoms mends a ledger 42 whose time was set back after satellites were added. It then had each of those twice,
// and saved records of the doubles, which no Load can place. An order on a double can never have run, and expires.
func dropPhantoms(l *Ledger) {
	edition := &Ledger{charter: l.charter}
	if edition.loadRosters(l.store); len(edition.charter.Satellites) == len(l.charter.Satellites) {
		return
	}
	fleet := uint64(len(edition.charter.Satellites))
	witness.DropTestimoniesFrom(l.store, fleet)
	flight.DropSatellitesFrom(l.store, fleet)
	var changes []func() // a store can't be changed during a scan
	dropIfPhantom := func(satellite uint64, k []byte) {
		if k := slices.Clone(k); satellite >= fleet {
			changes = append(changes, func() { l.store.Delete(k) })
		}
	}
	for place, prefixes := range [][]byte{ // by which number of the key is the satellite
		{lanePrefix, spoilagePrefix, recorderPrefix, enquiryPrefix},
		{askedPrefix, aboardPrefix, deedPrefix, latePrefix, awaitedPrefix},
	} {
		for _, prefix := range prefixes {
			for k := range scan(l.store, prefix) {
				dropIfPhantom(keyNumber(k, place), k)
			}
		}
	}
	for k, deedKey := range scan(l.store, unsignedPrefix) {
		dropIfPhantom(keyNumber(deedKey, 1), k)
		dropIfPhantom(keyNumber(deedKey, 1), key(stalledPrefix, keyNumber(k, 0)))
	}
	for k, value := range scan(l.store, waitingPrefix) { // these have had no answer, so their desks send them again
		waiting := decode(value, new(Waiting))
		dropIfPhantom(uint64(max(waiting.Request.Satellite, 0)), k)
		for _, sighting := range waiting.Sightings {
			dropIfPhantom(uint64(sighting.Satellite), k)
		}
	}
	isPhantoms := func(c *msg.Contact) bool { return uint64(c.Satellite) >= fleet }
	for k, value := range scan(l.store, shelvedPrefix) {
		if k, t := slices.Clone(k), decode(value, new(msg.Timetable)); slices.ContainsFunc(t.Contacts, isPhantoms) {
			t.Contacts = slices.DeleteFunc(t.Contacts, isPhantoms)
			changes = append(changes, func() { l.store.Set(k, msg.Encode(t)) })
		}
	}
	for o := range records[Order](scan(l.store, livePrefix)) {
		if uint64(o.Satellite) >= fleet {
			changes = append(changes, func() { l.endOnPhantom(o) })
		}
	}
	for _, change := range changes {
		change()
	}
}

func (l *Ledger) endOnPhantom(o *Order) {
	if l.store.Delete(key(livePrefix, o.Filed())); o.State.Ended() {
		return
	}
	o.State, o.Reason, o.Cancelling = msg.State_EXPIRED, msg.Reason_NO_PASS, false
	o.History = append(o.History, &Event{State: o.State, At: l.Now()})
	l.store.Set(key(endedPrefix, o.Filed()), msg.Encode(o))
	l.file(o)
	l.copier.flush(l.store, l.totals, []*Order{o})
}
