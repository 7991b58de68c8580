package ledger

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"sort"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const (
	// ScheduleHours is how far ahead a nation publishes its contacts.
	ScheduleHours = 48
	// commandBytes is what a command is allowed on the uplink, with its target and
	// its epochs.
	commandBytes = 80
)

// A Contact is a satellite's pass over a station that has an antenna for it.
type Contact struct {
	Station    int
	Start, End int64
}

// schedule takes in and publishes the nation's own contacts for an hour.
func (l *Ledger) schedule(t *msg.Timetable) error {
	if t.Revision > 0 {
		return l.revise(t)
	}
	if t.Hour < l.totals.ScheduledTo {
		return nil
	}
	if next := l.firstUnscheduled(t.Hour); next > t.Hour {
		l.totals.ScheduledTo = next
		return nil
	}
	if err := l.publishTimetable(t); err != nil {
		return err
	}
	l.totals.ScheduledTo = l.firstUnscheduled(t.Hour + 1)
	return nil
}

// revise replaces one of the nation's own timetables. Stations have sealed the contacts whose
// cutoffs have come, so those must be as they were.
func (l *Ledger) revise(t *msg.Timetable) error {
	sealed := func(t *msg.Timetable) []antenna.Contact {
		return slices.DeleteFunc(antenna.Contacts(t), func(c antenna.Contact) bool { return c.Start-l.charter.CutoffS > l.Now() })
	}
	if was := l.archive().Timetable(l.self, t.Hour); was == nil || t.Revision != was.Revision+1 || !slices.Equal(sealed(was), sealed(t)) {
		return errors.New("another revision of the timetable, or a cutoff, has come first")
	}
	l.revisedAt = l.totals.Batches
	return l.publishTimetable(t)
}

func (l *Ledger) publishTimetable(t *msg.Timetable) error {
	t.Generation = l.charter.Nations[l.self].Generation()
	notice := &msg.Notice{About: &msg.Notice_Timetable{Timetable: t}}
	if notice.SizeVT() > chain.MaxEntryBytes {
		return errors.New("the nation has more contacts in an hour than it can publish")
	}
	if err := l.addTimetable(l.self, t); err != nil {
		return err
	}
	l.publish(notice)
	return nil
}

// firstUnscheduled returns the first hour, from the given one on, for which the nation has no timetable. Later hours
// can have one already if the time was set back.
func (l *Ledger) firstUnscheduled(hour int64) int64 {
	for l.archive().Timetable(l.self, hour) != nil {
		hour++
	}
	return hour
}

func (l *Ledger) addTimetable(nation int, t *msg.Timetable) error {
	// Ignore a timetable under a replaced key. Its nation publishes it again under the new key, if it is genuine.
	generation := l.charter.Nations[nation].Generation()
	if t.Hour < l.hour()-1 || t.Generation < generation {
		return nil
	}
	if t.Generation > generation {
		return errors.New("a timetable under a key that its nation has not been given")
	}
	if err := l.checkTimetable(nation, t); err != nil {
		return err
	}
	was := l.archive().Timetable(nation, t.Hour)
	if was != nil && t.Generation == was.Generation && t.Revision <= was.Revision {
		return errors.New("a second timetable for one hour")
	}
	l.store.Set(key(timetablePrefix, uint64(t.Hour), uint64(nation)), msg.Encode(t))
	if was == nil {
		l.indexContacts(antenna.Contacts(t))
	} else {
		l.reindex(antenna.Contacts(was), antenna.Contacts(t))
	}
	return nil
}

func (l *Ledger) checkTimetable(nation int, t *msg.Timetable) error {
	if t.Hour > l.hour()+2*ScheduleHours {
		return errors.New("a timetable for an hour that is too far ahead")
	}
	if err := antenna.CheckForm(l.charter, nation, t); err != nil || nation == l.self {
		return err
	}
	return antenna.CheckPlan(l.charter, t)
}

