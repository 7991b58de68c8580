package area

import (
	"fmt"
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"
)

// spacing is the distance between neighbouring scenes, as a part of their side. Squares can't tile a sphere,
// and their overlap closes the gaps, which are widest next to a pole.
const spacing = 0.95

// Scenes returns the centres of the squares that cover the area. They lie in rows along parallels,
// from north to south and from west to east. A place is one scene.
func (a *Area) Scenes(sideKm float64, most int) ([]Position, error) {
	var lats []span
	for _, polygon := range a.polygons {
		bound := polygon.Bound()
		lats = append(lats, span{bound.Bottom(), bound.Top()})
	}
	centres, heightDeg := slices.Clone(a.places), spacing*sideKm/kmPerDeg
	for _, lat := range slices.Backward(cover(merged(lats), heightDeg)) {
		lat = max(heightDeg/2-90, min(lat, 90-heightDeg/2))
		longestParallel := max(0, math.Abs(lat)-heightDeg/2)
		for _, lon := range cover(a.within(span{lat - heightDeg/2, lat + heightDeg/2}), heightDeg/math.Cos(longestParallel*radians)) {
			centres = append(centres, Position{rounded(math.Remainder(lon, 360)), rounded(lat)})
		}
		if len(centres) > most {
			km2 := a.Km2()
			least := max(km2/math.Pow(spacing*sideKm, 2), float64(len(centres)))
			return nil, fmt.Errorf("%w: its %.0f km² take at least %.0f scenes of %g km, and a campaign may have %d; split it", ErrTooLarge, km2, least, sideKm, most)
		}
	}
	return centres, nil
}

// cover returns the middles of as few steps as will cover some merged spans. Each run of steps is centred on what it covers.
func cover(spans []span, step float64) (middles []float64) {
	for len(spans) > 0 {
		run, steps := spans[0], 0.0
		for ; len(spans) > 0 && spans[0].from <= run.from+steps*step; spans = spans[1:] {
			run.to = spans[0].to
			steps = max(1, math.Ceil((run.to-run.from)/step))
		}
		for i := 0.5; i < steps; i++ {
			middles = append(middles, (run.from+run.to)/2+(i-steps/2)*step)
		}
	}
	return middles
}

// Footprint is a scene's outline, as a closed GeoJSON ring. Its longitudes stay near the centre's, beyond
// ±180 if need be, so that a map doesn't tear it.
func Footprint(centre Position, sideKm float64) []Position {
	ring := make([]Position, 0, 5)
	for _, bearingDeg := range [...]float64{225, 135, 45, 315} {
		corner := geo.PointAtBearingAndDistance(centre, bearingDeg, sideKm/math.Sqrt2/radiusKm*orb.EarthRadius)
		ring = append(ring, Position{rounded(corner[0]), rounded(corner[1])})
	}
	return append(ring, ring[0])
}
