package orbit

import (
	"cmp"
	"fmt"
	"iter"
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
	fleet      []Elements
	satellites []*Propagator
	imagers    []int
	near       []float32 // by imager; see nearCos

	// A ring, by step. Two callers may both fill a slot, with the same values.
	snapshots [skySteps]atomic.Pointer[snapshot]
}

// A snapshot is where every imager is at the start of a step, to half a metre. That is zero for one that isn't flying.
type snapshot struct {
	step      int64
	positions [][3]float32
	flown     []*Propagator // the satellites of the Sky that made it
}

// An Opportunity is when a satellite can image a point: all the time from Start
// to End.
type Opportunity struct {
	Satellite  int
	Start, End int64
}

// NewSky flies a fleet, of which the listed satellites can image.
func NewSky(fleet []Elements, imagers []int) *Sky {
	s := &Sky{fleet: slices.Clone(fleet), imagers: slices.Clone(imagers)}
	for _, elements := range fleet {
		s.satellites = append(s.satellites, NewPropagator(elements))
	}
	camera := cameraView(0, 0)
	for _, satellite := range imagers {
		s.near = append(s.near, float32(s.satellites[satellite].nearCos(&camera)))
	}
	return s
}

// With returns a Sky in which some satellites fly other elements. It inherits all that this one
// has worked out for the rest, so that no order waits for that again.
func (s *Sky) With(fresh map[int]Elements) *Sky {
	next := &Sky{
		fleet: slices.Clone(s.fleet), satellites: slices.Clone(s.satellites), imagers: s.imagers, near: slices.Clone(s.near),
	}
	for satellite, elements := range fresh {
		next.fleet[satellite], next.satellites[satellite] = elements, NewPropagator(elements)
	}
	camera := cameraView(0, 0)
	for i, satellite := range s.imagers {
		if next.satellites[satellite] != s.satellites[satellite] {
			next.near[i] = float32(next.satellites[satellite].nearCos(&camera))
		}
	}
	for i := range s.snapshots {
		next.snapshots[i].Store(s.snapshots[i].Load())
	}
	return next
}

// Elements returns those that a satellite flies.
func (s *Sky) Elements(satellite int) Elements { return s.fleet[satellite] }

// Propagator returns the propagator of one satellite.
func (s *Sky) Propagator(satellite int) *Propagator { return s.satellites[satellite] }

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

// Opportunities lists the first of the Sightings, at most limit of them.
func (s *Sky) Opportunities(lonDeg, latDeg float64, from, to int64, limit int) []Opportunity {
	return First(limit, s.Sightings(lonDeg, latDeg, from, to))
}

// First collects at most limit sightings.
func First(limit int, sightings iter.Seq[Opportunity]) (found []Opportunity) {
	if limit <= 0 {
		return nil
	}
	for o := range sightings {
		if found = append(found, o); len(found) == limit {
			break
		}
	}
	return found
}

// Sightings yields the chances to image a point between from and to, clipped to that range,
// earliest first. Its cost grows with the time that it searches, so the caller bounds the range.
func (s *Sky) Sightings(lonDeg, latDeg float64, from, to int64) iter.Seq[Opportunity] {
	return s.SightingsBy(func(int, int64) bool { return true }, lonDeg, latDeg, from, to)
}

// SightingsBy is Sightings by only some imagers. It asks whether one is wanted at a time up to two
// minutes before a sighting opens, and so saves working that out.
func (s *Sky) SightingsBy(wanted func(satellite int, t int64) bool, lonDeg, latDeg float64, from, to int64) iter.Seq[Opportunity] {
	widest := NewCone(OffNadirDeg)
	return s.SightingsWithin(func(satellite int, t int64) (Cone, bool) { return widest, wanted(satellite, t) }, lonDeg, latDeg, from, to)
}

