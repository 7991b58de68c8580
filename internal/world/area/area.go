// Package area reads a GeoJSON geometry, and cuts it into the square scenes that an imager takes.
//
// It works on the sphere, with S2, so the antimeridian and the poles are places like any other. An edge
// is the great circle between its ends, the short way round, and a ring means the smaller of its two
// sides, whichever way it winds.
//
// It promises that every point of an area lies in one of its scenes, and that its work is bounded
// whatever it is given. area.go checks the geometry, and scenes.go covers it.
package area

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/golang/geo/s2"
)

const (
	// MaxPositions bounds a geometry, since checking that no edges cross can take their number squared.
	MaxPositions = 2000
	radiusKm     = 6371.0
)

// ErrTooLarge marks the errors about a geometry that is sound, but more than can be taken.
var ErrTooLarge = errors.New("it is too large")

// A Position is a longitude and a latitude, in degrees.
type Position = [2]float64

// An Area is a place, or some polygons, which may overlap.
type Area struct {
	place    *Position
	polygons []*polygon
}

// A polygon's first ring is its outline, and the others are holes.
type polygon struct {
	rings []*s2.Loop
	edges *s2.CrossingEdgeQuery
}

// Read checks a geometry whose coordinates were decoded from JSON. Its errors say what to mend.
func Read(geometryType string, coordinates any) (*Area, error) {
	polygons, _ := coordinates.([]any)
	switch geometryType {
	case "Point":
		place, err := readPosition(coordinates)
		place[0] = math.Remainder(place[0], 360)
		return &Area{place: &place}, err
	case "Polygon":
		polygons = []any{coordinates}
	case "MultiPolygon":
	default:
		return nil, fmt.Errorf("give a GeoJSON Point, Polygon or MultiPolygon, not %.40q", geometryType)
	}
	if len(polygons) == 0 {
		return nil, errors.New("give at least one polygon")
	}
	a, room := new(Area), MaxPositions
	for i, rings := range polygons {
		p, err := readPolygon(rings, &room)
		if err != nil && len(polygons) > 1 {
			err = fmt.Errorf("in polygon %d, %w", i+1, err)
		}
		if err != nil {
			return nil, err
		}
		a.polygons = append(a.polygons, p)
	}
	return a, nil
}

func readPosition(value any) (Position, error) {
	if numbers, _ := value.([]any); len(numbers) == 2 || len(numbers) == 3 { // a height is ignored
		lon, isLon := numbers[0].(float64)
		lat, isLat := numbers[1].(float64)
		switch {
		case !isLon || !isLat:
		case math.Abs(lon) <= 360 && math.Abs(lat) <= 90:
			return Position{lon, lat}, nil
		default:
			return Position{}, fmt.Errorf("[%g, %g] is not on the Earth: the longitude comes first, then a latitude from -90 to 90", lon, lat)
		}
	}
	return Position{}, errors.New("a position must be [longitude, latitude]; check how deeply the coordinates are nested")
}

func readPolygon(value any, room *int) (*polygon, error) {
	rings, _ := value.([]any)
	if len(rings) == 0 {
		return nil, errors.New("a polygon must be a list of rings: its outline, and then any holes")
	}
	p, index := new(polygon), s2.NewShapeIndex()
	for i, positions := range rings {
		ring, err := readRing(positions, room)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", ringName(i), err)
		}
		p.rings = append(p.rings, ring)
		index.Add(ring)
	}
	p.edges = s2.NewCrossingEdgeQuery(index)
	return p, p.check()
}

func ringName(i int) string {
	if i == 0 {
		return "the outline"
	}
	return fmt.Sprint("hole ", i)
}

func readRing(value any, room *int) (*s2.Loop, error) {
	values, _ := value.([]any)
	var ring []Position
	for _, value := range values {
		next, err := readPosition(value)
		if err != nil {
			return nil, err
		}
		before := len(ring)
		ring = extend(ring, next)
		if *room -= len(ring) - before; *room < 0 {
			return nil, fmt.Errorf("%w: a geometry may have %d positions, so simplify it", ErrTooLarge, MaxPositions)
		}
	}
	if len(ring) < 4 || pointAt(ring[0]) != pointAt(ring[len(ring)-1]) {
		return nil, errors.New("a ring needs at least four positions, and must end where it begins")
	}
	points := corners(ring)
	for i, p := range points {
		if p.Distance(points[(i+1)%len(points)]).Degrees() > 179.9 {
			return nil, fmt.Errorf("the edge from %s leads to the far side of the Earth, and could go any way round; add a position between", show(p))
		}
	}
	if len(points) >= 3 {
		loop := s2.LoopFromPoints(points)
		if !loop.IsNormalized() {
			slices.Reverse(points)
			loop = s2.LoopFromPoints(points)
		}
		return loop, nil
	}
	return nil, errors.New("it encloses nothing")
}

