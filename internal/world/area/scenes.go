package area

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/golang/geo/r3"
	"github.com/golang/geo/s2"
)

// spacing is the distance between neighbouring scenes, as a part of their side. Squares can't tile a sphere,
// and their overlap closes the gaps, which are widest next to a pole.
const spacing = 0.95

// A grid is rows of scenes along parallels, centred on an area's bounds. Each row has as many
// columns as it takes to go round the Earth, so no scene is much narrower than another.
type grid struct {
	bounds              s2.Rect
	southDeg, heightDeg float64
	rows                int
}

type cell struct{ row, column int }

// A row is the columns of one parallel that the area's bounds reach.
type row struct {
	latDeg, westDeg, widthDeg float64
	columns                   int
	closed                    bool // it goes all the way round
}

func newGrid(bounds s2.Rect, sideKm float64) grid {
	g := grid{bounds: bounds, heightDeg: spacing * sideKm / radiusKm * 180 / math.Pi}
	g.rows = max(1, int(math.Ceil(bounds.Size().Lat.Degrees()/g.heightDeg)))
	span := float64(g.rows) * g.heightDeg
	if span > 180 {
		span, g.heightDeg = 180, 180/float64(g.rows)
	}
	g.southDeg = max(-90, min(bounds.Center().Lat.Degrees()-span/2, 90-span))
	return g
}

func (g grid) row(i int) row {
	r := row{latDeg: g.southDeg + (float64(i)+0.5)*g.heightDeg}
	longestDeg := 360 * math.Cos(max(0, math.Abs(r.latDeg)-g.heightDeg/2)*math.Pi/180)
	round := math.Ceil(longestDeg / g.heightDeg)
	r.widthDeg = 360 / round
	r.columns = int(max(1, min(round, math.Ceil(g.bounds.Size().Lng.Degrees()/r.widthDeg))))
	r.westDeg, r.closed = g.bounds.Center().Lng.Degrees()-float64(r.columns)*r.widthDeg/2, r.columns == int(round)
	return r
}

func (r row) centre(column int) Position {
	return Position{rounded(math.Remainder(r.westDeg+(float64(column)+0.5)*r.widthDeg, 360)), rounded(r.latDeg)}
}

// column returns the one that holds a longitude, or else the nearest.
func (r row) column(lonDeg float64) int {
	half := float64(r.columns) * r.widthDeg / 2
	return max(0, min(int((math.Remainder(lonDeg-r.westDeg-half, 360)+half)/r.widthDeg), r.columns-1))
}

func (g grid) cellAt(p Position) cell {
	i := max(0, min(int((p[1]-g.southDeg)/g.heightDeg), g.rows-1))
	return cell{i, g.row(i).column(p[0])}
}

// neighbours returns the cells that touch one, and perhaps a few more.
func (g grid) neighbours(c cell) (near []cell) {
	own := g.row(c.row)
	lonDeg := own.centre(c.column)[0]
	for i := max(c.row-1, 0); i <= min(c.row+1, g.rows-1); i++ {
		r := g.row(i)
		middle, reach := r.column(lonDeg), int(own.widthDeg/r.widthDeg/2)+1
		for column := middle - reach; column <= middle+reach; column++ {
			if r.closed || 0 <= column && column < r.columns {
				near = append(near, cell{i, (column%r.columns + r.columns) % r.columns})
			}
		}
	}
	return near
}

// Scenes returns the centres of the squares that cover the area, from north to south and from west to east.
// It spreads from each polygon's corners to the squares that touch it, so its work grows with what it returns,
// however thin or scattered the polygons are.
func (a *Area) Scenes(sideKm float64, most int) ([]Position, error) {
	if a.place != nil {
		return []Position{*a.place}, nil
	}
	bounds := s2.EmptyRect()
	for _, p := range a.polygons {
		bounds = bounds.Union(p.rings[0].RectBound())
	}
	g, found, work := newGrid(bounds, sideKm), map[cell]bool{}, 0
	for _, p := range a.polygons {
		var next []cell
		seen := map[cell]bool{}
		for _, ring := range p.rings {
			for _, corner := range ring.Vertices() {
				if c := g.cellAt(positionOf(corner)); !seen[c] {
					next, seen[c] = append(next, c), true
				}
			}
		}
		for ; len(next) > 0; next = next[1:] {
			found[next[0]] = true
			if work++; len(found) > most {
				about := max(a.Km2()/math.Pow(spacing*sideKm, 2), float64(most+1))
				return nil, fmt.Errorf("%w: its %.0f km² take at least %.0f scenes of %g km, and a campaign may have %d; split it", ErrTooLarge, a.Km2(), about, sideKm, most)
			} else if work > 4*most {
				return nil, fmt.Errorf("%w: its polygons overlap many times over; merge them", ErrTooLarge)
			}
			for _, c := range g.neighbours(next[0]) {
				if !seen[c] && p.reaches(g.row(c.row).centre(c.column), sideKm) {
					next = append(next, c)
				}
				seen[c] = true
			}
		}
	}
	var centres []Position
	for _, c := range slices.SortedFunc(maps.Keys(found), func(a, b cell) int { return cmp.Or(b.row-a.row, a.column-b.column) }) {
		centres = append(centres, g.row(c.row).centre(c.column))
	}
	return centres, nil
}

// reaches reports whether a polygon holds a scene's centre, or crosses its sides.
func (p *polygon) reaches(centre Position, sideKm float64) bool {
	if p.contains(pointAt(centre)) {
		return true
	}
	corners := square(centre, sideKm)
	for i, corner := range corners {
		if len(p.edges.CrossingsEdgeMap(corner, corners[(i+1)%4], s2.CrossingTypeAll)) > 0 {
			return true
		}
	}
	return false
}

// square returns a scene's corners, anticlockwise from the south-west.
func square(centre Position, sideKm float64) (corners [4]s2.Point) {
	sinLon, cosLon := math.Sincos(centre[0] * math.Pi / 180)
	up, east, half := pointAt(centre).Vector, r3.Vector{X: -sinLon, Y: cosLon}, sideKm/2/radiusKm
	north := up.Cross(east)
	for i, way := range [4][2]float64{{-1, -1}, {1, -1}, {1, 1}, {-1, 1}} {
		corners[i] = s2.Point{Vector: up.Add(east.Mul(way[0] * half)).Add(north.Mul(way[1] * half)).Normalize()}
	}
	return corners
}

// Footprint is a scene's outline, as a closed GeoJSON ring. Its longitudes stay near the centre's, beyond
// ±180 if need be, so that a map doesn't tear it.
func Footprint(centre Position, sideKm float64) []Position {
	ring := make([]Position, 0, 5)
	for _, corner := range square(centre, sideKm) {
		at := positionOf(corner)
		ring = append(ring, Position{rounded(centre[0] + math.Remainder(at[0]-centre[0], 360)), rounded(at[1])})
	}
	return append(ring, ring[0])
}

// rounded keeps about a metre.
func rounded(degrees float64) float64 { return math.Round(degrees*1e5) / 1e5 }