func (l *Ledger) indexContacts(contacts []antenna.Contact) {
	l.contactsRevision = l.totals.Batches
	for _, c := range contacts {
		ln, contact := &l.lanes[c.Satellite], Contact{c.Station, c.Start, c.End}
		i, _ := slices.BinarySearchFunc(ln.contacts, contact, compareContacts)
		ln.contacts = slices.Insert(ln.contacts, i, contact)
		l.noteContact(c)
	}
}

func compareContacts(a, b Contact) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), a.Station-b.Station, cmp.Compare(a.End, b.End))
}

// reindex takes in a revision, and reviews the lanes that it gives or costs a contact.
func (l *Ledger) reindex(was, now []antenna.Contact) {
	gone, added := except(was, now), except(now, was)
	for _, c := range gone {
		ln := &l.lanes[c.Satellite]
		if i, found := slices.BinarySearchFunc(ln.contacts, Contact{c.Station, c.Start, c.End}, compareContacts); found {
			ln.contacts = slices.Delete(ln.contacts, i, i+1)
		}
		l.noteContact(c)
	}
	l.indexContacts(added)
	for _, c := range slices.Concat(gone, added) {
		if ln := &l.lanes[c.Satellite]; ln.unconfirmed > 0 {
			l.startReview(ln)
		}
	}
}

func except(contacts, others []antenna.Contact) []antenna.Contact {
	among := make(map[antenna.Contact]bool, len(others))
	for _, c := range others {
		among[c] = true
	}
	return slices.DeleteFunc(slices.Clone(contacts), func(c antenna.Contact) bool { return among[c] })
}

// Sky has the orbits that the nation now plans by. It never changes, so the caller may keep it.
func (l *Ledger) Sky() *orbit.Sky { return l.sky }

// Conditions returns what the nation's timetables must fit. The caller may keep them.
func (l *Ledger) Conditions() antenna.Conditions {
	return antenna.Conditions{Sky: l.sky, Outages: l.antennaOutages()}
}

// ConditionsRevision rises whenever the Conditions change. It is 0 while they are the charter's.
func (l *Ledger) ConditionsRevision() uint64 { return l.totals.ConditionsRevision }

// RevisedAt changes whenever one of the nation's own timetables is revised.
func (l *Ledger) RevisedAt() uint64 { return l.revisedAt }

func (l *Ledger) loadContacts(r store.Reader) {
	for _, value := range scan(r, timetablePrefix, uint64(max(l.hour()-1, 0))) {
		l.indexContacts(antenna.Contacts(decode(value, new(msg.Timetable))))
	}
}

// setUnreachable notes which stations the leader can't reach.
func (l *Ledger) setUnreachable(unreachable []int32) {
	l.contactsRevision = l.totals.Batches
	l.totals.Unreachable, l.unreachable = unreachable, make([]bool, len(l.charter.Stations))
	for station := range l.unreachable {
		l.unreachable[station] = !l.charter.Stations[station].InService()
	}
	for _, station := range unreachable {
		l.unreachable[station] = true
	}
}

// Reachable reports whether the nation's leader could reach a station, as of its last tick.
func (l *Ledger) Reachable(station int) bool { return !l.unreachable[station] }

// ScheduledTo is the first hour for which the nation has no timetable of its own.
func (l *Ledger) ScheduledTo() int64 { return l.totals.ScheduledTo }

// Contacts returns every nation's contacts with a satellite, by start, from the
// last hour on. The slice is the ledger's own.
func (l *Ledger) Contacts(satellite int) []Contact { return l.lanes[satellite].contacts }

// soonest is the earliest start of a contact that a new command could make.
func (l *Ledger) soonest() int64 { return l.Now() + l.totals.NoticeS + l.charter.CutoffS }

// dependable reports whether a grant may count on a contact. The orbit must allow it, and its station must be
// reachable. A partner's station doesn't count if that partner's mandate on the satellite is revoked.
func (l *Ledger) dependable(ln *lane, c Contact) bool {
	if l.unreachable[c.Station] || ln.flight.unseen(c) {
		return false
	}
	_, live := l.mandates.Current(l.charter.Stations[c.Station].Nation, ln.satellite)
	return live || l.owns(c)
}

