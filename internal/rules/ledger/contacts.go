package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"math"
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
	// commandBytes is what a command is allowed on the uplink, with its target and
	// its epochs.
	commandBytes = 80
	// noStations stands for how far a nation has published, if it has no contacts to publish.
	noStations = -1
)

// A Contact is a satellite's pass over a station that has an antenna for it.
type Contact struct {
	Station    int
	Start, End int64
}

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
		switch stations := l.charter.Stations; {
		case c.Station < 0 || int(c.Station) >= len(stations) || stations[c.Station].Nation != nation:
			return errors.New("a contact at a station that is not its nation's")
		case c.Satellite < 0 || int(c.Satellite) >= len(l.lanes):
			return errors.New("a contact with no satellite of the charter")
		case c.Start < 0 || c.Start/escrow.HourS != t.Hour || c.End <= c.Start || c.End > c.Start+escrow.HourS:
			return errors.New("a contact outside its timetable's hour")
		case counts[c.Station] > mostPerAntenna*stations[c.Station].Antennas:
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
	l.contactsRevision = l.totals.Revision
	for _, c := range t.Contacts {
		ln, contact := &l.lanes[c.Satellite], Contact{int(c.Station), c.Start, c.End}
		i, _ := slices.BinarySearchFunc(ln.contacts, contact, func(a, b Contact) int {
			return cmp.Or(cmp.Compare(a.Start, b.Start), a.Station-b.Station, cmp.Compare(a.End, b.End))
		})
		ln.contacts = slices.Insert(ln.contacts, i, contact)
	}
}

func (l *Ledger) loadContacts(r store.Reader) {
	l.publishedTo = slices.Repeat([]int64{noStations}, len(l.charter.Nations))
	for _, station := range l.charter.Stations {
		l.publishedTo[station.Nation] = 0
	}
	for k, value := range scan(r, timetablePrefix, uint64(max(l.hour()-1, 0))) {
		l.indexTimetable(int(keyNumber(k, 1)), decode(value, new(msg.Timetable)))
	}
}

// survey notes which stations the leader can't reach.
func (l *Ledger) survey(unreachable []int32) {
	l.contactsRevision = l.totals.Revision
	l.totals.Unreachable, l.unreachable = unreachable, make([]bool, len(l.charter.Stations))
	for _, station := range unreachable {
		l.unreachable[station] = true
	}
}

// doubtOldNews follows a time without a leader. A station that was lost, or lacked contacts, may be well by now.
// So neither a grant nor a refusal counts on it until the next survey.
func (l *Ledger) doubtOldNews() {
	var doubted []int32
	for station, unreachable := range l.unreachable {
		if unreachable || l.LastStart(station) != 0 {
			doubted = append(doubted, int32(station))
		}
	}
	l.survey(doubted)
	l.totals.Doubted, l.totals.LastStarts = doubted, nil
}

// Reachable reports whether the nation's leader could reach a station at its last survey.
func (l *Ledger) Reachable(station int) bool { return !l.unreachable[station] }

// Lost reports whether a station is unreachable, and no longer in doubt.
func (l *Ledger) Lost(station int) bool {
	return l.unreachable[station] && !slices.Contains(l.totals.Doubted, int32(station))
}

// LastStart is the start of the last contact that a station will fly, or 0 if it has named none.
func (l *Ledger) LastStart(station int) int64 {
	if station < len(l.totals.LastStarts) {
		return l.totals.LastStarts[station]
	}
	return 0
}

// DoubtsStations reports whether any unreachable station may not be lost after all.
func (l *Ledger) DoubtsStations() bool { return len(l.totals.Doubted) > 0 }

// MayReach reports whether a new command could make a contact that ends by a time, over a station that is not lost.
func (l *Ledger) MayReach(satellite int, by int64) bool {
	return slices.ContainsFunc(l.Contacts(satellite), func(c Contact) bool { return c.Start >= l.soonest() && c.End <= by && !l.Lost(c.Station) })
}

// ScheduledTo is the first hour for which the nation has no timetable of its own.
func (l *Ledger) ScheduledTo() int64 { return l.totals.ScheduledTo }

// NextToSchedule is the hour to plan next. Each plan follows from those before it, so the hours that went by in an outage or
// a leap are planned too, unless they are too many. A restored ledger plans them all. Only so does it come to the
// contacts that the lost one published, on which partners have granted.
func (l *Ledger) NextToSchedule() int64 {
	if next := l.totals.ScheduledTo; l.replans() || next != 0 && l.hour()-next <= catchUpHours {
		return next
	}
	return l.hour()
}

// replans reports whether a lost ledger may have planned the next hour.
func (l *Ledger) replans() bool {
	t := l.totals
	return t.ScheduledTo != 0 && (t.Restored || l.life.Began != 0 && t.ScheduledTo <= l.life.Began/escrow.HourS+ScheduleHours)
}

// Contacts returns every nation's contacts with a satellite, by start, from the
// last hour on. The slice is the ledger's own.
func (l *Ledger) Contacts(satellite int) []Contact { return l.lanes[satellite].contacts }

