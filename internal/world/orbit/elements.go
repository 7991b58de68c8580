// Package orbit says where a low satellite is, which stations it passes and
// when it can image a point.
//
// It propagates with near-Earth SGP4 and refuses orbits that need the
// deep-space model. Times are Unix seconds, distances kilometres, and places
// geodetic degrees on the WGS 84 ellipsoid. Every answer is a function of its
// arguments alone.
package orbit

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Elements are SGP4 mean elements, as a TLE or an OMM carries them.
type Elements struct {
	Epoch          time.Time
	InclinationDeg float64
	NodeDeg        float64 // right ascension of the ascending node
	Eccentricity   float64
	PerigeeDeg     float64 // argument of perigee
	AnomalyDeg     float64 // mean anomaly
	MotionRevDay   float64 // Kozai mean motion
	Drag           float64 // B*, in inverse Earth radii
}

// Equal reports whether two sets are the same, whatever zones their epochs are written in.
func (e Elements) Equal(other Elements) bool {
	e.Epoch, other.Epoch = e.Epoch.UTC(), other.Epoch.UTC()
	return e == other
}

// ErrDeepSpace refuses an orbit on which the Sun and Moon matter.
var ErrDeepSpace = errors.New("the period is 225 minutes or more, and only near-Earth orbits are supported")

// Validate reports why SGP4 can't fly these elements, if it can't.
func (e Elements) Validate() error {
	_, _, err := NewPropagator(e).inertial(0)
	return err
}

// CheckRanges is the part of Validate that only compares, and so says the same on every processor.
func (e Elements) CheckRanges() error {
	if year := e.Epoch.UTC().Year(); year < 1957 || year > 2200 {
		return fmt.Errorf("the epoch is in the year %d; it must be from 1957 to 2200", year)
	}
	for _, field := range []struct {
		name             string
		value, low, high float64
	}{
		{"inclination", e.InclinationDeg, 0, 180},
		{"ascending node", e.NodeDeg, 0, 360},
		{"eccentricity", e.Eccentricity, 0, 0.9999999},
		{"argument of perigee", e.PerigeeDeg, 0, 360},
		{"mean anomaly", e.AnomalyDeg, 0, 360},
		{"mean motion", e.MotionRevDay, 0.01, 17},
		{"drag term", e.Drag, -1, 1},
	} {
		if !(field.value >= field.low && field.value <= field.high) { // so written to catch NaN
			return fmt.Errorf("the %s is %v; it must be from %v to %v", field.name, field.value, field.low, field.high)
		}
	}
	return nil
}

// MotionAt is the mean motion, in revolutions a day, of a circular orbit at a
// height above the equator.
func MotionAt(altitudeKm float64) float64 {
	axisKm := modelRadiusKm + altitudeKm
	return math.Sqrt(gravityKm3S2/(axisKm*axisKm*axisKm)) * 86400 / (2 * math.Pi)
}
