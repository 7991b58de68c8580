package web

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/world/charter"
)

func TestEveryDoorTakesASpaceForTheTOfATime(t *testing.T) {
	t.Parallel()
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 1, Satellites: 2}, 0)
	const layout = "2006-01-02 15:04:05Z07:00"
	from, to := d.start.Add(time.Hour), d.start.Add(3*time.Hour)
	spaced := strings.NewReplacer("FROM", from.Format(layout), "TO", to.In(time.FixedZone("", 3600)).Format(layout))
	for _, c := range []struct{ method, path, body string }{
		{http.MethodPost, "/v1/orders", `{"id":"a","satellite":1,"if_short":"queue","not_before":"FROM","not_after":"TO"}`},
		{http.MethodPost, "/v1/satellites/0/close", `{"start":"FROM","end":"TO"}`},
		{http.MethodGet, "/v1/orders?to=" + url.QueryEscape(spaced.Replace("TO")), ""},
		{http.MethodPost, "/stapi/products/imaging/opportunities", `{"datetime":"FROM/TO","geometry":{"type":"Point","coordinates":[20,70]}}`},
	} {
		w := ask(t.Context(), d.handler, c.method, c.path, spaced.Replace(c.body))
		if w.Code == http.StatusUnprocessableEntity || !strings.Contains(c.path, "stapi") && !strings.Contains(w.Body.String(), to.Format(time.RFC3339)) {
			t.Errorf("%s %s gets %d %s", c.method, c.path, w.Code, w.Body)
		}
	}
}
