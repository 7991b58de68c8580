package web

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

func TestEachWayOutFromBehindALaneGetsAWindow(t *testing.T) {
	for name, test := range map[string]struct {
		what      string
		farHour   int
		ways, way int
	}{
		"a later end":              {`"satellite":0`, 50, 3, 0},
		"urgency":                  {`"satellite":0`, 50, 3, 1},
		"opening the lane":         {`"satellite":0`, 50, 3, 2},
		"urgency for a place":      {`"satellite":0,"target":[20,80],"min_sun_deg":0`, 50, 2, 0},
		"opening it for the place": {`"satellite":0,"target":[20,80],"min_sun_deg":0`, 50, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			d := startDesk(t)
			d.order(t, `{"id":"survey","satellite":0,"label":"plan","not_before":`+d.after(test.farHour)+`}`)
			d.order(t, `{"id":"harbour","satellite":0}`)
			refused := d.order(t, fmt.Sprintf(`{"id":"bridge",%s,"not_before":%s,"not_after":%s}`, test.what, d.after(10), d.after(40)))
			if refused.Reason != "behind_lane" || len(refused.WaysOut) != test.ways || !strings.Contains(refused.Advice, "replace harbour, then survey") {
				t.Fatalf("it got %+v", refused)
			}
			way := refused.WaysOut[test.way]
			body, _ := json.Marshal(client.Batch{Orders: refused.Taking(way, "bridge-2")})
			got, _, text := answerTo[client.Results](t, d, "POST", "/v1/batches", string(body))
			for _, result := range got.Results {
				if result.Status >= 300 {
					t.Fatalf("%s got %s", body, text)
				}
			}
			if window := got.Results[len(way.Hold)].Order.Window; !window.Start.Equal(way.Start) {
				t.Errorf("%+v gave the window %v", way, window)
			}
		})
	}
}

func TestNoLaterEndIsAdvisedBehindALaneThatReachesTheHorizon(t *testing.T) {
	d := startDesk(t)
	for i := range 10 { // too many to hold
		d.order(t, fmt.Sprintf(`{"id":"far-%d","satellite":0,"not_before":%s}`, i, d.after(71)))
	}
	refused := d.order(t, `{"id":"long","satellite":0,"duration_s":3599,"energy_j":1,"storage_mb":1}`)
	if refused.Reason != "behind_lane" || len(refused.WaysOut) != 1 || refused.WaysOut[0].Priority != client.Urgent || strings.Contains(refused.Advice, "later") {
		t.Errorf("it got %+v", refused)
	}
}
