package area

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/golang/geo/s1"
	"github.com/golang/geo/s2"
	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/proptest"
)

const sideKm, most = 40, 10_000

func cut(geometryType, coordinates string) (*Area, []Position, error) {
	var decoded any
	if err := json.Unmarshal([]byte(coordinates), &decoded); err != nil {
		panic(err)
	}
	a, err := Read(geometryType, decoded)
	if err != nil {
		return nil, nil, err
	}
	centres, err := a.Scenes(sideKm, most)
	return a, centres, err
}

// covered goes by the footprints that users are shown.
func covered(centres []Position, p s2.Point) bool {
	return slices.ContainsFunc(centres, func(centre Position) bool {
		if pointAt(centre).Distance(p).Radians()*radiusKm > sideKm {
			return false
		}
		ring := Footprint(centre, sideKm)
		return !slices.ContainsFunc([]int{0, 1, 2, 3}, func(i int) bool { return !s2.Sign(pointAt(ring[i]), pointAt(ring[i+1]), p) })
	})
}

func TestAreasThatFlatMapsGetWrong(t *testing.T) {
	for _, c := range []struct {
		name, geometryType, coordinates string
		km2                             float64
		in, out                         []Position
	}{
		{"across the antimeridian", "Polygon", `[[[178,-1],[-178,-1],[-178,1],[178,1],[178,-1]]]`, 98_950, []Position{{180, 0}, {-178.1, 0.9}}, []Position{{0, 0}, {177, 0}}},
		{"the same, past 180", "Polygon", `[[[178,-1],[182,-1],[182,1],[178,1],[178,-1]]]`, 98_950, []Position{{180, 0}, {-178.1, 0.9}}, []Position{{0, 0}}},
		{"the same, cut in two", "MultiPolygon", `[[[[178,-1],[180,-1],[180,1],[178,1],[178,-1]]],[[[-180,-1],[-178,-1],[-178,1],[-180,1],[-180,-1]]]]`,
			98_950, []Position{{180, 0}, {-178.1, 0.9}, {178.1, 0}}, []Position{{0, 0}}},
		{"round the north pole", "Polygon", `[[[0,87],[90,87],[180,87],[-90,87],[0,87]]]`, 222_600, []Position{{0, 90}, {-135, 88.5}}, []Position{{45, 87}}},
		{"round the south pole, clockwise", "Polygon", `[[[0,-87],[90,-87],[180,-87],[-90,-87],[0,-87]]]`, 222_600, []Position{{0, -90}}, []Position{{0, 0}}},
		{"a box up to the pole", "Polygon", `[[[-180,87],[180,87],[180,90],[-180,90],[-180,87]]]`, 349_500, []Position{{0, 90}, {45, 87.01}}, []Position{{45, 86}}},
		{"a belt", "Polygon", `[[[-180,80],[180,80],[180,81],[-180,81],[-180,80]]]`, 734_500, []Position{{0, 80.5}, {180, 80.5}}, []Position{{0, 90}, {0, 79}}},
		{"a hole", "Polygon", `[[[0,0],[5,0],[5,5],[0,5],[0,0]],[[1,1],[4,1],[4,4],[1,4],[1,1]]]`, 197_700, []Position{{0.5, 2.5}}, []Position{{2.5, 2.5}}},
		{"islands far apart", "MultiPolygon", `[[[[0,60],[0.1,60],[0,60.1],[0,60]]],[[[170,-60],[170.1,-60],[170,-60.1],[170,-60]]]]`,
			61.8, []Position{{0.01, 60.01}, {170.01, -60.01}}, []Position{{85, 0}}},
		{"a place", "Point", `[190, 60, 12]`, 0, []Position{{-170, 60}}, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			a, centres, err := cut(c.geometryType, c.coordinates)
			if err != nil {
				t.Fatal(err)
			}
			if math.Abs(a.Km2()-c.km2) > c.km2/200 || float64(len(centres)) > 4+2*c.km2/sideKm/sideKm {
				t.Errorf("it has %.1f km² and %d scenes; want %.1f km²", a.Km2(), len(centres), c.km2)
			}
			for _, p := range slices.Concat(c.in, c.out) {
				if got := covered(centres, pointAt(p)); got != slices.Contains(c.in, p) {
					t.Errorf("is %v covered? %v", p, got)
				}
			}
		})
	}
}

