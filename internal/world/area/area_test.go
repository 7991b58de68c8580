package area

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/paulmach/orb/geo"
	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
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

func vector(p Position) [3]float64 {
	sinLon, cosLon := math.Sincos(p[0] * radians)
	sinLat, cosLat := math.Sincos(p[1] * radians)
	return [3]float64{cosLat * cosLon, cosLat * sinLon, sinLat}
}

// covered goes by the footprints that users are shown, taken as squares on the sphere.
func covered(centres []Position, p Position) bool {
	return slices.ContainsFunc(centres, func(centre Position) bool {
		if math.Abs(centre[1]-p[1]) > 1 || geo.DistanceHaversine(centre, p) > 1000*sideKm {
			return false
		}
		ring := Footprint(centre, sideKm)
		return !slices.ContainsFunc([]int{0, 1, 2, 3}, func(i int) bool {
			a, b, c := vector(ring[i]), vector(ring[i+1]), vector(p)
			return c[0]*(a[1]*b[2]-a[2]*b[1])+c[1]*(a[2]*b[0]-a[0]*b[2])+c[2]*(a[0]*b[1]-a[1]*b[0]) < 0
		})
	})
}

func TestAreasThatFlatMapsGetWrong(t *testing.T) {
	for _, c := range []struct {
		name, geometryType, coordinates string
		km2                             float64
		in, out                         []Position
	}{
		{"across the antimeridian", "Polygon", `[[[178,-1],[182,-1],[182,1],[178,1],[178,-1]]]`, 98_950, []Position{{180, 0}, {-178.1, 0.9}}, []Position{{0, 0}}},
		{"the same, cut in two", "MultiPolygon", `[[[[178,-1],[180,-1],[180,1],[178,1],[178,-1]]],[[[-180,-1],[-178,-1],[-178,1],[-180,1],[-180,-1]]]]`,
			98_950, []Position{{180, 0}, {-178.1, 0.9}, {178.1, 0}}, []Position{{0, 0}}},
		{"a long box", "Polygon", `[[[10,-60.2],[30,-60.2],[30,-60],[10,-60],[10,-60.2]]]`, 24_654, []Position{{20, -60}, {20, -60.2}}, []Position{{20, -60.5}}},
		{"a cap on the south pole", "Polygon", `[[[-180,-87],[180,-87],[180,-90],[-180,-90],[-180,-87]]]`, 349_500, []Position{{0, -90}}, []Position{{0, 0}}},
		{"two that overlap", "MultiPolygon", `[[[[0,0],[2,0],[0,2],[0,0]]],[[[360,0],[362,0],[362,2],[360,0]]]]`, 37_090, []Position{{1, 1}}, []Position{{1, 1.9}}},
		{"places, one of them twice", "MultiPoint", `[[1,2],[3,4],[361,2]]`, 0, []Position{{1, 2}, {3, 4}}, []Position{{2, 3}}},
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
				if got := covered(centres, p); got != slices.Contains(c.in, p) {
					t.Errorf("is %v covered? %v", p, got)
				}
			}
		})
	}
}

