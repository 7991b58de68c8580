package orbit

import "math"

// A Cone is how far an imager may look from straight down.
type Cone struct{ sin, cos float64 }

// NewCone returns that of an angle, which is at most OffNadirDeg.
func NewCone(offNadirDeg float64) Cone {
	return Cone{math.Sin(offNadirDeg * degree), math.Cos(offNadirDeg * degree)}
}

// passesBy is true only if a place is surely too far to one side of a satellite's track for a cone, throughout a step. It needs no
// SGP4: only the satellite's directions in the middle of that step and the next, and its greatest height in radii of the Earth.
func passesBy(during, next [3]float32, height float64, place vector, cone Cone) bool {
	const slack = 0.2 * degree // more than the Earth's spin bends a track
	sinSlant := height * cone.sin
	if !(sinSlant < 1) {
		return false
	}
	sinReach := sinSlant*cone.cos - math.Sqrt(1-square(sinSlant))*cone.sin
	a := vector{float64(during[0]), float64(during[1]), float64(during[2])}
	b := vector{float64(next[0]), float64(next[1]), float64(next[2])}
	normal := vector{a.y*b.z - a.z*b.y, a.z*b.x - a.x*b.z, a.x*b.y - a.y*b.x}
	return square(normal.dot(place)) > square(sinReach+slack)*normal.dot(normal)*place.dot(place)
}

// mayReach is false if a place is surely outside a cone throughout a step. It lifts the place to the satellite's
// height, and measures from there to the straight line between the step's ends. That costs about as much as one look,
// where finding the peak of a near miss takes eighteen.
func (tr *track) mayReach(place vector, cone Cone, step int64) bool {
	const bulgeKm = 25 // more than gravity and the Earth's spin can take a satellite off that line
	a, b := tr.knot(step).position, tr.knot(step+1).position
	fromKm, toKm, groundKm := a.length(), b.length(), place.length()
	highestKm := max(fromKm, toKm) + bulgeKm
	sinSlant := highestKm / groundKm * cone.sin // of the angle at the place, from its vertical to the cone's edge
	if !(sinSlant < 1) {
		return true
	}
	cosReach := math.Sqrt(1-square(sinSlant))*cone.cos + sinSlant*cone.sin
	reachKm := highestKm*math.Sqrt(2-2*cosReach) + math.Abs(fromKm-toKm) + 3*bulgeKm
	line, offset := b.minus(a), place.times(highestKm/groundKm).minus(a)
	miss := offset.minus(line.times(max(0, min(1, offset.dot(line)/line.dot(line)))))
	return !(miss.dot(miss) > square(reachKm))
}
