package ledger

import (
	"bytes"
	"errors"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

const (
	// ScheduleHours is how far ahead a nation publishes its contacts.
	ScheduleHours = 48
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
	var hours []uint64
	for k := range scan(l.store, timetablePrefix, uint64(l.hour()+2*ScheduleHours+1)) {
		if int(keyNumber(k, 1)) == l.self {
			hours = append(hours, keyNumber(k, 0))
		}
	}
	for _, hour := range hours {
		l.store.Set(key(shelvedPrefix, hour), msg.Encode(l.archive().Timetable(l.self, int64(hour))))
	}
}

// republishTimetables follows a setting back. Partners turned down those that were too far ahead when they came.
func (l *Ledger) republishTimetables() {
	for hour := l.hour(); hour <= l.hour()+2*ScheduleHours; hour++ {
		if t := l.archive().Timetable(l.self, hour); t != nil {
			l.publish(&msg.Notice{About: &msg.Notice_Timetable{Timetable: t}})
		}
		if replans := slices.Collect(l.archive().replans(l.self, hour)); replans != nil {
			l.publish(&msg.Notice{About: &msg.Notice_Replans{Replans: &msg.Replans{Replans: replans}}})
		}
	}
}

// firstScheduled returns the first hour that has a timetable of the nation's own, or the present one if that is earlier.
func (l *Ledger) firstScheduled() int64 {
	for k := range scan(l.store, timetablePrefix) {
		if int(keyNumber(k, 1)) == l.self {
			return min(int64(keyNumber(k, 0)), l.hour())
		}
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
	if err := l.checkTimetable(nation, t); err != nil {
		return err
	}
	k := key(timetablePrefix, uint64(t.Hour), uint64(nation))
	if first, known := l.store.Get(k); known && !l.dropDoubted(nation, t.Hour) {
		if bytes.Equal(first, msg.Encode(t)) {
			return nil
		}
		l.keepRival(nation, t)
		return errors.New("a second timetable for one hour")
	}
	l.store.Set(k, msg.Encode(t))
	if nation != l.self {
		l.chargeRecord(nation, t.SizeVT())
	} else {
		l.copier.noteTimetable(t.Hour)
	}
	if t.Hour >= l.hour()-1 {
		l.indexTimetable(nation, t)
		for r := range l.archive().replans(nation, t.Hour) {
			l.indexReplan(nation, r, nil)
		}
	}
	return nil
}

func (l *Ledger) checkTimetable(nation int, t *msg.Timetable) error {
	if t.Hour > l.hour()+2*ScheduleHours {
		return errors.New("a timetable for an hour that is too far ahead")
	}
	// A planner leaves 20 minutes between two contacts with a satellite, so it makes three at most.
	// Each one is a try in the search for a window.
	const mostPerAntenna, mostPerSatellite = 60, 4
	// Lists' cursors and stations' reports know a contact by these three.
	type name struct {
		station, satellite int32
		start              int64
	}
	counts, visits, named := map[int32]int{}, map[int32]int{}, map[name]int{}
	for _, c := range t.Contacts {
		id := name{c.Station, c.Satellite, c.Start}
		counts[c.Station]++
		visits[c.Satellite]++
		named[id]++
		switch station := l.charter.Station(int(c.Station)); { // one that a roster adds may be heard of later
		case station.Nation != nation:
			return errors.New("a contact at a station that is not its nation's")
		case c.Satellite < 0 || int(c.Satellite) >= len(l.lanes):
			return errors.New("a contact with no satellite of the charter")
		case c.Start < 0 || c.Start/escrow.HourS != t.Hour || c.End <= c.Start || c.End > c.Start+escrow.HourS:
			return errors.New("a contact outside its timetable's hour")
		case counts[c.Station] > mostPerAntenna*station.Antennas && !station.OutOfService:
			return errors.New("more contacts than a station has antennas for")
		case named[id] > 1:
			return errors.New("one contact twice")
		case visits[c.Satellite] > mostPerSatellite && nation != l.self:
			return errors.New("more contacts with one satellite than an hour has passes")
		}
	}
	return nil
}

func (l *Ledger) indexTimetable(nation int, t *msg.Timetable) {
	if l.publishedTo[nation] != noStations {
		l.publishedTo[nation] = max(l.publishedTo[nation], t.Hour+1)
	}
	l.orbits.refitted = l.orbits.refitted || t.Refitted
	l.indexContacts(t.Contacts)
}

func (l *Ledger) indexContacts(contacts []*msg.Contact) {
	l.contactsRevision = l.totals.Revision
	for _, c := range contacts {
		if l.charter.Station(int(c.Station)).OutOfService {
			continue
		}
		ln, contact := &l.lanes[c.Satellite], Contact{int(c.Station), c.Start, c.End}
		i, _ := slices.BinarySearchFunc(ln.contacts, contact, Contact.compare)
		ln.contacts = slices.Insert(ln.contacts, i, contact)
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
	for k, value := range scan(r, timetablePrefix, uint64(max(l.hour()-1, 0))) {
		l.indexTimetable(int(keyNumber(k, 1)), decode(value, new(msg.Timetable)))
	}
	l.loadReplans(r)
}
