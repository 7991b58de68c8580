package orbit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A Burn changes a satellite's speed along its track, in an instant.
type Burn struct {
	At int64
	MS float64 // metres a second; forwards if positive
}

// A Flight is where a simulated satellite truly is, as opposed to where its
// published elements put it. It is safe for concurrent use.
type Flight struct {
	misfit float64 // the true mean motion over that of any elements fitted to it
	legs   []leg
}

// A leg is the orbit from one burn to the next.
type leg struct {
	from       int64
	elements   Elements
	propagator *Propagator
}

// NewFlight starts a satellite where its elements have it at their epoch. It then
// gains on them by some kilometres a day along its track, and makes the burns.
func NewFlight(e Elements, driftKmDay float64, burns []Burn) *Flight {
	f := &Flight{misfit: 1 + driftKmDay/(e.speedKmS()*86400)}
	e.MotionRevDay *= f.misfit
	f.legs = []leg{{math.MinInt64, e, NewPropagator(e)}}
	for _, burn := range slices.SortedStableFunc(slices.Values(burns), func(a, b Burn) int { return cmp.Compare(a.At, b.At) }) {
		e = f.leg(burn.At).at(burn.At).boosted(burn.MS)
		f.legs = append(f.legs, leg{burn.At, e, NewPropagator(e)})
	}
	return f
}

// At returns the orbit that the satellite is on at a time.
func (f *Flight) At(t int64) *Propagator { return f.leg(t).propagator }

// Elements returns the exact elements of the orbit at a time, which no tracking could measure.
func (f *Flight) Elements(t int64) Elements { return f.leg(t).elements }

// Fit returns the elements that tracking the satellite gives at a time. They are
// right at that moment, and the satellite drifts from them as it did from its first.
func (f *Flight) Fit(t int64) Elements {
	e := f.leg(t).at(t)
	e.MotionRevDay /= f.misfit
	return e
}

func (f *Flight) leg(t int64) *leg {
	i := len(f.legs) - 1
	for f.legs[i].from > t {
		i--
	}
	return &f.legs[i]
}

// at moves the epoch by the model's secular terms. Without drag that is exact.
func (l *leg) at(t int64) Elements {
	e, p := l.elements, l.propagator
	if p.err != nil {
		return e
	}
	m := (float64(t) - p.epochS) / 60
	d := p.longitudeDrag
	e.Epoch = time.Unix(t, 0).UTC()
	e.NodeDeg = wrapDeg(p.node.at(m) + p.nodeDrag*m*m)
	e.PerigeeDeg = wrapDeg(p.perigee.at(m))
	e.AnomalyDeg = wrapDeg(p.anomaly.at(m) + p.n0*m*m*(d[0]+m*(d[1]+m*(d[2]+m*d[3]))))
	e.Eccentricity = max(0, e.Eccentricity-p.c4*m)
	e.MotionRevDay /= cube(1 - m*(p.c1+m*(p.d2+m*(p.d3+m*p.d4))))
	return e
}

// boosted makes a burn at the epoch. It takes the orbit for nearly round: the satellite
// stays where it is, and the far side of its orbit rises.
func (e Elements) boosted(ms float64) Elements {
	stretch := square(1+ms/1000/e.speedKmS()) - 1
	along := (e.PerigeeDeg + e.AnomalyDeg) * degree
	x := e.Eccentricity*math.Cos(e.PerigeeDeg*degree) + stretch*math.Cos(along)
	y := e.Eccentricity*math.Sin(e.PerigeeDeg*degree) + stretch*math.Sin(along)
	perigee := math.Atan2(y, x)
	e.Eccentricity, e.PerigeeDeg, e.AnomalyDeg = math.Hypot(x, y), wrapDeg(perigee), wrapDeg(along-perigee)
	e.MotionRevDay *= math.Pow(1-stretch, 1.5)
	return e
}

func (e Elements) speedKmS() float64 {
	return math.Cbrt(gravityKm3S2 * e.MotionRevDay * 2 * math.Pi / 86400)
}

func wrapDeg(radians float64) float64 {
	angle := radians / degree
	return angle - 360*math.Floor(angle/360)
}