// extend adds a position to a ring. An edge from one side of the map to the other, as in a box round a pole,
// would have no length on the sphere. It is meant to follow its parallel.
func extend(ring []Position, next Position) []Position {
	const steps = 180
	if n := len(ring); n > 0 && math.Abs(next[0]-ring[n-1][0]) == 360 && next[1] == ring[n-1][1] && math.Abs(next[1]) < 90 {
		for step := 1.0; step < steps; step++ {
			ring = append(ring, Position{ring[n-1][0] + (next[0]-ring[n-1][0])*step/steps, next[1]})
		}
	}
	return append(ring, next)
}

// corners drops a ring's repeated points, and the edges that it walks there and straight back, as one that was
// drawn on a flat map does on its way to a pole.
func corners(ring []Position) (points []s2.Point) {
	for _, position := range ring {
		switch p, n := pointAt(position), len(points); {
		case n >= 1 && p == points[n-1]:
		case n >= 2 && p == points[n-2]:
			points = points[:n-1]
		default:
			points = append(points, p)
		}
	}
	for len(points) > 3 && points[1] == points[len(points)-2] {
		points = points[1 : len(points)-1]
	}
	return points[:len(points)-1]
}

// check returns an error if edges cross, or a hole is outside the outline.
func (p *polygon) check() error {
	for i, ring := range p.rings {
		for e := range ring.NumEdges() {
			edge := ring.Edge(e)
			for other, crossed := range p.edges.CrossingsEdgeMap(edge.V0, edge.V1, s2.CrossingTypeInterior) {
				what, met := "itself", other.Edge(crossed[0])
				if k := slices.Index(p.rings, other.(*s2.Loop)); k != i {
					what = ringName(k)
				}
				return fmt.Errorf("%s crosses %s at %s", ringName(i), what, show(s2.Intersection(edge.V0, edge.V1, met.V0, met.V1)))
			}
		}
		if i > 0 && !slices.ContainsFunc(ring.Vertices(), p.rings[0].ContainsPoint) {
			return fmt.Errorf("%s is outside the outline; use a MultiPolygon for separate parts", ringName(i))
		}
	}
	if p.km2() < 1e-6 {
		return errors.New("the polygon encloses nothing")
	}
	return nil
}

func (p *polygon) contains(point s2.Point) bool {
	return p.rings[0].ContainsPoint(point) && !slices.ContainsFunc(p.rings[1:], func(hole *s2.Loop) bool { return hole.ContainsPoint(point) })
}

// Contains reports whether a position lies in the area.
func (a *Area) Contains(p Position) bool {
	return slices.ContainsFunc(a.polygons, func(polygon *polygon) bool { return polygon.contains(pointAt(p)) })
}

func (p *polygon) km2() float64 {
	steradians := p.rings[0].Area()
	for _, hole := range p.rings[1:] {
		steradians -= hole.Area()
	}
	return steradians * radiusKm * radiusKm
}

// Km2 is the sum of the polygons' areas, and 0 for a place.
func (a *Area) Km2() (km2 float64) {
	for _, p := range a.polygons {
		km2 += p.km2()
	}
	return km2
}

// pointAt gives every way of writing a position the same point.
func pointAt(p Position) s2.Point {
	lon := math.Remainder(p[0], 360)
	if lon == -180 || math.Abs(p[1]) == 90 {
		lon = 180
	}
	return s2.PointFromLatLng(s2.LatLngFromDegrees(p[1], lon))
}

func positionOf(p s2.Point) Position {
	at := s2.LatLngFromPoint(p)
	return Position{at.Lng.Degrees(), at.Lat.Degrees()}
}

func show(p s2.Point) string {
	at := positionOf(p)
	return fmt.Sprintf("[%.4f, %.4f]", at[0], at[1])
}
