package orbit

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// OffNadirDeg is how far an imager can look from straight down.
const OffNadirDeg = 45

// skySteps is how many steps a Sky remembers: 80 hours, for orders that reach 72.
const skySteps = 80 * 3600 / stepS

// The orders of a crisis need the same knots again and again. So a Sky remembers fleetKnots, which is 19 MB, shared out among its imagers.
// That is 43 hours of each in the founding fleet. In a fleet of any size each gets leastKnots, which is over four hours.
const fleetKnots, leastKnots = 1 << 18, 128

// A Sky answers questions about a whole fleet. It is safe for concurrent use.
// It keeps at most 29 kB of snapshots an imager, and its knots.
type Sky struct {
	fleet      []Elements
	digest     uint64
	satellites []*Propagator
	imagers    []int
	near       []float32 // by imager; see nearCos

	// A ring, by step. Two callers may both fill a slot, with the same values.
	snapshots [skySteps]atomic.Pointer[snapshot]
	knots     []knotRing // by imager
}

// A knotRing returns such a ring for one imager's knots. It is made when it is first needed.
type knotRing func() []atomic.Pointer[knot]

func (s *Sky) newKnotRing() knotRing {
	steps := min(max(fleetKnots/len(s.imagers), leastKnots), skySteps)
	return sync.OnceValue(func() []atomic.Pointer[knot] { return make([]atomic.Pointer[knot], steps) })
}

// A snapshot is the direction of every imager from the Earth's centre, in the
// middle of a step. It is zero for one that isn't flying.
type snapshot struct {
	step       int64
	directions [][3]float32
	flown      []*Propagator // the satellites of the Sky that made it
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
		s.knots = append(s.knots, s.newKnotRing())
	}
	s.digest = digestOf(s.fleet)
	return s
}

// With returns a Sky in which some satellites fly other elements. It inherits all that this one
// has worked out for the rest, so that no order waits for that again.
func (s *Sky) With(fresh map[int]Elements) *Sky {
	next := &Sky{
		fleet: slices.Clone(s.fleet), satellites: slices.Clone(s.satellites), imagers: s.imagers, near: slices.Clone(s.near),
		knots: slices.Clone(s.knots),
	}
	for satellite, elements := range fresh {
		next.fleet[satellite], next.satellites[satellite] = elements, NewPropagator(elements)
	}
	camera := cameraView(0, 0)
	for i, satellite := range s.imagers {
		if next.satellites[satellite] != s.satellites[satellite] {
			next.near[i], next.knots[i] = float32(next.satellites[satellite].nearCos(&camera)), s.newKnotRing()
		}
	}
	for i := range s.snapshots {
		next.snapshots[i].Store(s.snapshots[i].Load())
	}
	next.digest = digestOf(next.fleet)
	return next
}

// Digest tells skies with different orbits apart. It is the same on every processor.
func (s *Sky) Digest() uint64 { return s.digest }

func digestOf(fleet []Elements) uint64 {
	sum := fnv.New64a()
	for _, e := range fleet {
		values := []float64{float64(e.Epoch.UnixMicro()), e.InclinationDeg, e.NodeDeg, e.Eccentricity, e.PerigeeDeg, e.AnomalyDeg, e.MotionRevDay, e.Drag}
		for i, v := range values {
			if v == 0 {
				values[i] = 0 // a file doesn't keep the sign of zero
			}
		}
		_ = binary.Write(sum, binary.LittleEndian, values) // a hash can't fail
	}
	return sum.Sum64()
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
	directions := s.snapshot(step).directions
	for i := s.nextNear(directions, camera, 0); i < len(directions); i = s.nextNear(directions, camera, i+1) {
		cone, ok := wanted(s.imagers[i], after)
		if !ok || passesBy(directions[i], s.snapshot(step + 1).directions[i], s.satellites[s.imagers[i]].greatestHeight(), camera.place, cone) {
			continue
		}
		tr := track{propagator: s.satellites[s.imagers[i]], shared: s.knots[i]()}
		if camera.cosCone = cone.cos; !tr.mayReach(camera.place, cone, step) {
			continue
		}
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
func (s *Sky) nextNear(directions [][3]float32, camera *view, i int) int {
	x, y, z := float32(camera.up.x), float32(camera.up.y), float32(camera.up.z)
	for near := s.near[:len(directions)]; i < len(directions); i++ {
		if d := &directions[i]; d[0]*x+d[1]*y+d[2]*z >= near[i] {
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
			fresh.directions[i] = kept.directions[i]
		} else if position, _, err := s.satellites[satellite].fixed(step*stepS + stepS/2); err == nil {
			d := position.unit()
			fresh.directions[i] = [3]float32{float32(d.x), float32(d.y), float32(d.z)}
		}
	}
	slot.Store(fresh)
	return fresh
}