// soonest is the earliest start of a contact that a new command could make.
func (l *Ledger) soonest() int64 { return l.Now() + l.totals.NoticeS + l.charter.CutoffS }

// usable yields, by start, the contacts that a new command could still be sent through. Their
// stations can be counted on, and their cutoffs are at least a notice away.
func (l *Ledger) usable(ln *lane) iter.Seq[Contact] {
	return func(yield func(Contact) bool) {
		soonest := l.soonest()
		for _, c := range ln.contacts {
			if c.Start >= soonest && l.countsOn(ln, c) && !yield(c) {
				return
			}
		}
	}
}

// countsOn reports whether a grant may rest on a contact.
func (l *Ledger) countsOn(ln *lane, c Contact) bool {
	return l.reaches(c) && l.stationKnows(c) && l.carries(l.charter.Stations[c.Station].Nation, ln)
}

// reaches reports whether the nation can expect to get a segment to a contact's station in time.
func (l *Ledger) reaches(c Contact) bool {
	return !l.unreachable[c.Station] || l.hopes.has(hopeStations) || l.hopes.has(hopeDoubted) && !l.Lost(c.Station)
}

// stationKnows reports whether a contact's station has been told of it by its own nation.
func (l *Ledger) stationKnows(c Contact) bool {
	last := l.LastStart(c.Station)
	return last == 0 || c.Start <= last || l.hopes.has(hopeTimetables)
}

// carries reports whether a nation's stations count for a satellite. A partner that has been revoked there has no reason left to keep its timetable.
func (l *Ledger) carries(nation int, ln *lane) bool {
	_, live := l.mandates.Current(nation, ln.satellite)
	return live || nation == l.self
}

// Earliest is the first second at which a new order could run on a satellite:
// the end of a contact that it can still make. Allowing the whole contact, not
// just its first seconds, leaves time to try again if the link drops.
func (l *Ledger) Earliest(satellite int) int64 { return l.firstEnd(&l.lanes[satellite], 0) }

// firstEnd is the soonest end of a usable contact that starts at a time or later.
func (l *Ledger) firstEnd(ln *lane, from int64) int64 {
	end := l.hopedEnd(ln)
	for c := range l.usable(ln) {
		if c.Start >= end {
			break
		}
		if c.Start >= from {
			end = min(end, c.End)
		}
	}
	return end
}

// noteSealed must follow touch. It notes an order that no contact of the nation's own can take up, since a cut leaves only those.
func (l *Ledger) noteSealed(ln *lane, start int64) {
	for c := range l.usable(ln) {
		if c.Start >= start {
			break
		}
		if c.End <= start && l.owns(c) {
			return
		}
	}
	ln.exposedIn, ln.exposedTo = ln.revision, max(ln.exposedTo, start)
}

// assuredFrom is the soonest time by which a new command has had a contact over the nation's own stations, or over those of two partners.
func (l *Ledger) assuredFrom(ln *lane) int64 {
	from, firstEnd, firstNation := int64(maxTime), int64(maxTime), -1
	for c := range l.usable(ln) {
		nation := l.charter.Stations[c.Station].Nation
		switch {
		case c.Start >= from:
			return from
		case c.Start < l.soonest()+l.delayS:
			continue
		case nation == l.self:
			from = min(from, c.End)
		case nation != firstNation:
			from = min(from, max(c.End, firstEnd))
		}
		if c.End < firstEnd {
			firstEnd, firstNation = c.End, nation
		}
	}
	return from
}

// near returns the latest start of a contact that counts as close. Its cutoff is within three
// notices, so its segment must be on its way.
func (l *Ledger) near() int64 { return l.Now() + l.charter.CutoffS + 3*l.totals.NoticeS }

func (l *Ledger) owns(c Contact) bool { return l.charter.Stations[c.Station].Nation == l.self }

// roomBytes is the nation's share of what a contact can carry.
func (l *Ledger) roomBytes(c Contact) int {
	return int(min(l.charter.Part(l.self, l.charter.UplinkBytes(c.End-c.Start)), msg.MaxSegmentBytes))
}

// lastContact returns the last usable contact that ends by a window's start. It is the last chance
// of every window that starts before until, when the next contact ends. A grant counts on that
// contact alone, and leaves earlier ones as slack. If known is false, the window lies beyond the
// timetables, and a later contact may yet be published.
func (l *Ledger) lastContact(ln *lane, start int64) (last Contact, until int64, known bool) {
	until = maxTime
	for c := range l.usable(ln) {
		switch {
		case c.Start >= until:
			return last, until, true
		case c.End > start:
			until = min(until, c.End)
		case c.End > last.End:
			last = c
		}
	}
	return last, until, start < l.totals.ScheduledTo*escrow.HourS
}

// crowded reports whether a contact is already the last chance of as many commands as the nation's
// share of it can carry.
func (l *Ledger) crowded(ln *lane, c Contact, until int64) bool {
	room := l.roomBytes(c) / commandBytes
	if ln.unconfirmed < room || until-c.End < int64(room) {
		return false
	}
	return len(ln.serials(escrow.Run{Start: c.End, End: until}, math.MaxInt, booking.unconfirmed)) >= room
}
