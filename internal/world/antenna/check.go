package antenna

import (
	"cmp"
	"errors"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// CheckForm says what is wrong with a nation's timetable, if it names a station that is not the
// nation's, no satellite, or an impossible time. The other checks need one that has passed this.
func CheckForm(c *charter.Charter, nation int, t *msg.Timetable) error {
	for _, contact := range t.Contacts {
		switch station := int(contact.Station); {
		case station < 0 || station >= len(c.Stations) || c.Stations[station].Nation != nation || c.Stations[station].Vacant():
			return errors.New("a contact at a station that is not its nation's")
		case contact.Satellite < 0 || int(contact.Satellite) >= len(c.Satellites):
			return errors.New("a contact with no satellite of the charter")
		case contact.Start < 0 || contact.Start/3600 != t.Hour || contact.End <= contact.Start || contact.End > contact.Start+LongestS:
			return errors.New("a contact that starts outside its timetable's hour, or is too long")
		}
	}
	return nil
}

// CheckPlan says why no Planner could have made a timetable, if that shows without the orbits. One
// that passes has at most three contacts with each satellite.
func CheckPlan(c *charter.Charter, t *msg.Timetable) error {
	type antenna struct{ station, number int32 }
	freeFrom, restedFrom := map[antenna]int64{}, map[int32]int64{}
	for _, contact := range slices.SortedFunc(slices.Values(t.Contacts), func(a, b *msg.Contact) int { return cmp.Compare(a.Start, b.Start) }) {
		used := antenna{contact.Station, contact.Antenna}
		switch {
		case contact.End-contact.Start < shortestS:
			return errors.New("a contact that is too short")
		case used.number < 0 || int(used.number) >= c.Stations[used.station].Antennas || contact.Start < freeFrom[used]:
			return errors.New("a contact for which its station has no antenna free")
		case contact.Start < restedFrom[contact.Satellite]:
			return errors.New("a contact too soon after another with the same satellite")
		}
		freeFrom[used], restedFrom[contact.Satellite] = contact.End, contact.End+restS
	}
	return nil
}

// InSight reports whether each contact's station sees its satellite, at its start and at its end. It
// uses floating point, so machines may disagree on a false timetable, though never on a true one.
// It passes over refitted contacts, whose elements the caller may not have.
func InSight(c *charter.Charter, t *msg.Timetable) bool {
	const slackDeg = 0.1 // for the rounding of the planner's machine
	return !slices.ContainsFunc(t.Contacts, func(contact *msg.Contact) bool {
		station := &c.Stations[contact.Station]
		site := orbit.Site{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg - slackDeg}
		return !contact.Refitted && !orbit.NewPropagator(c.Satellites[contact.Satellite].Orbit).InView(site, contact.Start, contact.End)
	})
}
