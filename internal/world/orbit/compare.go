package orbit

import (
	"errors"
	"math"
)

// A Gap is how far apart two sets of elements put a satellite.
type Gap struct {
	DistanceKm float64
	HeightKm   float64 // the more by which their perigees or their apogees differ
	PlaneDeg   float64
}

// Compare measures the gap between two sets of elements at a time. It fails if either can't be flown then.
func Compare(a, b Elements, t int64) (Gap, error) {
	one, errOne := shapeAt(a, t)
	other, errOther := shapeAt(b, t)
	return Gap{
		DistanceKm: one.position.minus(other.position).length(),
		HeightKm:   max(math.Abs(one.perigeeKm-other.perigeeKm), math.Abs(one.apogeeKm-other.apogeeKm)),
		PlaneDeg:   math.Acos(min(1, one.normal.dot(other.normal))) / degree,
	}, errors.Join(errOne, errOther)
}

type shape struct {
	position, normal    vector
	perigeeKm, apogeeKm float64 // from the Earth's centre
}

func shapeAt(e Elements, t int64) (shape, error) {
	p := NewPropagator(e)
	r, v, err := p.inertial((float64(t) - p.epochS) / 60)
	axisKm := 1 / (2/r.length() - v.dot(v)/gravityKm3S2)
	normal := vector{r.y*v.z - r.z*v.y, r.z*v.x - r.x*v.z, r.x*v.y - r.y*v.x}
	return shape{r, normal.unit(), axisKm * (1 - e.Eccentricity), axisKm * (1 + e.Eccentricity)}, err
}
