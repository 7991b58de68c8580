package reference

import (
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/workload"
)

func TestTheReferenceFollowsTheCharter(t *testing.T) {
	order := func(at, id, nation, satellite string) string {
		return `{"at": ` + at + `, "order": {"id": "` + id + `", "nation": ` + nation + `, "satellite": ` + satellite +
			`, "not_before": 20000, "not_after": 40000, "duration_s": 4, "energy_j": 800, "storage_mb": 400}}`
	}
	w, err := workload.Read(strings.NewReader(strings.Join([]string{
		`{"accord": {"nations": 2, "satellites": 6, "stations": 2, "speed": 60, "rtt_ms": 80, "mbit_s": 100}}`,
		order("1", "lost", "0", "1"),
		`{"at": 2, "change": {"do": "admit_nation"}}`,
		`{"at": 3, "change": {"do": "add_satellite", "nation": 0, "like": 0, "shares": [0, 1, 0]}}`,
		`{"at": 4, "change": {"do": "retire_satellite", "satellite": 1}}`,
		order("5", "late", "0", "1"), order("5", "borrowed", "2", "6"),
		`{"at": 6, "change": {"do": "retire_station", "station": 1}}`,
		`{"at": 6, "fault": {"do": "cut", "nations": [1], "for": 100}}`,
		order("7", "no-share", "0", "6"), order("7", "no-station", "1", "6"),
		`{"at": 8, "change": {"do": "add_station", "nation": 1, "like": 0}}`,
		order("9", "own", "1", "6"),
	}, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	for key, outcome := range schedule(t, w, Pooled).Outcomes {
		if outcome.Served != (key.ID == "borrowed" || key.ID == "own") {
			t.Errorf("%s: %+v", key.ID, outcome)
		}
	}
}
