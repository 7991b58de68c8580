package web

import (
	"testing"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

// Each text is read as the API does, and again after the Go client has read and written it, as for a file of orders.
func TestAnOrderTakesItsDefaultsOnlyForWhatItLeavesOut(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	for fields, want := range map[string][3]int64{
		`"satellite":0`:                   {4, 800, 400},
		`"satellite":0,"duration_s":1800`: {1800, 360_000, 180_000},
		`"satellite":5,"duration_s":10`:   {10, 500, 50}, // a relay
		`"satellite":0.0,"duration_s":2.0,"energy_j":1e3,"not_after":"2027-01-01t00:00:00z"`: {2, 1000, 200},
		`"target":[0,70]`:                           {4, 800, 400},
		`"satellite":0,"energy_j":0`:                {4, 0, 400},
		`"satellite":0,"energy_j":7,"storage_mb":0`: {4, 7, 0},
	} {
		text := []byte(`{"id":"a",` + fields + `}`)
		var read client.Request
		if err := decode(text, &read); err != nil {
			t.Fatal(err)
		}
		written, err := json.Marshal(read)
		if err != nil {
			t.Fatal(err)
		}
		for _, text := range [][]byte{text, written} {
			r, wrong := parseRequest(c, text)
			if got := [3]int64{r.GetDurationS(), r.GetEnergyJ(), r.GetStorageMb()}; wrong != nil || got != want {
				t.Errorf("%s books %v (%v), want %v", text, got, wrong, want)
			}
		}
	}
}
