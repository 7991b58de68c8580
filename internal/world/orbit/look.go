package orbit

import (
	"math"
	"slices"
)

// OffNadirDeg is the angle, at the satellite, between the Earth's centre and a place. It is 180
// if the place is below the satellite's horizon, or the satellite isn't flying.
func (p *Propagator) OffNadirDeg(lonDeg, latDeg float64, t int64) float64 {
	position, _, err := p.fixed(t)
	if err != nil {
		return 180
	}
	camera := cameraView(lonDeg, latDeg)
	return offNadir(position, &camera)
}

// FixedKm returns where the satellite is, along axes that turn with the Earth. That is their origin if it isn't flying.
func (p *Propagator) FixedKm(t int64) []float32 {
	at, _, err := p.fixed(t)
	if err != nil {
		at = vector{}
	}
	return []float32{float32(at.x), float32(at.y), float32(at.z)}
}

// OffNadirFrom is OffNadirDeg for a satellite at FixedKm.
func OffNadirFrom(position [3]float32, lonDeg, latDeg float64) float64 {
	camera := cameraView(lonDeg, latDeg)
	return offNadir(vector{float64(position[0]), float64(position[1]), float64(position[2])}, &camera)
}

func offNadir(position vector, v *view) float64 {
	sight := position.minus(v.place).unit()
	if !(sight.dot(v.up) >= 0) {
		return 180
	}
	return 90 - asinDeg(sight.dot(position.unit()))
}

// OffNadirDeg is the Propagator's, for one of the fleet.
func (s *Sky) OffNadirDeg(satellite int, lonDeg, latDeg float64, t int64) float64 {
	return s.satellites[satellite].OffNadirDeg(lonDeg, latDeg, t)
}

func asinDeg(sine float64) float64 { return math.Asin(max(-1, min(1, sine))) / degree }

// Nearest finds the second of a sighting at which its satellite looks most nearly straight down.
func (s *Sky) Nearest(o Opportunity, lonDeg, latDeg float64) (t int64, offNadirDeg float64) {
	tr, camera := s.trackOf(o.Satellite), cameraView(lonDeg, latDeg)
	t = tr.peak(&camera, o.Start, o.End)
	position, _ := tr.at(t)
	return t, offNadir(position, &camera)
}

// Narrow returns the part of a sighting in which the place is within some angle of straight down.
// That part has no length if there is none.
func (s *Sky) Narrow(o Opportunity, lonDeg, latDeg, maxOffNadirDeg float64) Opportunity {
	tr, camera := s.trackOf(o.Satellite), cameraView(lonDeg, latDeg)
	camera.cosCone = math.Cos(maxOffNadirDeg * degree)
	sees := func(t int64) bool { return tr.margin(&camera, t) >= 0 }
	peak := tr.peak(&camera, o.Start, o.End)
	if !sees(peak) {
		return Opportunity{o.Satellite, peak, peak}
	}
	return Opportunity{o.Satellite, bisect(o.Start-1, peak, sees), bisect(peak, o.End+1, func(t int64) bool { return !sees(t) }) - 1}
}

// Widen undoes Narrow: it returns the whole of a pass, within a cone that is no narrower than a part of it was found in.
func (s *Sky) Widen(part Opportunity, lonDeg, latDeg float64, cone Cone) Opportunity {
	tr, camera := s.trackOf(part.Satellite), cameraView(lonDeg, latDeg)
	camera.cosCone = cone.cos
	return Opportunity{part.Satellite, tr.opened(&camera, part.Start), tr.closing(&camera, part.End)}
}

func (s *Sky) trackOf(satellite int) track {
	tr := track{propagator: s.satellites[satellite]}
	if i, found := slices.BinarySearch(s.imagers, satellite); found {
		tr.shared = s.knots[i]()
	}
	return tr
}

// peak is the second from first to last, within one pass, at which the view is best.
func (tr *track) peak(v *view, first, last int64) int64 {
	return bisect(first-1, last, func(t int64) bool { return tr.margin(v, t+1) <= tr.margin(v, t) })
}
