package control

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestAStationThatExpectsTheImpossibleCostsOnlyItsOwnContacts(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 2, Stations: 4, Satellites: 24})
	if err != nil {
		t.Fatal(err)
	}
	const honest, broken = 0, 2
	hour := c.Start.Unix() / hourS
	planned := antenna.NewPlanner(c, 0).Hour(hour, nil)
	at := func(station int) []antenna.Contact {
		return slices.DeleteFunc(slices.Clone(planned), func(c antenna.Contact) bool { return c.Station != station })
	}
	for name, test := range map[string]struct {
		spoil func(*msg.Contact)
		want  []antenna.Contact
	}{
		"nothing wrong":     {func(*msg.Contact) {}, slices.Concat(at(honest), at(broken))},
		"no such satellite": {func(c *msg.Contact) { c.Satellite = 99 }, at(honest)},
		"no such antenna":   {func(c *msg.Contact) { c.Antenna = 99 }, at(honest)},
		"out of sight":      {func(c *msg.Contact) { c.Start, c.End = c.Start+1500, c.End+1500 }, at(honest)},
	} {
		s := newScheduler(NewLeader(LeaderConfig{Charter: c}))
		s.Expects(honest, antenna.Timetable(hour, at(honest)).Contacts)
		if _, all := s.streams.expectations(c.Stations, 0); all {
			t.Fatal("it would not wait for the second station")
		}
		said := antenna.Timetable(hour, at(broken)).Contacts
		test.spoil(said[0])
		s.Expects(broken, said)
		expected, all := s.streams.expectations(c.Stations, 0)
		if got := s.believable(hour, expected); !all || !slices.Equal(got, test.want) {
			t.Errorf("%s: it would keep %d contacts, want %d", name, len(got), len(test.want))
		}
	}
}
