package orbit

import "math"

// The sun takes at least fastestSDeg seconds to climb or sink a degree.
const fastestSDeg = 239

// SunElevationDeg is how high the sun's centre stands above the horizon of a place, without
// refraction. It is good to about 0.02 degree from 1950 to 2100.
func SunElevationDeg(lonDeg, latDeg float64, t int64) float64 {
	_, up := ground(lonDeg, latDeg)
	return asinDeg(up.dot(sunward(t)))
}

// SunAbove returns a function that reports whether the sun stands higher than some elevation over a place. It
// works that out again only once the sun could have got there, so it is not safe for concurrent use.
func SunAbove(lonDeg, latDeg, elevationDeg float64) func(t int64) bool {
	above, at, holdsS := false, int64(0), int64(-1)
	return func(t int64) bool {
		if max(t-at, at-t) > holdsS {
			overDeg := SunElevationDeg(lonDeg, latDeg, t) - elevationDeg
			above, at, holdsS = overDeg > 0, t, int64(math.Abs(overDeg)*fastestSDeg)
		}
		return above
	}
}

// sunward is the direction of the sun in the frame that turns with the Earth, by the
// Astronomical Almanac's short series.
func sunward(t int64) vector {
	days := float64(t-noon2000) / 86400
	anomaly := (357.528 + 0.9856003*days) * degree
	longitudeDeg := 280.460 + 0.9856474*days + 1.915*math.Sin(anomaly) + 0.020*math.Sin(2*anomaly)
	sinLon, cosLon := math.Sincos(longitudeDeg * degree)
	sinTilt, cosTilt := math.Sincos((23.439 - 0.0000004*days) * degree)
	return vector{cosLon, cosTilt * sinLon, sinTilt * sinLon}.turned(math.Sincos(SiderealDeg(t) * degree))
}

// Sunlit returns the part of a sighting in which the sun stands at least so high over the place.
// That part has no length if there is none. The sun is taken to cross that height at most once.
func Sunlit(o Opportunity, lonDeg, latDeg, minSunDeg float64) Opportunity {
	lit := func(t int64) bool { return SunElevationDeg(lonDeg, latDeg, t) >= minSunDeg }
	switch first, last := lit(o.Start), lit(o.End); {
	case first && !last:
		o.End = bisect(o.Start, o.End, func(t int64) bool { return !lit(t) }) - 1
	case !first && last:
		o.Start = bisect(o.Start, o.End, lit)
	case !first:
		o.End = o.Start
	}
	return o
}

// SunReaches finds, to a minute, the first time from now on at which the sun stands so high over
// a place. It fails if that doesn't happen in a year, and so never does.
func SunReaches(lonDeg, latDeg, elevationDeg float64, now int64) (t int64, ok bool) {
	const noonFastestSDeg = 210_000 // the least that the sun's height at noon takes to change by a degree
	_, up := ground(lonDeg, latDeg)
	for t = now; t < now+366*86400; {
		sun := sunward(t)
		lackingDeg := elevationDeg - asinDeg(up.dot(sun))
		if lackingDeg <= 0 {
			return t, true
		}
		noonDeg := 90 - math.Abs(latDeg-asinDeg(sun.z))
		t += max(60, int64(lackingDeg*fastestSDeg), int64((elevationDeg-noonDeg)*noonFastestSDeg))
	}
	return 0, false
}