// SightingsWithin is SightingsBy with a cone for each imager that is wanted.
func (s *Sky) SightingsWithin(wanted func(satellite int, t int64) (Cone, bool), lonDeg, latDeg float64, from, to int64) iter.Seq[Opportunity] {
	return func(yield func(Opportunity) bool) {
		if !(math.Abs(lonDeg) <= 360 && math.Abs(latDeg) <= 90) {
			return
		}
		camera := cameraView(lonDeg, latDeg)
		var found []Opportunity
		for after := from; after < to; after = (stepOf(after) + 1) * stepS {
			found = s.appendStep(found[:0], wanted, &camera, from, after, to)
			slices.SortFunc(found, func(a, b Opportunity) int {
				return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Satellite, b.Satellite))
			})
			for _, o := range found {
				if !yield(o) {
					return
				}
			}
		}
	}
}

// appendStep adds the chances of the range [from, to) that open in what is left of one step.
func (s *Sky) appendStep(found []Opportunity, wanted func(int, int64) (Cone, bool), camera *view, from, after, to int64) []Opportunity {
	step := stepOf(after)
	first, last := s.snapshot(step).positions, s.snapshot(step+1).positions
	for i := s.nextNear(first, last, camera, 0); i < len(first); i = s.nextNear(first, last, camera, i+1) {
		cone, ok := wanted(s.imagers[i], after)
		if !ok {
			continue
		}
		if camera.cosCone = cone.cos; !cone.mayReach(camera.place, widen(first[i]), widen(last[i])) {
			continue
		}
		tr := track{propagator: s.satellites[s.imagers[i]], sky: s, imager: i}
		start, ok := from, after == from && tr.margin(camera, from) >= 0
		if !ok {
			start, ok = tr.opening(camera, after, min((step+1)*stepS, to))
		}
		if !ok {
			continue
		}
		if end := min(tr.closing(camera, start), to); end > start {
			found = append(found, Opportunity{s.imagers[i], start, end})
		}
	}
	return found
}

// nextNear finds the first imager from i on that may see a place in a step. Most of a search is
// spent in this loop, which is kept free of calls.
func (s *Sky) nextNear(first, last [][3]float32, camera *view, i int) int {
	x, y, z := float32(camera.up.x), float32(camera.up.y), float32(camera.up.z)
	for near, last := s.near[:len(first)], last[:len(first)]; i < len(first); i++ {
		a, b := &first[i], &last[i]
		mx, my, mz := a[0]+b[0], a[1]+b[1], a[2]+b[2] // towards the middle of the step
		if dot := mx*x + my*y + mz*z; dot*dot >= near[i]*near[i]*(mx*mx+my*my+mz*mz) && dot > 0 {
			break
		}
	}
	return i
}

func (s *Sky) snapshot(step int64) *snapshot {
	slot := &s.snapshots[uint64(step)%skySteps]
	kept := slot.Load()
	if kept != nil && kept.step != step {
		kept = nil
	}
	if kept != nil && (len(s.satellites) == 0 || &kept.flown[0] == &s.satellites[0]) {
		return kept
	}
	fresh := &snapshot{step, make([][3]float32, len(s.imagers)), s.satellites}
	for i, satellite := range s.imagers {
		if kept != nil && kept.flown[satellite] == s.satellites[satellite] {
			fresh.positions[i] = kept.positions[i]
		} else if position, _, err := s.satellites[satellite].fixed(step * stepS); err == nil {
			fresh.positions[i] = [3]float32{float32(position.x), float32(position.y), float32(position.z)}
		}
	}
	slot.Store(fresh)
	return fresh
}

func widen(p [3]float32) vector { return vector{float64(p[0]), float64(p[1]), float64(p[2])} }

// knot reads an imager's from the snapshots, so that a search runs no SGP4 of its own. The velocity comes from
// the two steps on either side, which moves the curve by about a metre. It fails if the imager isn't flying in all five.
func (s *Sky) knot(imager int, step int64) (knot, bool) {
	var p [5]vector
	for i := range p {
		if p[i] = widen(s.snapshot(step + int64(i) - 2).positions[imager]); p[i] == (vector{}) {
			return knot{}, false
		}
	}
	velocity := p[3].minus(p[1]).times(8).minus(p[4].minus(p[0])).times(1.0 / (12 * stepS))
	return knot{step, true, true, p[2], velocity}, true
}
