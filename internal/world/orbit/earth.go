package orbit

import "math"

const (
	degree        = math.Pi / 180
	equatorKm     = 6378.137
	flattening    = 1 / 298.257223563
	poleKm        = equatorKm * (1 - flattening)
	eccentricity2 = flattening * (2 - flattening)
	spinRadS      = 7.292115e-5
	noon2000      = 946_728_000
)

type vector struct{ x, y, z float64 }

func (v vector) plus(w vector) vector   { return vector{v.x + w.x, v.y + w.y, v.z + w.z} }
func (v vector) minus(w vector) vector  { return vector{v.x - w.x, v.y - w.y, v.z - w.z} }
func (v vector) times(k float64) vector { return vector{v.x * k, v.y * k, v.z * k} }
func (v vector) dot(w vector) float64   { return v.x*w.x + v.y*w.y + v.z*w.z }
func (v vector) length() float64        { return math.Sqrt(v.dot(v)) }
func (v vector) unit() vector           { return v.times(1 / v.length()) }

// turned is v in a frame that has turned east about the Earth's axis, by an angle of this sine and cosine.
func (v vector) turned(sin, cos float64) vector {
	return vector{cos*v.x + sin*v.y, cos*v.y - sin*v.x, v.z}
}

// SiderealDeg is the right ascension of the Greenwich meridian, by the IAU's
// formula of 1982. It takes UTC for UT1, which moves the ground by at most 420 m.
func SiderealDeg(t int64) float64 {
	days := float64(t-noon2000) / 86400
	angle := 280.46061837 + 360.98564736629*days + 0.000387933*square(days/36525)
	return angle - 360*math.Floor(angle/360)
}

// fixed is the position and velocity in the frame that turns with the Earth.
func (p *Propagator) fixed(t int64) (position, velocity vector, err error) {
	r, v, err := p.inertial((float64(t) - p.epochS) / 60)
	sin, cos := math.Sincos(SiderealDeg(t) * degree)
	position = r.turned(sin, cos)
	velocity = vector{cos*v.x + sin*v.y + spinRadS*position.y, cos*v.y - sin*v.x - spinRadS*position.x, v.z}
	return position, velocity, err
}

// A Point is a place on or above the ground.
type Point struct{ LonDeg, LatDeg, AltitudeKm float64 }

// Position is the point below the satellite, and its height above that point.
func (p *Propagator) Position(t int64) (Point, error) {
	r, _, err := p.fixed(t)
	if err != nil {
		return Point{}, err
	}
	// The vertical through the satellite meets the Earth's axis this far from
	// the centre. Each round gains two digits.
	var offset, normal, lat float64
	fromAxis := math.Hypot(r.x, r.y)
	for range 5 {
		lat = math.Atan2(r.z+offset, fromAxis)
		normal = normalKm(math.Sin(lat))
		offset = normal * eccentricity2 * math.Sin(lat)
	}
	return Point{math.Atan2(r.y, r.x) / degree, lat / degree, math.Hypot(fromAxis, r.z+offset) - normal}, nil
}

// normalKm is the length of the vertical from the ground to the Earth's axis.
func normalKm(sinLat float64) float64 { return equatorKm / math.Sqrt(1-eccentricity2*sinLat*sinLat) }

// ground is a place on the ellipsoid, and which way is up there.
func ground(lonDeg, latDeg float64) (place, up vector) {
	sinLon, cosLon := math.Sincos(lonDeg * degree)
	sinLat, cosLat := math.Sincos(latDeg * degree)
	up = vector{cosLat * cosLon, cosLat * sinLon, sinLat}
	place = up.times(normalKm(sinLat))
	place.z *= 1 - eccentricity2
	return place, up
}
