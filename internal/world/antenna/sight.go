package antenna

import (
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// OutOfSight reports whether a timetable has a contact in which the station can't see the satellite. It uses
// floating point, so machines may disagree on a false timetable, though never on a true one. A contact that
// names no station in service, or no satellite, is for the caller to judge.
func OutOfSight(c *charter.Charter, t *msg.Timetable) bool {
	const slackDeg = 0.1 // for the rounding of the planner's machine
	return slices.ContainsFunc(t.GetContacts(), func(contact *msg.Contact) bool {
		if c.Station(int(contact.Station)).OutOfService || uint(contact.Satellite) >= uint(len(c.Satellites)) {
			return false
		}
		station := &c.Stations[contact.Station]
		site := orbit.Site{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg - slackDeg}
		const lastTime = 1 << 37 // far from overflow
		return contact.Start < 0 || contact.End <= contact.Start || contact.End > lastTime ||
			!orbit.NewPropagator(c.Satellites[contact.Satellite].Orbit).InView(site, contact.Start, (contact.Start+contact.End)/2, contact.End-1)
	})
}
