package orbit

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"
)

var viewsPath = flag.String("views", "testdata/views.txt", "a table that testdata/skyfield_views.py has printed")

// The table is saved, since Skyfield needs a planetary ephemeris for the sun, and Debian has none.
func TestSunAndAnglesAgreeWithSkyfield(t *testing.T) {
	table, err := os.ReadFile(*viewsPath)
	if err != nil {
		t.Fatal(err)
	}
	count, worstSunDeg, worstAngleDeg := 0, 0.0, 0.0
	for line := range strings.Lines(string(table)) {
		var epoch, at int64
		var lonDeg, latDeg, sunDeg, offNadirDeg float64
		e := Elements{Eccentricity: 0.001, PerigeeDeg: 90}
		if _, err := fmt.Sscan(line, &epoch, &e.InclinationDeg, &e.NodeDeg, &e.AnomalyDeg, &e.MotionRevDay, &at, &lonDeg, &latDeg, &sunDeg, &offNadirDeg); err != nil {
			t.Fatal(err)
		}
		e.Epoch = time.Unix(epoch, 0)
		worstSunDeg = max(worstSunDeg, math.Abs(SunElevationDeg(lonDeg, latDeg, at)-sunDeg))
		worstAngleDeg = max(worstAngleDeg, math.Abs(NewPropagator(e).OffNadirDeg(lonDeg, latDeg, at)-offNadirDeg))
		count++
	}
	t.Logf("%d views: the sun is off by at most %.4f degrees, and the angle by %.4f", count, worstSunDeg, worstAngleDeg)
	if count < 100 || !(worstSunDeg < 0.03 && worstAngleDeg < 0.05) {
		t.Error("that is too few, or too far off")
	}
}

func TestTheSunReachesAHeightWhenAPlainSearchSays(t *testing.T) {
	newYear := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	for _, c := range []struct{ latDeg, elevationDeg float64 }{{0, 10}, {-80, 10}, {69.6, 10}, {89, 10}, {45, 68}, {45, 70}} {
		var want int64
		for at := newYear; want == 0 && at < newYear+366*86400; at += 60 {
			if SunElevationDeg(19, c.latDeg, at) >= c.elevationDeg {
				want = at
			}
		}
		if got, ok := SunReaches(19, c.latDeg, c.elevationDeg, newYear); ok != (want != 0) || max(got-want, want-got) > 60 {
			t.Errorf("%+v: at %d, want %d", c, got, want)
		}
	}
}

func TestSunAboveAgreesWithAFreshLookAtEveryTime(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		lonDeg, latDeg, elevationDeg := 360*random.Float64()-180, 180*random.Float64()-90, 60*random.Float64()-10
		above, at := SunAbove(lonDeg, latDeg, elevationDeg), start+random.Int64N(366*86400)
		for range 2000 {
			if at += random.Int64N(200) - 40; above(at) != (SunElevationDeg(lonDeg, latDeg, at) > elevationDeg) {
				t.Fatalf("it is wrong about %.1f degrees over %.1f, %.1f at %d", elevationDeg, lonDeg, latDeg, at)
			}
		}
	}
}
