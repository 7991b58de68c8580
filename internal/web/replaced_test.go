package web

import (
	"testing"

	"accord.example/boreal/internal/world/charter"
)

func TestAnOnlyReplicaThatIsReplacedServesTheRunbooksNextSteps(t *testing.T) {
	t.Parallel()
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 1, Satellites: 1}, 0)
	for _, id := range []string{"first", "again"} {
		if w := d.sendWrite(t, id, `PUT /v1/roster/replicas/0 {"address":"127.0.0.1:9"}`); w.Code != 200 {
			t.Errorf("the change %q got %d %s", id, w.Code, w.Body)
		}
	}
	for path, want := range map[string]int{"/v1/rosters/signed": 200, "/v1/orders": 503} {
		if _, status, text := answerTo[any](t, d, "GET", path, ""); status != want {
			t.Errorf("%s got %d %s", path, status, text)
		}
	}
}