func TestWhatIsWrongIsSaid(t *testing.T) {
	for _, c := range []struct{ geometryType, coordinates, want string }{
		{"LineString", `[[0,0],[1,1]]`, "give a GeoJSON Point, MultiPoint, Polygon or MultiPolygon"},
		{"Point", `[10,100]`, "latitude from -90 to 90"},
		{"Point", `[10,null]`, "a position must be"},
		{"MultiPolygon", `[]`, "at least one polygon"},
		{"Polygon", `null`, "a list of rings"},
		{"Polygon", `[[0,0],[1,0],[1,1],[0,0]]`, "how deeply"},
		{"Polygon", `[[[0,0],[1,0],[1,1],[0,1]]]`, "must end where it begins"},
		{"Polygon", `[[[0,0],[1,0],[1,0],[0,0]]]`, "encloses nothing"},
		{"Polygon", `[[[0,0],[0,0],[0,0],[0,0]]]`, "encloses nothing"},
		{"Polygon", `[[[0,0],[1,0],[2,0],[0,0]]]`, "encloses nothing"},
		{"Polygon", `[[[178,-1],[-178,-1],[-178,1],[178,1],[178,-1]]]`, "write the longitude -178 as 182"},
		{"Polygon", `[[[0,-1],[2,1],[2,-1],[0,1],[0,-1]]]`, "the outline crosses itself at [1, 0]"},
		{"Polygon", `[[[0,0],[2,0],[2,2],[0,0]],[[1,-1],[1.5,1],[1.5,-1],[1,-1]]]`, "the outline crosses hole 1"},
		{"MultiPolygon", `[[[[0,0],[1,0],[1,1],[0,0]]],[[[0,0],[2,0],[2,2],[0,0]],[[5,5],[6,5],[6,6],[5,5]]]]`, "in polygon 2, hole 1 is outside"},
		{"Polygon", `[[[0,0],[60,0],[60,60],[0,60],[0,0]]]`, "too large: its 3"},
		{"Polygon", `[[` + strings.Repeat(`[0,0],`, MaxPositions) + `[0,0]]]`, "too large: a geometry may have 2000 positions"},
	} {
		_, _, err := cut(c.geometryType, c.coordinates)
		if err == nil || !strings.Contains(err.Error(), c.want) || errors.Is(err, ErrTooLarge) != strings.Contains(c.want, "too large") {
			t.Errorf("%s %.80s: %v; want %q", c.geometryType, c.coordinates, err, c.want)
		}
	}
}

// star is a ring round a centre on a flat map, with a corner at each of the distances in turn. It is stretched sideways.
func star(centre Position, stretch float64, distancesDeg []float64) (corners []Position, text string) {
	for i, deg := range distancesDeg {
		north, east := math.Sincos(2 * math.Pi * float64(i) / float64(len(distancesDeg)))
		corners = append(corners, Position{centre[0] + stretch*deg*east, centre[1] + deg*north})
	}
	encoded, _ := json.Marshal(append(slices.Clone(corners), corners[0]))
	return corners, fmt.Sprintf("[%s]", encoded)
}

// Every point between a star's centre and its outline is inside it, so this needs none of the package's geometry.
func TestEveryPointOfAnAreaIsInAScene(t *testing.T) {
	between := func(a, b Position, part float64) Position {
		return Position{a[0] + part*(b[0]-a[0]), a[1] + part*(b[1]-a[1])}
	}
	seeds.Check(t, func(t *rapid.T) {
		lat := rapid.OneOf(rapid.Float64Range(-89, 89), rapid.Float64Range(86, 89.9), rapid.Float64Range(-89.9, -86)).Draw(t, "lat")
		centre := Position{rapid.OneOf(rapid.Float64Range(-180, 180), rapid.Float64Range(178, 182)).Draw(t, "lon"), lat}
		distancesDeg := rapid.SliceOfN(rapid.Float64Range(0.01, min(4, 89.9999-math.Abs(lat))), 3, 80).Draw(t, "distances")
		corners, text := star(centre, 1/math.Cos(lat*radians), distancesDeg)
		_, centres, err := cut("Polygon", text)
		if err != nil {
			t.Fatal(err)
		}
		for i, corner := range corners {
			for _, along := range []float64{0, 0.3, 0.7} {
				for _, out := range []float64{0.1, 0.4, 0.8, 1} {
					if p := between(centre, between(corner, corners[(i+1)%len(corners)], along), out); !covered(centres, p) {
						t.Fatalf("%s is in none of the %d scenes", show(p), len(centres))
					}
				}
			}
		}
		for _, scene := range centres {
			if km := geo.DistanceHaversine(scene, centre) / 1000; km > 1.5*slices.Max(distancesDeg)*kmPerDeg+sideKm {
				t.Fatalf("the scene at %v is %.0f km out", scene, km)
			}
		}
	})
}

func BenchmarkScenes(b *testing.B) {
	spiky := slices.Repeat([]float64{1, 18}, (MaxPositions-2)/2)
	for name, distancesDeg := range map[string][]float64{"2000 scenes": slices.Repeat([]float64{8.5}, 100), "2000 long edges": spiky} {
		_, text := star(Position{20, 60}, 2, distancesDeg)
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