// contactsFrom returns the index of the first contact that starts at a time or later. It searches from
// the front, since a tick asks this of every lane, and for one of the first few.
func (ln *lane) contactsFrom(t int64) int {
	end := 4
	for end < len(ln.contacts) && ln.contacts[end-1].Start < t {
		end *= 2
	}
	return sort.Search(min(end, len(ln.contacts)), func(i int) bool { return ln.contacts[i].Start >= t })
}

// usable yields, by start, the contacts from a time on that a new command could still be sent
// through. They are dependable, and their cutoffs are at least a notice away.
func (l *Ledger) usable(ln *lane, from int64) iter.Seq[Contact] {
	return func(yield func(Contact) bool) {
		for _, c := range ln.contacts[ln.contactsFrom(max(from, l.soonest())):] {
			if l.dependable(ln, c) && !yield(c) {
				return
			}
		}
	}
}

// Earliest is the first second at which a new order could run on a satellite:
// a slew after the end of a contact that it can still make. Allowing the whole contact, not
// just its first seconds, leaves time to try again if the link drops.
func (l *Ledger) Earliest(satellite int) int64 { return l.firstEnd(&l.lanes[satellite], 0) }

// firstEnd is the soonest that work could start after a usable contact that starts at a time or later.
func (l *Ledger) firstEnd(ln *lane, from int64) int64 {
	end := int64(maxTime)
	for c := range l.usable(ln, from) {
		if c.Start >= end {
			break
		}
		end = min(end, c.End+ln.slewS)
	}
	return end
}

// near returns the latest start of a contact that counts as close. Its cutoff is within three
// notices, so its segment must be on its way.
func (l *Ledger) near() int64 { return l.Now() + l.charter.CutoffS + 3*l.totals.NoticeS }

func (l *Ledger) owns(c Contact) bool { return l.charter.Stations[c.Station].Nation == l.self }

// roomBytes is the nation's share of what a contact can carry.
func (l *Ledger) roomBytes(satellite int, c Contact) int {
	return int(min(l.book.Charter().UplinkPart(satellite, l.self, c.Start, l.charter.UplinkBytes(c.End-c.Start)), msg.MaxSegmentBytes))
}

// lastContact returns the last usable contact that ends before a window's slew begins. A grant counts on that contact
// alone, and leaves earlier ones as slack. It is also the last chance for every other window that starts before
// until, which is a slew after the end of the next contact. If known is false, the window lies beyond the timetables,
// and a later contact may yet be published.
func (l *Ledger) lastContact(ln *lane, start int64) (last Contact, until int64, known bool) {
	for _, c := range slices.Backward(ln.contacts[:ln.contactsFrom(start)]) {
		if c.Start < l.soonest() || c.Start+antenna.LongestS < last.End {
			break
		}
		if last.End <= c.End && c.End+ln.slewS <= start && l.dependable(ln, c) {
			last = c
		}
	}
	until = maxTime
	for c := range l.usable(ln, start-ln.slewS-antenna.LongestS) {
		if c.Start >= until {
			return last, until, true
		}
		if ready := c.End + ln.slewS; ready > start {
			until = min(until, ready)
		}
	}
	return last, until, start < l.totals.ScheduledTo*escrow.HourS
}

// crowded reports whether a contact is already the last chance of as many commands as the nation's
// share of it can carry.
func (l *Ledger) crowded(q *windowSearch, ln *lane, c Contact, until int64) bool {
	room := l.roomBytes(ln.satellite, c) / commandBytes
	if ln.unconfirmed < room || until-c.End < int64(room) {
		return false
	}
	return len(ln.serials(escrow.Run{Start: c.End, End: until}, room, func(b booking) bool {
		q.steps++
		return b.unconfirmed()
	})) >= room
}
