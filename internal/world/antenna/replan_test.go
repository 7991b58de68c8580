package antenna

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const replannedHours = 12

// delayed returns a charter in which the first so many satellites are late, and those satellites.
func delayed(c *charter.Charter, satellites int, by time.Duration) (*charter.Charter, map[int]bool) {
	late, moved := c.Edition(), map[int]bool{}
	late.Satellites = slices.Clone(c.Satellites)
	for i := range satellites {
		late.Satellites[i].Orbit.Epoch, moved[i] = c.Satellites[i].Orbit.Epoch.Add(by), true
	}
	return late, moved
}

func apply(contacts []Contact, replans []*msg.Replan) []Contact {
	replaced, fresh := map[visit]bool{}, []Contact(nil)
	for _, r := range replans {
		replaced[visit{r.Hour, int(r.Satellite)}], fresh = true, append(fresh, Contacts(r.Contacts)...)
	}
	contacts = append(slices.DeleteFunc(slices.Clone(contacts), func(c Contact) bool { return replaced[c.visit()] }), fresh...)
	slices.SortFunc(contacts, byStart)
	return contacts
}

func TestAReplanMovesOnlyWhatItMust(t *testing.T) {
	c := reference(t, charter.Size{})
	published, from := schedule(c, 0, replannedHours), c.Start.Unix()
	for _, test := range []struct {
		satellites  int
		by          time.Duration
		keptPercent int
	}{
		{240, 3 * time.Second, 100}, {1, 200 * time.Second, 90}, {240, time.Minute, 90}, {240, 30 * time.Minute, 90},
		{1, 30 * time.Minute, 15}, // a limit: the antennas are busy in all its new passes
	} {
		late, moved := delayed(c, test.satellites, test.by)
		replans := NewPlanner(c, 0).Flying(late.NewSky()).Replan(moved, published, published, from, from/3600+replannedHours)
		after := apply(published, replans)
		count := func(contacts []Contact) int {
			return len(slices.DeleteFunc(slices.Clone(contacts), func(c Contact) bool { return !moved[c.Satellite] }))
		}
		t.Logf("%d satellites late by %v: %d replans, and %d contacts become %d", test.satellites, test.by, len(replans), count(published), count(after))
		if (test.by < driftS*time.Second) != (len(replans) == 0) || 100*count(after) < test.keptPercent*count(published) ||
			slices.ContainsFunc(replans, func(r *msg.Replan) bool { return !moved[int(r.Satellite)] }) {
			t.Error("that is too many replans or too few contacts")
		}
		checkApart(t, late, after)

		if again := NewPlanner(late, 0).Replan(moved, after, published, from, from/3600+replannedHours); count(apply(after, again)) < count(after) {
			t.Errorf("a new leader loses contacts, in %d replans", len(again))
		}
		restored := apply(after, NewPlanner(c, 0).Replan(moved, after, published, from, from/3600+replannedHours))
		if checkApart(t, c, restored); 10*count(restored) < 9*count(published) {
			t.Errorf("the first elements bring back only %d contacts", count(restored))
		}
	}
}

// checkApart wants contacts, which are in order, to be in sight, and to share no antenna and no satellite.
func checkApart(t *testing.T, c *charter.Charter, contacts []Contact) {
	antennaFree, satelliteFree := map[[2]int]int64{}, map[int]int64{}
	for _, contact := range contacts {
		antenna, station := [2]int{contact.Station, contact.Antenna}, c.Stations[contact.Station]
		site := orbit.Site{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg}
		if contact.Start < antennaFree[antenna] || contact.Start < satelliteFree[contact.Satellite] || contact.End-contact.Start < shortestS ||
			!orbit.NewPropagator(c.Satellites[contact.Satellite].Orbit).InView(site, contact.Start+driftS, contact.End-driftS) {
			t.Fatalf("%+v can't be flown", contact)
		}
		antennaFree[antenna], satelliteFree[contact.Satellite] = contact.End+slewS, contact.End+restS
	}
}
