package audit

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

const (
	// reachDeg is how far an imager is promised to look from straight down.
	reachDeg = 45
	// roundingDeg is about 200 m on the ground, or a thirtieth of a second of
	// flight. The ledger joins points of an orbit with curves that are off by less.
	roundingDeg = 0.01
)

// targetsInView wants an order for a point to get a window in which the point is within its angle,
// by an orbit that its nation could still believe. If it runs, that must be on that point, and within
// the angle from where the satellite truly is, unless that is an ideal imager, which never looks.
func targetsInView(e *evidence, f *Finding) {
	for satellite, grants := range e.grants {
		for _, s := range grants {
			r := s.aimedRequest()
			if r == nil {
				continue
			}
			f.Judged++
			g, limit, planned := s.last.Grant, maxOffNadirDeg(r)+roundingDeg, math.Inf(1)
			for _, p := range e.believable(s.nation, satellite, span{s.sent, s.grantedBy}) {
				planned = min(planned, widestDeg(p.Propagator, g, r))
			}
			if planned > limit && !e.Run.InventedSky {
				f.violate("%v is for %v, which is then out of view: %.2f degrees off nadir", e.tell(s), *r.Target, planned)
			}
			if s.ran == nil {
				continue
			}
			if s.ran.Command.Target == nil || *s.ran.Command.Target != *r.Target {
				f.violate("%v is for %v, but ran on %v", e.tell(s), *r.Target, s.ran.Command.Target)
			}
			if e.Charter.Satellites[satellite].Sensor == charter.NoSensor {
				continue
			}
			if truly := widestDeg(e.flights[satellite].At(g.Start), g, r); truly > limit {
				f.violate("%v ran, though %v was truly %.2f degrees off nadir", e.tell(s), *r.Target, truly)
			}
		}
	}
}

// aimedRequest is the request which made the order, if that has a target. If none was answered,
// it is one which may have.
func (s *orderHistory) aimedRequest() *record.Request {
	i := slices.IndexFunc(s.exchanges, func(x *record.Exchange) bool { return x.Verb == record.Submit && x.Order != nil })
	if i < 0 {
		i = slices.IndexFunc(s.exchanges, func(x *record.Exchange) bool { return x.Verb == record.Submit && !x.Rejected() })
	}
	if i < 0 || s.exchanges[i].Request.Target == nil {
		return nil
	}
	return s.exchanges[i].Request
}

func maxOffNadirDeg(r *record.Request) float64 {
	return min(reachDeg, *cmp.Or(r.MaxOffNadirDeg, new(float64(reachDeg))))
}

// widestDeg is the furthest that a request's target is off nadir at any second of a window.
func widestDeg(flight *orbit.Propagator, g record.Grant, r *record.Request) (widest float64) {
	for t := g.Start; t <= g.End(); t++ {
		widest = max(widest, offNadirDeg(flight, t, *r.Target))
	}
	return widest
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
