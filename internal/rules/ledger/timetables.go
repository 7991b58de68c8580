package ledger

import (
	"bytes"
	"errors"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

const (
	// ScheduleHours is how far ahead a nation publishes its contacts.
	ScheduleHours = flight.ScheduleHours
	// catchUpHours bounds the past hours that a nation plans before it is ready.
	catchUpHours = 30 * 24
	// noStations stands for how far a nation has published, if it has no contacts to publish.
	noStations = -1
)

// schedule takes in and publishes the nation's own contacts for an hour.
func (l *Ledger) schedule(t *msg.Timetable) error {
	if t.Hour < l.totals.ScheduledTo {
		return nil
	}
	if next := l.firstUnscheduled(t.Hour); next > t.Hour { // it was scheduled before the time was set back
		l.totals.ScheduledTo = next
		return nil
	}
	if shelved, ok := l.store.Get(key(shelvedPrefix, uint64(t.Hour))); ok {
		t = decode(shelved, new(msg.Timetable))
	}
	notice := &msg.Notice{About: &msg.Notice_Timetable{Timetable: t}}
	if notice.SizeVT() > chain.MaxEntryBytes {
		return errors.New("the nation has more contacts in an hour than it can publish")
	}
	if err := l.addTimetable(l.self, t); err != nil {
		return err
	}
	if t.Hour >= l.hour()-1 || l.replans() { // the others are published if the time is set back to them
		l.publish(notice)
	}
	l.totals.ScheduledTo = l.firstUnscheduled(t.Hour + 1)
	return nil
}

// shelveTimetables copies those of the nation's own that a setting back has left too far ahead, until their hours are
// planned again. A partner that reads the log late takes them, so no others may be published for those hours.
func (l *Ledger) shelveTimetables() {
	for hour := range flight.Hours(l.store, l.self, l.hour()+2*ScheduleHours+1) {
		l.store.Set(key(shelvedPrefix, uint64(hour)), msg.Encode(l.archive().Timetable(l.self, hour)))
	}
}

// republishTimetables follows a setting back. Partners turned down those that were too far ahead when they came.
func (l *Ledger) republishTimetables() {
	for hour := l.hour(); hour <= l.hour()+2*ScheduleHours; hour++ {
		if t := l.archive().Timetable(l.self, hour); t != nil {
			l.publish(&msg.Notice{About: &msg.Notice_Timetable{Timetable: t}})
		}
		if replans := slices.Collect(flight.Replans(l.store, l.self, hour)); replans != nil {
			l.publish(&msg.Notice{About: &msg.Notice_Replans{Replans: &msg.Replans{Replans: replans}}})
		}
	}
}

// firstScheduled returns the first hour that has a timetable of the nation's own, or the present one if that is earlier.
func (l *Ledger) firstScheduled() int64 {
	for hour := range flight.Hours(l.store, l.self, 0) {
		return min(hour, l.hour())
	}
	return l.hour()
}

// lastScheduled returns the last hour, up to a given one, that has a timetable of the nation's own. If none is
// near enough to catch up from, it returns the given one.
func (l *Ledger) lastScheduled(by int64) int64 {
	for hour := by; hour >= by-catchUpHours; hour-- {
		if l.archive().Timetable(l.self, hour) != nil {
			return hour
		}
	}
	return by
}

// firstUnscheduled returns the first hour, from a given one on, without a timetable of the nation's own.
func (l *Ledger) firstUnscheduled(hour int64) int64 {
	for l.archive().Timetable(l.self, hour) != nil {
		hour++
	}
	return hour
}

func (l *Ledger) addTimetable(nation int, t *msg.Timetable) error {
	if t.Hour < l.Settled()/escrow.HourS-1 && nation != l.self {
		return nil
	}
	if err := flight.CheckTimetable(l.charter, nation, nation == l.self, t, l.hour()); err != nil {
		return err
	}
	if first := l.archive().Timetable(nation, t.Hour); first != nil && !l.dropReplaceable(nation, t.Hour) {
		if bytes.Equal(msg.Encode(first), msg.Encode(t)) {
			return nil
		}
		l.keepRival(nation, t)
		return errors.New("a second timetable for one hour")
	}
	flight.PutTimetable(l.store, nation, t)
	if nation != l.self {
		l.chargeRecord(nation, t.SizeVT())
	} else {
		l.copier.noteTimetable(t.Hour)
	}
	if t.Hour >= l.hour()-1 {
		l.indexTimetable(nation, t, insertContact)
		for r := range flight.Replans(l.store, nation, t.Hour) {
			l.indexReplan(nation, r, nil)
		}
	}
	return nil
}

func (l *Ledger) indexTimetable(nation int, t *msg.Timetable, add func([]Contact, Contact) []Contact) {
	if l.publishedTo[nation] != noStations {
		l.publishedTo[nation] = max(l.publishedTo[nation], t.Hour+1)
	}
	if t.Refitted {
		l.orbits.NoteRefitted()
	}
	l.indexContacts(t.Contacts, add)
}

func insertContact(sorted []Contact, c Contact) []Contact {
	i, _ := slices.BinarySearchFunc(sorted, c, Contact.Compare)
	return slices.Insert(sorted, i, c)
}

func (l *Ledger) indexContacts(contacts []*msg.Contact, add func([]Contact, Contact) []Contact) {
	l.contactsRevision = l.totals.Revision
	for _, c := range contacts {
		if l.charter.Station(int(c.Station)).OutOfService {
			continue
		}
		ln := &l.lanes[c.Satellite]
		ln.contacts = add(ln.contacts, Contact{Station: int(c.Station), Start: c.Start, End: c.End})
		if c.Start < ln.rest.looksTo {
			ln.rest = rest{}
		}
	}
}

func (l *Ledger) reloadContacts() {
	for i := range l.lanes {
		l.lanes[i].contacts = nil
	}
	l.loadContacts(l.store)
	l.contactsChanged()
}

func (l *Ledger) loadContacts(r store.Reader) {
	l.publishedTo = slices.Repeat([]int64{noStations}, len(l.charter.Nations))
	for _, station := range l.charter.StationsInService() {
		l.publishedTo[station.Nation] = 0
	}
	for nation, t := range flight.Timetables(r, l.hour()-1) {
		l.indexTimetable(nation, t, func(all []Contact, c Contact) []Contact { return append(all, c) })
	}
	for i := range l.lanes { // once, since a large Accord has over a million
		slices.SortFunc(l.lanes[i].contacts, Contact.Compare)
	}
	for nation, replan := range flight.AllReplans(r, l.hour()-1) {
		l.indexReplan(nation, replan, nil)
	}
}
