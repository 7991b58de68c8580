package antenna

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// ahead moves some satellites along their tracks.
func ahead(c *charter.Charter, deg float64, satellites ...int) *orbit.Sky {
	fresh := map[int]orbit.Elements{}
	for _, satellite := range satellites {
		e := c.Satellites[satellite].Orbit
		e.AnomalyDeg += deg
		fresh[satellite] = e
	}
	return c.NewSky().With(fresh)
}

// reviseAll revises the hours in turn, as a leader does.
func reviseAll(p *Planner, contacts []Contact, from int64) []Contact {
	for hour, last := contacts[0].Start/3600, contacts[len(contacts)-1].Start/3600; hour <= last; hour++ {
		inHour := func(c Contact) bool { return c.Start/3600 == hour }
		planned := slices.DeleteFunc(slices.Clone(contacts), func(c Contact) bool { return !inHour(c) })
		around := slices.DeleteFunc(slices.Clone(contacts), inHour)
		contacts = append(around, p.Revise(hour, planned, around, from)...)
	}
	slices.SortFunc(contacts, byStart)
	return contacts
}

func gone(was, now []Contact) []Contact {
	return slices.DeleteFunc(slices.Clone(was), func(c Contact) bool { return slices.Contains(now, c) })
}

func TestARevisionMovesOnlyWhatItMust(t *testing.T) {
	const nation, hours = 2, 6
	c := reference(t, charter.Size{Antennas: 10}) // the usual four are all busy, and have no room for an outage's contacts
	was, from := schedule(c, nation, hours), c.Start.Unix()+1800
	outage := Outage{Station: 9, Start: c.Start.Unix(), End: c.Start.Unix() + 3*3600}
	for name, test := range map[string]struct {
		Conditions
		mayMove    func(Contact) bool
		leastMoved int
	}{
		"a day's drift": {Conditions{Sky: ahead(c, 0.03, 0, 1, 2, 3, 4, 5, 6, 7)}, func(Contact) bool { return false }, 0},
		"a burn":        {Conditions{Sky: ahead(c, 12, 17)}, func(c Contact) bool { return c.Satellite == 17 }, 3},
		"an outage":     {Conditions{c.NewSky(), []Outage{outage}}, func(c Contact) bool { return c.Station == 9 && c.Start < outage.End }, 30},
	} {
		t.Run(name, func(t *testing.T) {
			p := NewPlanner(c, nation).WithConditions(test.Conditions)
			now := reviseAll(p, was, from)
			moved, added := gone(was, now), gone(now, was)
			var afresh []Contact
			for hour := range int64(hours) {
				afresh = append(afresh, p.Hour(c.Start.Unix()/3600+hour, afresh)...)
			}
			t.Logf("of %d contacts, %d are gone and %d are new; planning afresh would lose %d", len(was), len(moved), len(added), len(gone(was, afresh)))
			if len(moved) < test.leastMoved || len(added) < len(moved)*2/3 {
				t.Error("too few contacts were moved")
			}
			for _, contact := range moved {
				if contact.Start < from || !test.mayMove(contact) {
					t.Errorf("%+v should have stayed", contact)
				}
			}
			for _, contact := range added {
				if contact.Start < from || contact.Refitted != (name == "a burn" && contact.Satellite == 17) {
					t.Errorf("%+v is too soon, or wrongly marked", contact)
				}
			}
			for _, contact := range slices.Concat(now, afresh) {
				if contact.Start >= from && !p.keepable(contact) {
					t.Errorf("%+v can't be kept", contact)
				}
			}
			// One timetable of all the hours shows a clash across their borders too.
			if all := Timetable(0, now); CheckPlan(c, all) != nil || !InSight(c, all) {
				t.Errorf("partners would refuse it: %v", CheckPlan(c, all))
			}
			if again := reviseAll(p, now, from); !slices.Equal(again, now) {
				t.Errorf("a second revision adds %v", gone(again, now))
			}
		})
	}
}

func BenchmarkRevisingAnHour(b *testing.B) {
	c := reference(b, charter.Size{})
	was, p := schedule(c, 2, 8), NewPlanner(c, 2).WithConditions(Conditions{Sky: ahead(c, 12, 17)})
	for b.Loop() {
		reviseAll(p, was, 0)
	}
	b.ReportMetric(float64(b.Elapsed().Milliseconds())/float64(8*b.N), "ms/hour")
}
