// Package imaging says when an image would be of use: the target is within the order's angle and,
// for an optical imager, lit.
//
// The ground picks sightings by it before an order enters the log, with a margin for the drift
// of a true orbit from the published one. The satellite judges by it again as the window opens,
// from where it truly is and with no margin. An ideal imager, one with charter.NoSensor, needs no
// light, keeps no margin and checks nothing.
package imaging

import (
	"cmp"
	"iter"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const (
	// DefaultMinSunDeg and DefaultMaxOffNadirDeg are the limits of an order that gives none.
	DefaultMinSunDeg      = 10
	DefaultMaxOffNadirDeg = orbit.OffNadirDeg

	// MarginS is how early or late on its track a satellite may be, and still see the target of a
	// granted window. That is some 15 km. MarginDeg is kept inside the cone and above the least sun.
	MarginS   = 2
	MarginDeg = 0.1

	// duskDeg is more than the sun moves from the step in which a sighting opens until it closes.
	duskDeg = 5
)

// An Aim is a place, and the limits of a useful image of it.
type Aim struct {
	LonDeg, LatDeg            float64
	MinSunDeg, MaxOffNadirDeg float64
}

// AimOf reads a target, as a satellite is sent it.
func AimOf(t *msg.Target) Aim {
	return Aim{
		t.Point.GetLonDeg(), t.Point.GetLatDeg(),
		float64(*cmp.Or(t.MinSunDeg, new(float32(DefaultMinSunDeg)))), float64(cmp.Or(t.MaxOffNadirDeg, DefaultMaxOffNadirDeg)),
	}
}

// Target undoes AimOf. Default limits take no bytes of the uplink.
func (a Aim) Target(order uint64) *msg.Target {
	t := &msg.Target{Order: order, Point: &msg.Point{LonDeg: a.LonDeg, LatDeg: a.LatDeg}}
	if a.MinSunDeg != DefaultMinSunDeg {
		t.MinSunDeg = new(float32(a.MinSunDeg))
	}
	if a.MaxOffNadirDeg != DefaultMaxOffNadirDeg {
		t.MaxOffNadirDeg = float32(a.MaxOffNadirDeg)
	}
	return t
}

// Fault says why work from start to end would give no useful image, or is NO_REASON. The angle
// is widest at one of the ends, so those decide. Limits that make no sense fail.
func (a Aim) Fault(sensor charter.Sensor, flight *orbit.Propagator, start, end int64) msg.Reason {
	for _, t := range [...]int64{start, end} {
		switch {
		case sensor == charter.NoSensor:
		case !(flight.OffNadirDeg(a.LonDeg, a.LatDeg, t) <= min(a.MaxOffNadirDeg, orbit.OffNadirDeg)):
			return msg.Reason_OUT_OF_VIEW
		case sensor == charter.Optical && !(orbit.SunElevationDeg(a.LonDeg, a.LatDeg, t) >= max(a.MinSunDeg, 0)):
			return msg.Reason_TOO_DARK
		}
	}
	return msg.Reason_NO_REASON
}

// A Search looks for sightings of an aim.
type Search struct {
	Aim
	Charter *charter.Charter
	Sky     *orbit.Sky
	// Suits says which imagers count.
	Suits func(satellite int) bool
	// Worth, if set, says whether to work out an imager's sighting that opens at a time, or up to two minutes later.
	Worth func(satellite int, t int64) bool
	// Full has whole passes that Steepest leaves out.
	Full map[orbit.Opportunity]bool
}

// Sightings yields the times between from and to in which any window would give a useful image,
// earliest first. Its cost grows with the time that it searches.
func (s Search) Sightings(from, to int64) iter.Seq[orbit.Opportunity] {
	return func(yield func(orbit.Opportunity) bool) {
		from := s.pastNight(from, to)
		// Trimming puts a sighting's start off, so one that opens later may yet come first.
		var held []orbit.Opportunity
		release := func(through orbit.Opportunity) bool {
			for ; len(held) > 0 && Compare(held[0], through) <= 0; held = slices.Delete(held, 0, 1) {
				if !yield(held[0]) {
					return false
				}
			}
			return true
		}
		// The range is widened so that the margin is taken from a sighting's own ends, and not from the range's.
		for whole := range s.Sky.SightingsWithin(s.cones(), s.LonDeg, s.LatDeg, from-MarginS, to+MarginS) {
			if o := s.useful(whole, from, to); o.Start < o.End {
				place, _ := slices.BinarySearchFunc(held, o, Compare)
				held = slices.Insert(held, place, o)
			}
			if !release(whole) {
				return
			}
		}
		release(orbit.Opportunity{Start: to})
	}
}

// Compare orders sightings by start, and then by satellite.
func Compare(a, b orbit.Opportunity) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), a.Satellite-b.Satellite)
}

// cones says how far each imager may look, and whether it is worth trying at a time.
func (s Search) cones() func(satellite int, t int64) (orbit.Cone, bool) {
	whole, inner := orbit.NewCone(s.MaxOffNadirDeg), orbit.NewCone(s.MaxOffNadirDeg-MarginDeg)
	mayBeLit := orbit.SunAbove(s.LonDeg, s.LatDeg, s.MinSunDeg-duskDeg)
	return func(satellite int, t int64) (orbit.Cone, bool) {
		switch sensor := s.Charter.Satellites[satellite].Sensor; {
		case s.Worth != nil && !s.Worth(satellite, t), !s.Suits(satellite):
			return whole, false
		case sensor == charter.NoSensor:
			return whole, true
		case sensor == charter.Radar:
			return inner, true
		}
		return inner, mayBeLit(t)
	}
}

// pastNight puts the start of a range off until shortly before dawn, if only optical imagers count.
func (s Search) pastNight(from, to int64) int64 {
	for satellite := range s.Charter.Satellites {
		if model := &s.Charter.Satellites[satellite]; model.Kind == charter.Imaging && model.Sensor != charter.Optical && s.Suits(satellite) {
			return from
		}
	}
	if dawn, rises := orbit.SunReaches(s.LonDeg, s.LatDeg, s.MinSunDeg-1, from); rises {
		return min(dawn, to)
	}
	return to
}

// useful returns the part of a pass, between from and to, in which any window would do. It may be inside out.
func (s Search) useful(whole orbit.Opportunity, from, to int64) orbit.Opportunity {
	o := s.trim(whole)
	o.Start, o.End = max(o.Start, from), min(o.End, to, s.Charter.Satellites[o.Satellite].ServesUntil())
	return o
}

// trim takes the margins off a sighting, and what is too dark.
func (s Search) trim(o orbit.Opportunity) orbit.Opportunity {
	sensor := s.Charter.Satellites[o.Satellite].Sensor
	if sensor == charter.NoSensor {
		return o
	}
	if o.Start, o.End = o.Start+MarginS, o.End-MarginS; sensor == charter.Optical && o.Start < o.End {
		o = orbit.Sunlit(o, s.LonDeg, s.LatDeg, s.MinSunDeg+MarginDeg)
	}
	return o
}
