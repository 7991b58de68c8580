package reference

import (
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/workload"
)

func TestAHistoryTakesQuotaAndKeepsItsCutsButIsNotScored(t *testing.T) {
	const wants = `"satellite": 0, "not_before": 36000, "not_after": 39600, "duration_s": 4, "storage_mb": 1`
	w, err := workload.Read(strings.NewReader(`{"accord": {"nations": 2, "satellites": 6, "stations": 2, "speed": 60}}
{"at": -90, "fault": {"do": "cut", "nations": [1], "for": 100}}
{"at": -80, "order": {"id": "booked", "nation": 1, "energy_j": 125000, ` + wants + `}}
{"at": 1, "order": {"id": "fits", "nation": 1, "energy_j": 1000, ` + wants + `}}
{"at": 2, "order": {"id": "short", "nation": 1, "energy_j": 1000, ` + wants + `}}
{"at": 11, "order": {"id": "pooled", "nation": 1, "energy_j": 1000, ` + wants + `}}`))
	if err != nil {
		t.Fatal(err)
	}
	plan := schedule(t, w, Pooled)
	if got, want := plan.Score(plan.Outcomes).Alone, []Alone{{Nation: 1, Share: 0.5, Orders: 2, Served: 0.5, Fill: 1}}; !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}
