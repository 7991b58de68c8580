package reference

import (
	"slices"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

// The reference needs no vote and no restart: every nation has a change in the instant that it is due.

// withRoomFor returns a charter that already has all that the steps add. A nation with no share and no station
// changes nothing for the others, and a satellite counts as retired until it is added.
func withRoomFor(c *charter.Charter, steps []workload.Step) *charter.Charter {
	if len(steps) == 0 {
		return c
	}
	return c.Amended(func(next *charter.Charter) {
		for _, step := range steps {
			switch step.Do {
			case workload.AdmitNation:
				next.Nations = append(next.Nations, charter.Nation{})
			case workload.GiveShare: // it changes no hour before its own. One that doesn't fit fails the drill
				_ = next.AddGift(charter.Gift{
					Giver: *step.Nation, Receiver: *step.To, Satellites: step.Satellites, Percent: step.Percent, FromHour: (c.Start.Unix() + step.From) / 3600,
				})
			case workload.AddSatellite:
				next.Satellites = append(next.Satellites, step.NewSatellite(c))
				next.Satellites[*step.Satellite].Retired = true
			}
		}
	})
}

func (s *scheduler) change(step workload.Step) {
	switch step.Do {
	case workload.AddSatellite:
		s.replan(func(next *charter.Charter) { next.Satellites[*step.Satellite].Retired = false })
	case workload.RetireSatellite:
		s.replan(func(next *charter.Charter) { next.Satellites[*step.Satellite].Retired = true })
		s.spoil(*step.Satellite, func(booking) bool { return true })
	case workload.AddStation:
		s.replan(func(next *charter.Charter) {
			next.Stations = append(next.Stations, slices.Repeat([]charter.Station{{}}, max(0, *step.Station+1-len(next.Stations)))...)
			next.Stations[*step.Station] = step.NewStation(s.charter)
		})
	case workload.RetireStation:
		s.replan(func(next *charter.Charter) { next.Stations[*step.Station].Retired = true })
	case workload.AppointPilot:
		s.charter = s.charter.Amended(func(next *charter.Charter) { next.Satellites[*step.Satellite].Pilot = *step.Nation })
	case workload.ReplaceKey, workload.Recover:
		if step.Replica == nil && step.Station == nil {
			s.revoke(*step.Nation)
		}
	}
}

// replan goes by the contacts that there would be if the fleet had always been so.
func (s *scheduler) replan(change func(*charter.Charter)) {
	s.redivide()
	s.charter = s.charter.Amended(change)
	s.contacts = newContacts(s.charter)
}
