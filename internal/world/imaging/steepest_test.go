package imaging

import (
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// Each pass in turn is the only one with room. The order gets the earliest window of the first part of it.
func TestTheBestAngleIsFoundHoweverManyPassesAreFull(t *testing.T) {
	const durationS = 4
	c := draft(t, charter.Size{Satellites: 72, Physical: true})
	s, from := Search{Aim: Aim{12.5, 41.9, 10, 45}, Charter: c, Sky: c.NewSky(), Suits: anyImager}, c.Start.Unix()
	for pass := range s.Sightings(from, from+86400) {
		if pass.End-pass.Start < durationS {
			continue
		}
		middles := orbit.Opportunity{Satellite: pass.Satellite, Start: pass.Start + durationS/2, End: pass.End - durationS/2}
		_, bestDeg := s.Sky.Nearest(middles, s.LonDeg, s.LatDeg)
		for part := range s.Steepest(from, from+86400, durationS) {
			if part.Satellite != pass.Satellite || part.Start < pass.Start || part.End > pass.End {
				continue
			}
			if deg := s.Sky.OffNadirDeg(part.Satellite, s.LonDeg, s.LatDeg, part.Start+durationS/2); deg > bestDeg+max(closeDeg, bestDeg/4)+0.01 {
				t.Fatalf("it got %.1f degrees, and the best is %.1f", deg, bestDeg)
			}
			break
		}
	}
}
