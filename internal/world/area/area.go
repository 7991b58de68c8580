// Package area reads a GeoJSON geometry, and cuts it into the square scenes that an imager takes.
//
// An edge is straight in longitude and latitude, as RFC 7946 says, and a ring may wind either way.
// Longitudes may run on past ±180, so an area can cross the antimeridian in one piece.
//
// It promises that every point of an area lies in one of its scenes, and that its work is bounded
// whatever it is given. area.go checks the geometry, spans.go slices it along parallels, and scenes.go covers it.
package area

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
)

const (
	// MaxPositions bounds a geometry, since checking that no edges cross takes their number squared.
	MaxPositions = 2000
	// maxLonDeg allows for web maps, which repeat sideways and save the longitudes of the copy that was drawn on.
	maxLonDeg = 720
	radiusKm  = 6371.0
	radians   = math.Pi / 180
	kmPerDeg  = radiusKm * radians
)

// ErrTooLarge marks the errors about a geometry that is sound, but more than can be taken.
var ErrTooLarge = errors.New("it is too large")

// A Position is a longitude and a latitude, in degrees.
type Position = orb.Point

// An Area is some places, or some polygons, which may overlap.
type Area struct {
	places    []Position
	polygons  []orb.Polygon
	positions int
}

// Read checks a geometry whose coordinates were decoded from JSON. Its errors say what to mend.
func Read(geometryType string, coordinates any) (*Area, error) {
	parts, _ := coordinates.([]any)
	if geometryType == "Point" || geometryType == "Polygon" {
		parts = []any{coordinates}
	}
	a := new(Area)
	add, noun := a.addPolygon, "polygon"
	switch geometryType {
	case "Point", "MultiPoint":
		add, noun = a.addPlace, "point"
	case "Polygon", "MultiPolygon":
	default:
		return nil, fmt.Errorf("give a GeoJSON Point, MultiPoint, Polygon or MultiPolygon, not %.40q", geometryType)
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("give at least one %s", noun)
	}
	for i, part := range parts {
		if err := add(part); err != nil && len(parts) > 1 {
			return nil, fmt.Errorf("in %s %d, %w", noun, i+1, err)
		} else if err != nil {
			return nil, err
		}
	}
	return a, nil
}

func (a *Area) readPosition(value any) (Position, error) {
	if a.positions++; a.positions > MaxPositions {
		return Position{}, fmt.Errorf("%w: a geometry may have %d positions, so simplify it", ErrTooLarge, MaxPositions)
	}
	if numbers, _ := value.([]any); len(numbers) >= 2 && len(numbers) <= 4 && !slices.ContainsFunc(numbers, isNoNumber) { // a height and a measure are ignored
		lon, lat := numbers[0].(float64), numbers[1].(float64)
		if math.Abs(lon) > maxLonDeg || math.Abs(lat) > 90 {
			return Position{}, fmt.Errorf("[%g, %g] is not on the Earth: give degrees of longitude from -180 to 180, and then of latitude from -90 to 90", lon, lat)
		}
		return Position{lon, lat}, nil
	}
	return Position{}, errors.New("a position must be two numbers, [longitude, latitude]; check how deeply the coordinates are nested")
}

func isNoNumber(value any) bool {
	_, is := value.(float64)
	return !is
}

func (a *Area) addPlace(value any) error {
	place, err := a.readPosition(value)
	if place[0] = math.Remainder(place[0], 360); err == nil && !slices.Contains(a.places, place) {
		a.places = append(a.places, place)
	}
	return err
}

func (a *Area) addPolygon(value any) error {
	rings, _ := value.([]any)
	if len(rings) == 0 {
		return errors.New("a polygon must be a list of rings: its outline, and then any holes")
	}
	var polygon orb.Polygon
	for i, positions := range rings {
		ring, err := a.readRing(positions)
		if err != nil {
			return fmt.Errorf("%s: %w", ringName(i), err)
		}
		polygon = append(polygon, ring)
	}
	a.polygons = append(a.polygons, polygon)
	return check(polygon)
}

func ringName(i int) string {
	if i == 0 {
		return "the outline"
	}
	return fmt.Sprint("hole ", i)
}

func (a *Area) readRing(value any) (ring orb.Ring, _ error) {
	values, _ := value.([]any)
	for _, value := range values {
		next, err := a.readPosition(value)
		if err != nil {
			return nil, err
		}
		ring = append(ring, next)
	}
	if len(ring) < 4 || !ring.Closed() {
		return nil, errors.New("a ring needs at least four positions, and must end where it begins")
	}
	// By the standard an edge from 178 to -178 goes nearly round the Earth, but its author may well mean the short way.
	for i, to := range ring[1:] {
		west, east := min(ring[i][0], to[0]), max(ring[i][0], to[0])
		if east-west > 180 && rounded(east-west) != 360 {
			return nil, fmt.Errorf("the edge from %s to %s is ambiguous: to cross the antimeridian, write the longitude %g as %g; to go the long way, add a position between",
				show(ring[i]), show(to), west, rounded(west+360))
		}
	}
	return ring, nil
}

// check returns an error if edges cross, or a hole is outside the outline.
func check(polygon orb.Polygon) error {
	for i, ring := range polygon {
		for k, other := range polygon[:i+1] {
			if at, crosses := crossing(ring, other); crosses && k == i {
				return fmt.Errorf("%s crosses itself at %s", ringName(i), show(at))
			} else if crosses {
				return fmt.Errorf("%s crosses %s at %s", ringName(k), ringName(i), show(at))
			}
		}
		if i > 0 && !slices.ContainsFunc(ring, func(p Position) bool { return planar.RingContains(polygon[0], p) }) {
			return fmt.Errorf("%s is outside the outline; use a MultiPolygon for separate parts", ringName(i))
		}
	}
	if planar.Area(polygon) < 1e-12 {
		return errors.New("the polygon encloses nothing")
	}
	return nil
}

// crossing finds where an edge of one ring passes through an edge of another. Edges that only touch don't.
func crossing(one, other orb.Ring) (at Position, found bool) {
	leftOf := func(from, to, p Position) float64 {
		return (to[0]-from[0])*(p[1]-from[1]) - (to[1]-from[1])*(p[0]-from[0])
	}
	const rounding = 1e-12
	opposite := func(x, y float64) bool { return min(x, y) < -rounding && max(x, y) > rounding }
	for i, b := range one[1:] {
		for k, d := range other[1:] {
			a, c := one[i], other[k]
			if before, after := leftOf(c, d, a), leftOf(c, d, b); opposite(before, after) && opposite(leftOf(a, b, c), leftOf(a, b, d)) {
				along := before / (before - after)
				return Position{a[0] + along*(b[0]-a[0]), a[1] + along*(b[1]-a[1])}, true
			}
		}
	}
	return at, false
}

func show(p Position) string { return fmt.Sprintf("[%g, %g]", rounded(p[0]), rounded(p[1])) }

// rounded keeps about a metre.
func rounded(degrees float64) float64 { return math.Round(degrees*1e5) / 1e5 }
