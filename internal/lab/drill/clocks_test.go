package drill

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/launch/launchtest"
)

// A script is a small workload, with steady orders whose deadlines are near.
type script struct{ lines []scriptLine }

type scriptLine struct {
	at   int
	text string
}

const (
	scriptEnds       = 10_800
	scriptSatellites = 6
	scriptStations   = 9
)

func (s *script) fault(at int, format string, args ...any) {
	s.lines = append(s.lines, scriptLine{at, fmt.Sprintf(`{"at": %d, "fault": {%s}}`, at, fmt.Sprintf(format, args...))})
}

// inTurn has a replica die with a wrong clock, and then sets another's wrong in the same way.
func (s *script) inTurn(nation, byS int) {
	s.fault(3000, `"do": "skew", "nation": %d, "replica": 2, "by": %d, "for": 450`, nation, byS)
	s.fault(3300, `"do": "kill", "nation": %d, "replica": 2, "for": 4500`, nation)
	s.fault(3900, `"do": "skew", "nation": %d, "replica": 1, "by": %d, "for": 3600`, nation, byS)
}

// wipeSatellites starts each with an empty disk, and a clock by which its last orders are still to come.
func (s *script) wipeSatellites(byS int) {
	for satellite := range scriptSatellites {
		at := 4800 + 200*satellite
		s.fault(at, `"do": "wipe", "satellite": %d, "for": 150`, satellite)
		s.fault(at+60, `"do": "skew", "satellite": %d, "by": %d, "for": 1800`, satellite, byS)
	}
}

func (s *script) play(t *testing.T) *Report {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 2000 {
		at := 1 + i*(scriptEnds-1200)/2000
		from := at + random.IntN(4000)
		s.lines = append(s.lines, scriptLine{at, fmt.Sprintf(`{"at": %d, "order": {"id": "o%d", "nation": %d, "satellite": %d, "not_before": %d, `+
			`"not_after": %d, "duration_s": 3, "energy_j": 600, "storage_mb": 300, "acknowledge": "in_turn"}}`,
			at, i, i%3, random.IntN(scriptSatellites), from, from+7200)})
	}
	slices.SortStableFunc(s.lines, func(a, b scriptLine) int { return cmp.Compare(a.at, b.at) })
	var text strings.Builder
	fmt.Fprintf(&text, `{"accord": {"nations": 3, "satellites": %d, "stations": %d, "speed": 300, "rtt_ms": 40, "mbit_s": 100, "ends": %d}}`+"\n",
		scriptSatellites, scriptStations, scriptEnds)
	for _, line := range s.lines {
		text.WriteString(line.text + "\n")
	}
	result, err := Fresh(t.Context(), readWorkload(t, text.String()), Options{Name: t.Name(), Binary: launchtest.Binary(t), DataDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	return requireHeld(t, result)
}

func TestClocksThatGoWrongInTurn(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("these take over a minute; set BOREAL_LONG=1")
	}
	// With two nations and all the stations behind, no witness would set a satellite right.
	t.Run("behind", func(t *testing.T) {
		const byS = -3000
		var s script
		s.inTurn(0, byS)
		s.inTurn(2, byS)
		for station := range scriptStations {
			s.fault(4200, `"do": "skew", "station": %d, "by": %d, "for": 3300`, station, byS)
			s.fault(4290, `"do": "kill", "station": %d, "for": 60`, station)
		}
		s.wipeSatellites(byS)
		s.play(t)
	})
	// One nation's clocks are a day ahead in turn, and a bad time server puts all of another's a year ahead.
	t.Run("ahead", func(t *testing.T) {
		var s script
		s.inTurn(0, 86_400)
		s.fault(3000, `"do": "skew", "nation": 1, "replica": "all", "by": 31000000, "for": 3600`)
		if report := s.play(t); report.Fill.WorstNation < 0.9 {
			t.Errorf("the worst nation's fill is %.2f", report.Fill.WorstNation)
		}
	})
}
