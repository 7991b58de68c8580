package flight

// A timetable is published once and never changed. If a fresh orbit moves a pass, its nation publishes a replan, which lies
// over the timetable: for one hour and one satellite, its contacts count instead. The latest in the nation's log stands.

import (
	"errors"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// ScheduleHours is how far ahead a nation publishes its contacts.
const ScheduleHours = 48

// CheckTimetable says why no honest planner can have made a nation's timetable, if that is so. own says that the nation is the ledger's.
func CheckTimetable(accord *charter.Charter, nation int, own bool, t *msg.Timetable, hour int64) error {
	if t.Hour > hour+2*ScheduleHours {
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
		switch station := accord.Station(int(c.Station)); { // one that a roster adds may be heard of later
		case station.Nation != nation:
			return errors.New("a contact at a station that is not its nation's")
		case c.Satellite < 0 || int(c.Satellite) >= len(accord.Satellites):
			return errors.New("a contact with no satellite of the charter")
		case c.Start < 0 || c.Start/escrow.HourS != t.Hour || c.End <= c.Start || c.End > c.Start+escrow.HourS:
			return errors.New("a contact outside its timetable's hour")
		case counts[c.Station] > mostPerAntenna*station.Antennas && !station.OutOfService:
			return errors.New("more contacts than a station has antennas for")
		case named[id] > 1:
			return errors.New("one contact twice")
		case visits[c.Satellite] > mostPerSatellite && !own:
			return errors.New("more contacts with one satellite than an hour has passes")
		}
	}
	return nil
}

// Timetable returns a nation's for an hour, as it was published, or nil.
func Timetable(r store.Reader, nation int, hour int64) *msg.Timetable {
	if value, ok := r.Get(keyspace.Key(timetablePrefix, uint64(hour), uint64(nation))); ok {
		return keyspace.Decode(value, new(msg.Timetable))
	}
	return nil
}

// PutTimetable stores a nation's, in place of any other for that hour.
func PutTimetable(s store.Store, nation int, t *msg.Timetable) {
	s.Set(keyspace.Key(timetablePrefix, uint64(t.Hour), uint64(nation)), msg.Encode(t))
}

// Timetables yields all from an hour on, by hour, each with its nation.
func Timetables(r store.Reader, fromHour int64) iter.Seq2[int, *msg.Timetable] {
	return byNation[msg.Timetable](keyspace.Scan(r, timetablePrefix, uint64(max(fromHour, 0))))
}

// AllReplans is Timetables for the replans.
func AllReplans(r store.Reader, fromHour int64) iter.Seq2[int, *msg.Replan] {
	return byNation[msg.Replan](keyspace.Scan(r, replanPrefix, uint64(max(fromHour, 0))))
}

func byNation[T any, R interface {
	*T
	msg.Record
}](stored iter.Seq2[[]byte, []byte]) iter.Seq2[int, R] {
	return func(yield func(int, R) bool) {
		for k, value := range stored {
			if !yield(int(keyspace.Number(k, 1)), keyspace.Decode(value, R(new(T)))) {
				return
			}
		}
	}
}

// Hours yields those for which a nation has a timetable, from a given one on.
func Hours(r store.Reader, nation int, from int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for k := range keyspace.Scan(r, timetablePrefix, uint64(max(from, 0))) {
			if int(keyspace.Number(k, 1)) == nation && !yield(int64(keyspace.Number(k, 0))) {
				return
			}
		}
	}
}

// PutReplan stores a nation's, and returns how many bytes more it takes than the one that it replaces.
func PutReplan(s store.Store, nation int, r *msg.Replan) (moreBytes int) {
	k := keyspace.Key(replanPrefix, uint64(r.Hour), uint64(nation), uint64(r.Satellite))
	was, _ := s.Get(k)
	s.Set(k, msg.Encode(r))
	return r.SizeVT() - len(was)
}

// ForgetReplans deletes a nation's from an hour on, and reports whether there were any.
func ForgetReplans(s store.Store, nation int, fromHour int64) (some bool) {
	for k := range keyspace.Scan(s, replanPrefix, uint64(max(fromHour, 0))) {
		if int(keyspace.Number(k, 1)) == nation {
			s.Delete(k)
			some = true
		}
	}
	return some
}

// ForgetBefore deletes the timetables and replans of all hours before the given one.
func ForgetBefore(s store.Store, hour uint64) {
	for _, prefix := range []byte{timetablePrefix, replanPrefix} {
		s.DeleteRange(keyspace.Key(prefix), keyspace.Key(prefix, hour))
	}
}

// ForgetFrom deletes those of an hour and all later ones.
func ForgetFrom(s store.Store, hour uint64) {
	for _, prefix := range []byte{timetablePrefix, replanPrefix} {
		s.DeleteRange(keyspace.Key(prefix, hour), keyspace.Key(prefix+1))
	}
}

// Replans yields a nation's for an hour.
func Replans(r store.Reader, nation int, hour int64) iter.Seq[*msg.Replan] {
	return keyspace.Records[msg.Replan](r.Scan(keyspace.Key(replanPrefix, uint64(hour), uint64(nation)), keyspace.Key(replanPrefix, uint64(hour), uint64(nation)+1)))
}

// replanned returns a timetable's contacts as its nation's replans have left them.
func replanned(r store.Reader, nation int, t *msg.Timetable) (contacts []*msg.Contact) {
	replaced := map[int32]bool{}
	for replan := range Replans(r, nation, t.GetHour()) {
		replaced[replan.Satellite], contacts = true, append(contacts, replan.Contacts...)
	}
	if len(replaced) == 0 {
		return t.GetContacts()
	}
	return append(slices.DeleteFunc(slices.Clone(t.Contacts), func(c *msg.Contact) bool { return replaced[c.Satellite] }), contacts...)
}

// Planned returns a nation's contacts that start in an hour, with its replans.
func Planned(r store.Reader, nation int, hour int64) []*msg.Contact {
	return replanned(r, nation, Timetable(r, nation, hour))
}

// Flown returns a nation's timetable with its replans, and without the contacts that outages call off. It is nil if there is none.
func Flown(r store.Reader, nation int, hour int64) *msg.Timetable {
	t := Timetable(r, nation, hour)
	if t == nil {
		return nil
	}
	outages := map[int32][]*msg.Closure{}
	for list := range keyspace.Records[msg.Closures](keyspace.Scan(r, closuresPrefix, uint64(msg.Closures_OUTAGES))) {
		outages[list.Subject] = list.Closures
	}
	calledOff := func(c *msg.Contact) bool { return pilot.CallsOff(outages[c.Station], c.Start, c.End) }
	return &msg.Timetable{Hour: hour, Contacts: slices.DeleteFunc(replanned(r, nation, t), calledOff)}
}

// RuledOut returns the satellites with which a chunk has a contact that a sky rules out. That is no fault if either
// nation has fresh elements, since the other may lack them. So it only has the leader recheck those satellites.
func RuledOut(c *charter.Charter, sky *orbit.Sky, fresh bool, chunk *msg.Chunk) (satellites []int32) {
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
				satellites = append(satellites, contact.Satellite)
			}
		}
	}
	slices.Sort(satellites)
	return slices.Compact(satellites)
}
