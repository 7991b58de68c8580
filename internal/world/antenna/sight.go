package antenna

import (
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// OutOfSight reports whether a timetable that was planned by the charter's orbits has a contact which those rule out. It uses
// floating point, so machines may disagree on a false timetable, though never on a true one.
func OutOfSight(c *charter.Charter, t *msg.Timetable) bool {
	return !t.GetRefitted() && slices.ContainsFunc(t.GetContacts(), func(contact *msg.Contact) bool {
		return inCharter(c, contact) &&
			hidden(c, orbit.NewPropagator(c.Satellites[contact.Satellite].Orbit), contact, contact.Start, (contact.Start+contact.End)/2, contact.End-1)
	})
}

// Unseen reports whether a sky rules out a contact that may have been planned by other elements. A link needs only a part
// of its contact, so one counts as long as its middle is in sight.
func Unseen(c *charter.Charter, sky *orbit.Sky, contact *msg.Contact) bool {
	return inCharter(c, contact) && hidden(c, sky.Propagator(int(contact.Satellite)), contact, (contact.Start+contact.End)/2)
}

// inCharter reports whether a contact names a satellite, and a station in service. Any other is for the ledger to judge.
func inCharter(c *charter.Charter, contact *msg.Contact) bool {
	return !c.Station(int(contact.Station)).OutOfService && uint(contact.Satellite) < uint(len(c.Satellites))
}

func hidden(c *charter.Charter, flight *orbit.Propagator, contact *msg.Contact, times ...int64) bool {
	const slackDeg = 0.1     // for the rounding of the planner's machine
	const lastTime = 1 << 37 // far from overflow
	station := &c.Stations[contact.Station]
	site := orbit.Site{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg - slackDeg}
	return contact.Start < 0 || contact.End <= contact.Start || contact.End > lastTime || !flight.InView(site, times...)
}
