package ledger

import (
	"slices"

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
	var changes []func()                   // a store can't be changed during a scan
	for place, prefixes := range [][]byte{ // by which number of the key is the satellite
		{lanePrefix, hearingPrefix, orbitPrefix, spoilagePrefix, unseenPrefix, recorderPrefix, enquiryPrefix, testimonyPrefix},
		{askedPrefix, aboardPrefix},
		{replanPrefix},
	} {
		for _, prefix := range prefixes {
			for k := range scan(l.store, prefix) {
				if k := slices.Clone(k); keyNumber(k, place) >= fleet {
					changes = append(changes, func() { l.store.Delete(k) })
				}
			}
		}
	}
	isPhantoms := func(c *msg.Contact) bool { return uint64(c.Satellite) >= fleet }
	for _, prefix := range []byte{timetablePrefix, shelvedPrefix} {
		for k, value := range scan(l.store, prefix) {
			if k, t := slices.Clone(k), decode(value, new(msg.Timetable)); slices.ContainsFunc(t.Contacts, isPhantoms) {
				t.Contacts = slices.DeleteFunc(t.Contacts, isPhantoms)
				changes = append(changes, func() { l.store.Set(k, msg.Encode(t)) })
			}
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
}
