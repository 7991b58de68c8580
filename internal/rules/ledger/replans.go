package ledger

// A timetable is published once and never changed. If a fresh orbit moves a pass, its nation publishes a replan, which lies
// over the timetable: for one hour and one satellite, its contacts count instead. The latest in the nation's log stands.

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func (c Contact) compare(other Contact) int {
	return cmp.Or(cmp.Compare(c.Start, other.Start), c.Station-other.Station, cmp.Compare(c.End, other.End))
}

func contactsOf(published []*msg.Contact) (contacts []Contact) {
	for _, c := range published {
		contacts = append(contacts, Contact{int(c.Station), c.Start, c.End})
	}
	return contacts
}

func (a Archive) replans(nation int, hour int64) iter.Seq[*msg.Replan] {
	return records[msg.Replan](a.Reader.Scan(key(replanPrefix, uint64(hour), uint64(nation)), key(replanPrefix, uint64(hour), uint64(nation)+1)))
}

// replanned returns a timetable's contacts as its nation's replans have left them.
func (a Archive) replanned(nation int, t *msg.Timetable) (contacts []*msg.Contact) {
	replaced := map[int32]bool{}
	for r := range a.replans(nation, t.GetHour()) {
		replaced[r.Satellite], contacts = true, append(contacts, r.Contacts...)
	}
	if len(replaced) == 0 {
		return t.GetContacts()
	}
	return append(slices.DeleteFunc(slices.Clone(t.Contacts), func(c *msg.Contact) bool { return replaced[c.Satellite] }), contacts...)
}

// Planned returns a nation's contacts that start in an hour, with its replans.
func (a Archive) Planned(nation int, hour int64) []*msg.Contact {
	return a.replanned(nation, a.Timetable(nation, hour))
}

// Flown returns a nation's timetable with its replans, and without the contacts that outages call off. It is nil if there is none.
func (a Archive) Flown(nation int, hour int64) *msg.Timetable {
	t := a.Timetable(nation, hour)
	if t == nil {
		return nil
	}
	outages := map[int32][]*msg.Closure{}
	for list := range records[msg.Closures](scan(a.Reader, closuresPrefix, uint64(msg.Closures_OUTAGES))) {
		outages[list.Subject] = list.Closures
	}
	calledOff := func(c *msg.Contact) bool { return pilot.CallsOff(outages[c.Station], c.Start, c.End) }
	return &msg.Timetable{Hour: hour, Contacts: slices.DeleteFunc(a.replanned(nation, t), calledOff)}
}

// OwnReplans changes whenever what the nation's stations were told to fly does.
func (l *Ledger) OwnReplans() uint64 { return l.totals.OwnReplans }

// ReplansFrom is the earliest start of a contact that may still be moved, or 0 if the nation can publish no replan now.
func (l *Ledger) ReplansFrom() int64 {
	if l.halted() || !l.totals.AllReadFlight {
		return 0
	}
	return l.near()
}

// Flies reports whether a contact with a satellite is expected to happen: no outage calls it off, and the orbit allows it.
func (l *Ledger) Flies(satellite int, c Contact) bool {
	return !l.closures.callOff(c) && l.lanes[satellite].sees(c) && !l.tooOldFor(&l.lanes[satellite], c)
}

// replanning reports whether a nation may yet move its contacts with a satellite. One whose contacts stay publishes nothing, so
// all are awaited for fittingS after fresh elements. After that a nation is awaited only while it has a contact ahead that the orbit rules out.
func (l *Ledger) replanning(ln *lane, nation int) bool {
	if o := l.orbits.inUse[ln.satellite]; o != nil && o.Since <= l.Now() && l.Now() < o.Since+fittingS {
		return true
	}
	return slices.ContainsFunc(ln.unseen, func(c Contact) bool {
		if c.Start < l.near() || l.charter.Station(c.Station).Nation != nation {
			return false
		}
		_, planned := slices.BinarySearchFunc(ln.contacts, c, Contact.compare)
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
		if err := l.checkTimetable(nation, &msg.Timetable{Hour: r.Hour, Contacts: r.Contacts}); err != nil {
			return err
		}
	}
	for _, r := range all.Replans {
		if r.Hour < l.Settled()/escrow.HourS-1 {
			continue
		}
		k := key(replanPrefix, uint64(r.Hour), uint64(nation), uint64(r.Satellite))
		if was, _ := l.store.Get(k); nation != l.self && r.SizeVT() > len(was) {
			l.chargeRecord(nation, r.SizeVT()-len(was))
		}
		if l.store.Set(k, msg.Encode(r)); r.Hour >= l.hour()-1 {
			l.indexReplan(nation, r, l.store)
		}
	}
	return nil
}

// indexReplan changes a lane's contacts. s is nil while the ledger is being loaded.
func (l *Ledger) indexReplan(nation int, r *msg.Replan, s store.Store) {
	ln, fresh := &l.lanes[r.Satellite], contactsOf(r.Contacts)
	ln.contacts = slices.DeleteFunc(ln.contacts, func(c Contact) bool {
		replaced := c.Start/escrow.HourS == r.Hour && l.charter.Stations[c.Station].Nation == nation
		if replaced && s != nil && c.End > l.Now() && !slices.Contains(fresh, c) {
			l.spoilage.suspect(s, ln, c.Start)
		}
		return replaced
	})
	ln.rest = rest{}
	l.indexContacts(r.Contacts)
	l.orbits.refitted = true
}

func (l *Ledger) loadReplans(r store.Reader) {
	for k, value := range scan(r, replanPrefix, uint64(max(l.hour()-1, 0))) {
		l.indexReplan(int(keyNumber(k, 1)), decode(value, new(msg.Replan)), nil)
	}
}

func (l *Ledger) forgetReplans(nation int) {
	var keys [][]byte
	for k := range scan(l.store, replanPrefix, uint64(max(l.hour()-1, 0))) {
		if int(keyNumber(k, 1)) == nation {
			keys = append(keys, slices.Clone(k))
		}
	}
	for _, k := range keys {
		l.store.Delete(k)
	}
	if keys != nil {
		l.reloadContacts()
	}
}

// Doubtful returns the satellites with which a chunk has a contact that a sky rules out. That is no fault if either
// nation has fresh elements, since the other may lack them. So it only has the leader recheck those satellites.
func Doubtful(c *charter.Charter, sky *orbit.Sky, fresh bool, chunk *msg.Chunk) (satellites []int32) {
	for _, entry := range chunk.Entries {
		notice := new(msg.Notice)
		if msg.Decode(entry, notice) != nil {
			continue
		}
		var contacts []*msg.Contact
		if t := notice.GetTimetable(); fresh || t.GetRefitted() {
			contacts = t.GetContacts()
		}
		for _, r := range notice.GetReplans().GetReplans() {
			contacts = append(contacts, r.Contacts...)
		}
		for _, contact := range contacts {
			if antenna.Unseen(c, sky, contact) {
				satellites = including(satellites, int(contact.Satellite))
			}
		}
	}
	return satellites
}
