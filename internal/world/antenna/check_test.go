package antenna

import (
	"cmp"
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestEveryPlanPassesTheChecks(t *testing.T) {
	for _, size := range []charter.Size{{}, {Nations: 3, Stations: 3, Satellites: 6}, {Nations: 2, Stations: 4, Satellites: 300, Antennas: 2}} {
		c := reference(t, size)
		for nation := range c.Nations {
			hours := map[int64][]Contact{}
			for _, contact := range schedule(c, nation, 6) {
				hours[contact.Start/3600] = append(hours[contact.Start/3600], contact)
			}
			for hour, contacts := range hours {
				timetable := Timetable(hour, contacts)
				if err := cmp.Or(CheckForm(c, nation, timetable), CheckPlan(c, timetable)); err != nil || !InSight(c, timetable) {
					t.Errorf("%+v, nation %d, hour %d: %v, in sight %v", size, nation, hour, err, InSight(c, timetable))
				}
			}
		}
	}
}

func TestContactsThatCouldNotHappenAreFound(t *testing.T) {
	c := reference(t, charter.Size{})
	first := schedule(c, 0, 1)[0]
	for name, forge := range map[string]func(*Contact) []Contact{
		"at another's station":   func(c *Contact) []Contact { c.Station++; return nil },
		"too long":               func(c *Contact) []Contact { c.End = c.Start + LongestS + 1; return nil },
		"too short":              func(c *Contact) []Contact { c.End = c.Start + shortestS - 1; return nil },
		"on no antenna":          func(c *Contact) []Contact { c.Antenna = 4; return nil },
		"on a busy antenna":      func(c *Contact) []Contact { other := *c; other.Satellite++; return []Contact{other} },
		"with a satellite twice": func(c *Contact) []Contact { other := *c; other.Antenna ^= 1; return []Contact{other} },
	} {
		contact := first
		more := forge(&contact)
		timetable := Timetable(first.Start/3600, append(more, contact))
		if CheckForm(c, 0, timetable) == nil && CheckPlan(c, timetable) == nil {
			t.Errorf("a contact %s passes", name)
		}
	}
	late := &msg.Contact{Station: int32(first.Station), Satellite: int32(first.Satellite), Start: first.Start + 900, End: first.End + 900}
	if InSight(c, &msg.Timetable{Contacts: []*msg.Contact{late}}) {
		t.Error("a contact a quarter of an hour after its pass is in sight")
	}
}

func BenchmarkInSight(b *testing.B) {
	c := reference(b, charter.Size{})
	timetable := Timetable(0, schedule(c, 0, 1))
	for b.Loop() {
		InSight(c, timetable)
	}
	b.ReportMetric(float64(len(timetable.Contacts)), "contacts")
}
