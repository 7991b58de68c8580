package web

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

func TestOneOfTwoBlackoutsThatOverlapCanBeLiftedAlone(t *testing.T) {
	t.Parallel()
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 1, Satellites: 1}, 0)
	post := func(action, body string) []client.Blackout {
		page, status, text := answerTo[client.Page[client.Blackout]](t, d, "POST", "/v1/satellites/0/"+action, body)
		if status != 200 {
			t.Fatalf("%s %s got %d %s", action, body, status, text)
		}
		return page.Items
	}
	post("close", `{"reason": "battery fault"}`)
	both := post("close", fmt.Sprintf(`{"reason": "orbit raise", "start": %q}`, d.start.Add(24*time.Hour).Format(time.RFC3339)))
	raise, _ := json.Marshal(client.Opening{Only: &both[1].Closure})
	if left := post("open", string(raise)); len(left) != 1 || left[0] != both[0] {
		t.Errorf("of %v, these stand: %v", both, left)
	}
}

func TestAListOfPassesSaysWhoseTimetablesItLacks(t *testing.T) {
	t.Parallel()
	d := startLoneNation(t, charter.Size{Nations: 2, Stations: 2, Satellites: 1}, 0)
	for query, lacks := range map[string]bool{"": true, "?station=0": false} {
		if page, _, text := answerTo[client.Page[client.Pass]](t, d, "GET", "/v1/passes"+query, ""); strings.Contains(page.Incomplete, "Brennia") != lacks {
			t.Errorf("/v1/passes%s says %s", query, text)
		}
	}
}

func TestAPartnerThatWasNeverHeardCountsAsStale(t *testing.T) {
	t.Parallel()
	d := startLoneNation(t, charter.Size{Nations: 2, Stations: 2, Satellites: 1}, 0)
	if text := ask(t.Context(), d.handler, "GET", "/metrics", "").Body.String(); !strings.Contains(text, `boreal_feed_lag_seconds{partner="Brennia"} +Inf`) {
		t.Errorf("the metrics are:\n%s", text)
	}
}
