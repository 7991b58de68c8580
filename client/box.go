package client

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// A Box lies between two meridians and two parallels, in degrees. It crosses the antimeridian if East is less than West.
type Box struct{ West, South, East, North float64 }

// ParseBox reads "west,south,east,north".
func ParseBox(text string) (b Box, err error) {
	sides, parts := []*float64{&b.West, &b.South, &b.East, &b.North}, strings.Split(text, ",")
	for i := 0; err == nil && i < min(len(parts), len(sides)); i++ {
		*sides[i], err = strconv.ParseFloat(strings.TrimSpace(parts[i]), 64)
	}
	if err != nil || len(parts) != len(sides) || !(math.Abs(b.West) <= 180 && math.Abs(b.East) <= 180 && -90 <= b.South && b.South <= b.North && b.North <= 90) {
		return Box{}, errors.New("write a box as west,south,east,north, such as 18,69,20,70, with longitudes from -180 to 180 and latitudes from -90 to 90")
	}
	return b, nil
}

func (b Box) String() string { return fmt.Sprintf("%g,%g,%g,%g", b.West, b.South, b.East, b.North) }

// widthDeg is how far east the box reaches from its western side.
func (b Box) widthDeg() float64 {
	if b.East < b.West {
		return b.East - b.West + 360
	}
	return b.East - b.West
}

// Polygon is the box as an area.
func (b Box) Polygon() Geometry {
	middle, east := b.West+b.widthDeg()/2, b.West+b.widthDeg()
	if b.widthDeg() < 180 {
		return Polygon([]Point{{b.West, b.South}, {east, b.South}, {east, b.North}, {b.West, b.North}, {b.West, b.South}})
	}
	// A longer edge is refused as ambiguous.
	return Polygon([]Point{{b.West, b.South}, {middle, b.South}, {east, b.South}, {east, b.North}, {middle, b.North}, {b.West, b.North}, {b.West, b.South}})
}

// Contains reports whether a point is in the box, or on its edge.
func (b Box) Contains(p Point) bool {
	inside := b.West <= p[0] && p[0] <= b.East || b.East < b.West && (b.West <= p[0] || p[0] <= b.East)
	return inside && b.South <= p[1] && p[1] <= b.North
}