func TestWhatIsWrongIsSaid(t *testing.T) {
	for _, c := range []struct{ geometryType, coordinates, want string }{
		{"LineString", `[[0,0],[1,1]]`, "give a GeoJSON Point, Polygon or MultiPolygon"},
		{"Point", `[10,100]`, "the longitude comes first"},
		{"Point", `[10,null]`, "a position must be"},
		{"MultiPolygon", `[]`, "at least one polygon"},
		{"Polygon", `null`, "a list of rings"},
		{"Polygon", `[[0,0],[1,0],[1,1],[0,0]]`, "how deeply"},
		{"Polygon", `[[[0,0],[1,0],[1,1],[0,1]]]`, "must end where it begins"},
		{"Polygon", `[[[0,0],[1,0],[1,0],[0,0]]]`, "encloses nothing"},
		{"Polygon", `[[[0,0],[0,0],[0,0],[0,0]]]`, "encloses nothing"},
		{"Polygon", `[[[0,0],[1,0],[2,0],[0,0]]]`, "encloses nothing"},
		{"Polygon", `[[[0,0],[180,0],[90,10],[0,0]]]`, "far side"},
		{"Polygon", `[[[0,-1],[2,1],[2,-1],[0,1],[0,-1]]]`, "the outline crosses itself at [1.0000, "},
		{"Polygon", `[[[0,0],[2,0],[2,2],[0,0]],[[1,-1],[1.5,1],[1.5,-1],[1,-1]]]`, "the outline crosses hole 1"},
		{"MultiPolygon", `[[[[0,0],[1,0],[1,1],[0,0]]],[[[0,0],[2,0],[2,2],[0,0]],[[5,5],[6,5],[6,6],[5,5]]]]`, "in polygon 2, hole 1 is outside"},
		{"Polygon", `[[[0,0],[60,0],[60,60],[0,60],[0,0]]]`, "too large: its 3"},
		{"Polygon", `[[` + strings.Repeat(`[0,0],`, MaxPositions) + `[0,0]]]`, "too large: a geometry may have 2000 positions"},
		{"MultiPolygon", `[` + strings.Repeat(`[[[0,0],[20,0],[20,20],[0,0]]],`, 400) + `[[[0,0],[1,0],[1,1],[0,0]]]]`, "too large: its polygons overlap"},
	} {
		_, _, err := cut(c.geometryType, c.coordinates)
		if err == nil || !strings.Contains(err.Error(), c.want) || errors.Is(err, ErrTooLarge) != strings.Contains(c.want, "too large") {
			t.Errorf("%s %.80s: %v; want %q", c.geometryType, c.coordinates, err, c.want)
		}
	}
}

// star is a ring round a centre, with a corner at each of the distances in turn.
func star(centre s2.Point, distancesKm []float64) (corners []s2.Point, text string) {
	var ring []Position
	for i, km := range distancesKm {
		toward := s2.Rotate(s2.Ortho(centre), centre, s1.Angle(2*math.Pi*float64(i)/float64(len(distancesKm))))
		corners = append(corners, s2.InterpolateAtDistance(s1.Angle(km/radiusKm), centre, toward))
		ring = append(ring, positionOf(corners[i]))
	}
	encoded, _ := json.Marshal(append(ring, ring[0]))
	return corners, fmt.Sprintf("[%s]", encoded)
}

// Every point between a star's centre and its outline is inside it, so this needs none of the package's geometry.
func TestEveryPointOfAnAreaIsInAScene(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		lat := rapid.OneOf(rapid.Float64Range(-90, 90), rapid.Float64Range(86, 90), rapid.Float64Range(-90, -86)).Draw(t, "lat")
		centre := pointAt(Position{rapid.OneOf(rapid.Float64Range(-180, 180), rapid.Float64Range(178, 182)).Draw(t, "lon"), lat})
		distancesKm := rapid.SliceOfN(rapid.Float64Range(1, 500), 3, 80).Draw(t, "distances")
		corners, text := star(centre, distancesKm)
		_, centres, err := cut("Polygon", text)
		if err != nil {
			t.Fatal(err)
		}
		for i, corner := range corners {
			for _, along := range []float64{0, 0.3, 0.7} {
				edge := s2.Interpolate(along, corner, corners[(i+1)%len(corners)])
				for _, out := range []float64{0.1, 0.4, 0.8, 1} {
					if p := s2.Interpolate(out, centre, edge); !covered(centres, p) {
						t.Fatalf("%s is in none of the %d scenes", show(p), len(centres))
					}
				}
			}
		}
		for _, scene := range centres {
			if km := pointAt(scene).Distance(centre).Radians() * radiusKm; km > slices.Max(distancesKm)+sideKm {
				t.Fatalf("the scene at %v is %.0f km out", scene, km)
			}
		}
	})
}

func BenchmarkScenes(b *testing.B) {
	spiky := slices.Repeat([]float64{100, 2000}, (MaxPositions-2)/2)
	for name, distancesKm := range map[string][]float64{"2000 scenes": slices.Repeat([]float64{940}, 100), "2000 long edges": spiky} {
		_, text := star(pointAt(Position{20, 70}), distancesKm)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, centres, err := cut("Polygon", text)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(len(centres)), "scenes")
			}
		})
	}
}
