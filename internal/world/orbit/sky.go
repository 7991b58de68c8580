package orbit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
)

// OffNadirDeg is how far an imager can look from straight down.
const OffNadirDeg = 45

// skySteps is how many steps a Sky remembers: 80 hours, for orders that reach 72.
const skySteps = 80 * 3600 / stepS

// A Sky answers questions about a whole fleet. It is safe for concurrent use,
// takes no locks, and keeps at most 29 kB an imager.
type Sky struct {
	satellites []*Propagator
	imagers    []int
	near       []float32 // by imager; see nearCos

	// A ring, by step. Two callers may both fill a slot, with the same values.
	snapshots [skySteps]atomic.Pointer[snapshot]
}

// A snapshot is the direction of every imager from the Earth's centre, in the
// middle of a step. It is zero for one that isn't flying.
type snapshot struct {
	step       int64
	directions [][3]float32
}

// An Opportunity is when a satellite can image a point: all the time from Start
// to End.
type Opportunity struct {
	Satellite  int
	Start, End int64
}

// NewSky flies a fleet, of which the listed satellites can image.
func NewSky(fleet []Elements, imagers []int) *Sky {
	s := &Sky{imagers: slices.Clone(imagers)}
	for _, elements := range fleet {
		s.satellites = append(s.satellites, NewPropagator(elements))
	}
	camera := cameraView(0, 0)
	for _, satellite := range imagers {
		s.near = append(s.near, float32(s.satellites[satellite].nearCos(&camera)))
	}
	return s
}

func cameraView(lonDeg, latDeg float64) view {
	place, up := ground(lonDeg, latDeg)
	return view{place: place, up: up, cosCone: math.Cos(OffNadirDeg * degree)}
}

// Position is where a satellite is at a time.
func (s *Sky) Position(satellite int, t int64) (Point, error) {
	if satellite < 0 || satellite >= len(s.satellites) {
		return Point{}, fmt.Errorf("there is no satellite %d", satellite)
	}
	return s.satellites[satellite].Position(t)
}

// Opportunities lists the first chances to image a point between from and to,
// clipped to that range: at most limit of them, earliest first. Its cost grows
// with the time that it searches, so the caller bounds the range.
func (s *Sky) Opportunities(lonDeg, latDeg float64, from, to int64, limit int) []Opportunity {
	return s.OpportunitiesOf(-1, lonDeg, latDeg, from, to, limit)
}

// OpportunitiesOf is Opportunities for one imager alone, or for all if that is -1.
func (s *Sky) OpportunitiesOf(imager int, lonDeg, latDeg float64, from, to int64, limit int) []Opportunity {
	if !(math.Abs(lonDeg) <= 360 && math.Abs(latDeg) <= 90) || limit <= 0 {
		return nil
	}
	camera := cameraView(lonDeg, latDeg)
	x, y, z := float32(camera.up.x), float32(camera.up.y), float32(camera.up.z)
	var found []Opportunity
	for after := from; after < to && len(found) < limit; {
		step := stepOf(after)
		by := min((step+1)*stepS, to)
		for i, d := range s.snapshot(step).directions {
			if d[0]*x+d[1]*y+d[2]*z < s.near[i] || imager >= 0 && s.imagers[i] != imager {
				continue
			}
			tr := track{propagator: s.satellites[s.imagers[i]]}
			start, ok := from, after == from && tr.margin(&camera, from) >= 0
			if !ok {
				start, ok = tr.opening(&camera, after, by)
			}
			if !ok {
				continue
			}
			if end := min(tr.closing(&camera, start), to); end > start {
				found = append(found, Opportunity{s.imagers[i], start, end})
			}
		}
		after = by
	}
	slices.SortFunc(found, func(a, b Opportunity) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Satellite, b.Satellite))
	})
	return found[:min(limit, len(found))]
}

func (s *Sky) snapshot(step int64) *snapshot {
	slot := &s.snapshots[uint64(step)%skySteps]
	if kept := slot.Load(); kept != nil && kept.step == step {
		return kept
	}
	fresh := &snapshot{step, make([][3]float32, len(s.imagers))}
	for i, satellite := range s.imagers {
		if position, _, err := s.satellites[satellite].fixed(step*stepS + stepS/2); err == nil {
			d := position.unit()
			fresh.directions[i] = [3]float32{float32(d.x), float32(d.y), float32(d.z)}
		}
	}
	slot.Store(fresh)
	return fresh
}
