package audit

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/orbit"
)

const (
	// reachDeg is how far an imager is promised to look from straight down.
	reachDeg = 45
	// roundingDeg is about 200 m on the ground, or a thirtieth of a second of
	// flight. The ledger joins points of an orbit with curves that are off by less.
	roundingDeg = 0.01
)

// targetsInView wants an order for a point to get a satellite that sees it from
// the start of the window to its end, and to be run on that point. Only the
// satellite's position is taken from the system.
func targetsInView(e *evidence, f *Finding) {
	for _, grants := range e.grants {
		for _, s := range grants {
			r := s.aimedRequest()
			if r == nil {
				continue
			}
			target := r.Target
			f.Judged++
			flight := e.grantedBy(s, *target)
			for t := s.last.Start; t <= s.last.End() && !e.Run.InventedSky; t++ {
				if angle := offNadirDeg(flight, t, *target); angle > maxOffNadirDeg(r)+roundingDeg {
					f.violate("%v is for %v, which at t=%d is out of view: %.2f degrees off nadir", e.tell(s), *target, t-e.Run.Began, angle)
					break
				}
			}
			if s.ran != nil && (s.ran.Command.Target == nil || *s.ran.Command.Target != *target) {
				f.violate("%v is for %v, but ran on %v", e.tell(s), *target, s.ran.Command.Target)
			}
		}
	}
}

func maxOffNadirDeg(r *record.Request) float64 {
	return min(reachDeg, *cmp.Or(r.MaxOffNadirDeg, new(float64(reachDeg))))
}

// aimedRequest is the request which made the order, if that has a target. If none was answered, it is
// one which may have.
func (s *story) aimedRequest() *record.Request {
	i := slices.IndexFunc(s.exchanges, func(x *record.Exchange) bool { return x.Verb == record.Submit && x.Order != nil })
	if i < 0 {
		i = slices.IndexFunc(s.exchanges, func(x *record.Exchange) bool { return x.Verb == record.Submit && !x.Rejected() })
	}
	if i < 0 || s.exchanges[i].Request.Target == nil {
		return nil
	}
	return s.exchanges[i].Request
}

// offNadirDeg is the angle at a satellite between the Earth's centre and a point
// on the ground. It is infinite if the Earth hides the point.
func offNadirDeg(flight *orbit.Propagator, t int64, target [2]float64) float64 {
	above, err := flight.Position(t)
	if err != nil {
		return math.Inf(1)
	}
	satellite, point := cartesian(above), cartesian(orbit.Point{LonDeg: target[0], LatDeg: target[1]})
	// The triangle of those three, by the law of cosines.
	high, low, sight := distanceKm(satellite, [3]float64{}), distanceKm(point, [3]float64{}), distanceKm(satellite, point)
	if low*low+sight*sight > high*high {
		return math.Inf(1)
	}
	return math.Acos(min(1, (high*high+sight*sight-low*low)/(2*high*sight))) * 180 / math.Pi
}

// cartesian is in kilometres from the centre of the WGS 84 ellipsoid.
func cartesian(p orbit.Point) [3]float64 {
	const a, b = 6378.137, 6356.752314
	sinLon, cosLon := math.Sincos(p.LonDeg * math.Pi / 180)
	sinLat, cosLat := math.Sincos(p.LatDeg * math.Pi / 180)
	scale := math.Hypot(a*cosLat, b*sinLat)
	fromAxis := (a*a/scale + p.AltitudeKm) * cosLat
	return [3]float64{fromAxis * cosLon, fromAxis * sinLon, (b*b/scale + p.AltitudeKm) * sinLat}
}

func distanceKm(p, q [3]float64) float64 {
	return math.Hypot(math.Hypot(p[0]-q[0], p[1]-q[1]), p[2]-q[2])
}
