package orbit

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestTheSunAgreesWithPyEphem(t *testing.T) {
	compare := func(t *testing.T, table []byte, err error) {
		if err != nil {
			t.Fatal(err)
		}
		count, worstDeg := 0, 0.0
		for line := range strings.Lines(string(table)) {
			var at int64
			var lonDeg, latDeg, wantDeg float64
			if _, err := fmt.Sscan(line, &at, &lonDeg, &latDeg, &wantDeg); err != nil {
				t.Fatal(err)
			}
			offDeg := math.Abs(SunElevationDeg(lonDeg, latDeg, at) - wantDeg)
			if !(offDeg < 0.03) {
				t.Errorf("off by %.3f degrees from %s", offDeg, line)
			}
			count, worstDeg = count+1, max(worstDeg, offDeg)
		}
		if count < 40 {
			t.Fatalf("only %d values were checked", count)
		}
		t.Logf("%d values: at worst %.4f degrees", count, worstDeg)
	}
	t.Run("as saved", func(t *testing.T) {
		table, err := os.ReadFile("testdata/sun.txt")
		compare(t, table, err)
	})
	t.Run("afresh", func(t *testing.T) {
		const python = "/usr/bin/python3"
		if exec.Command(python, "-c", "import ephem").Run() != nil {
			t.Skip("skipped without Debian's python3-ephem")
		}
		table, err := exec.Command(python, "testdata/pyephem_sun.py", "20000").Output()
		compare(t, table, err)
	})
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
