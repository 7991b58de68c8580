package control

// A nation that has lost its ledger has lost its timetables too, and a fresh plan would move most
// contacts. But its stations still have the next hours', and partners' orders count on those. So a new
// life waits for its stations to say what they expect, and keeps that.

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// stationsAnswerWithin is how long a new life waits for a silent station. It takes no order meanwhile.
const stationsAnswerWithin = 3 * unreachableAfter

// Expects takes a station's word for the contacts that it has been given.
func (ld *Leader) Expects(station int, contacts []*msg.Contact) {
	contacts = slices.DeleteFunc(contacts, func(c *msg.Contact) bool { return int(c.Station) != station })
	ld.streams.mu.Lock()
	defer ld.streams.mu.Unlock()
	ld.streams.to[station].expected = &msg.Timetable{Contacts: contacts}
}

// expectations returns what each of a nation's stations has said that it expects, and whether all have spoken.
func (ls *stationStreams) expectations(stations []charter.Station, nation int) (said [][]antenna.Contact, all bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	all = true
	for i := range stations {
		if stations[i].Nation == nation && stations[i].InService() {
			said, all = append(said, antenna.Contacts(ls.to[i].expected)), all && ls.to[i].expected != nil
		}
	}
	return said, all
}

// inherit returns the contacts that stations expect in the hour. It adds those of the hours before and
// after to around, so that no new contact takes their antennas.
func (s *scheduler) inherit(expected [][]antenna.Contact, around []antenna.Contact) (inherited, _ []antenna.Contact) {
	return s.believable(s.hour, expected), slices.Concat(around, s.believable(s.hour-1, expected), s.believable(s.hour+1, expected))
}

// believable picks an hour's contacts from what each station expects. Partners would refuse a whole
// timetable for one impossible contact, so a station that has any, by an old disk or a lie, is passed over.
func (s *scheduler) believable(hour int64, expected [][]antenna.Contact) (contacts []antenna.Contact) {
	for _, ofStation := range expected {
		more := slices.DeleteFunc(slices.Clone(ofStation), func(c antenna.Contact) bool { return c.Start/escrow.HourS != hour })
		own, with := antenna.Timetable(hour, more), slices.Concat(contacts, more)
		if antenna.CheckForm(s.edition, s.config.Nation, own) == nil && antenna.CheckPlan(s.edition, antenna.Timetable(hour, with)) == nil && antenna.InSight(s.edition, own) {
			contacts = with
		}
	}
	return contacts
}
