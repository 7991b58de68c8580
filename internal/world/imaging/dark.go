package imaging

import (
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// Dark reports whether an optical imager sees the target for some seconds between from and to, by day or by night.
// For a search that has found no such sighting, it means that only light is lacking.
func (s Search) Dark(from, to, durationS int64) bool {
	unlit := s.optical()
	unlit.MinSunDeg = -180
	_, seen := unlit.first(from, to, durationS)
	return seen
}

// NextLight is the start of an optical imager's first sighting of some length between from and the horizon. If there is
// none, it is when the sun is next high enough after that, or 0 if it never is.
func (s Search) NextLight(from, horizon, durationS int64) int64 {
	dawn, rises := orbit.SunReaches(s.LonDeg, s.LatDeg, s.MinSunDeg+MarginDeg, from)
	if !rises || dawn >= horizon {
		return dawn
	}
	if o, ok := s.optical().first(from, horizon, durationS); ok {
		return o.Start
	}
	dawn, _ = orbit.SunReaches(s.LonDeg, s.LatDeg, s.MinSunDeg+MarginDeg, horizon)
	return dawn
}

func (s Search) optical() Search {
	suits := s.Suits
	s.Suits = func(satellite int) bool {
		return s.Charter.Satellites[satellite].Sensor == charter.Optical && suits(satellite)
	}
	return s
}

func (s Search) first(from, to, durationS int64) (orbit.Opportunity, bool) {
	for o := range s.Sightings(from, to) {
		if o.End-o.Start >= durationS {
			return o, true
		}
	}
	return orbit.Opportunity{}, false
}
