package web_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// The physical fleet's mission begins on the first of January, when the Arctic is dark.
func TestCampaigns(t *testing.T) {
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{
		Speed: 1, SatellitesPerProcess: 12, Size: charter.Size{Nations: 2, Replicas: 1, Stations: 4, Satellites: 12, Physical: true, Start: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)},
	})}
	t.Run("bad input", a.testBadCampaigns)
	t.Run("preview", a.testPreview)
	t.Run("light", a.testCampaignsNeedLight)
	t.Run("priority", a.testPriority)
}

func box(west, south, east, north float64) client.Geometry {
	return client.Polygon([]client.Point{{west, south}, {east, south}, {east, north}, {west, north}, {west, south}})
}

func (a accord) testBadCampaigns(t *testing.T) {
	place := func(fields string) string {
		return `{"id":"a","geometry":{"type":"Point","coordinates":[1,2]},` + fields + `}`
	}
	outline := func(ring string) string {
		return `{"id":"a","geometry":{"type":"Polygon","coordinates":[[` + ring + `]]}}`
	}
	until := func(offset time.Duration) string { return `"not_after":"` + a.at(offset).Format(time.RFC3339) + `"` }
	for body, want := range map[string]string{
		`{"id":"a"}`:              "422 invalid geometry",
		`{"id":"a","geometry":7}`: "422 invalid geometry",
		`{"id":"a~1","geometry":{"type":"Point","coordinates":[1,2]}}`:                             "422 invalid id",
		`{"id":"` + strings.Repeat("x", 97) + `","geometry":{"type":"Point","coordinates":[1,2]}}`: "422 invalid id",
		outline(`[0,0],[1,1],[1,0],[0,1],[0,0]`):                                                   "422 invalid geometry",
		outline(`[0,0],[80,0],[80,80],[0,0]`):                                                      "413 too_large geometry",
		outline(strings.Repeat(`[0.123456789,0.123456789],`, 30_000) + `[0,0]`):                    "413 too_large",
		place(`"every_s":3600`):                                                                    "422 invalid not_after",
		place(`"every_s":-1,` + until(time.Hour)):                                                  "422 invalid every_s",
		place(`"every_s":9223372036854775807,` + until(time.Hour)):                                 "422 invalid every_s",
		place(until(-time.Hour)):                                                                   "422 invalid not_after",
		place(until(400 * 24 * time.Hour)):                                                         "422 invalid not_after",
		place(`"scene_km":41`):                                                                     "422 invalid scene_km",
		place(`"priority":4294967296`):                                                             "422 invalid priority",
		place(`"energy_j":1`):                                                                      "422 invalid energy_j",
		place(`"sensor":"sonar"`):                                                                  "422 invalid sensor",
		place(`"if_short":"queue"`):                                                                "422 invalid if_short",
	} {
		for _, request := range []string{"POST /v1/campaigns", "POST /v1/campaigns/preview"} {
			r := send(t, a.APIs(0)[0], a.Token(0), request, body)
			if got := strings.TrimSpace(fmt.Sprint(r.status, " ", r.Code, " ", r.Field)); got != want {
				t.Errorf("%s %.100s got %s (%s); want %s", request, body, got, r.Detail, want)
			}
		}
	}
	if saved := must(launchtest.Client(t, a.Accord, 0).Campaigns(t.Context(), client.CampaignFilter{}))(t); len(saved.Items) > 0 {
		t.Errorf("%+v was saved", saved.Items)
	}
}

func (a accord) testPreview(t *testing.T) {
	desk, ctx := launchtest.Client(t, a.Accord, 0), within(t, 30*time.Second)
	request := client.CampaignRequest{Geometry: box(0, -10, 16, 6), EveryS: 6 * 3600, NotAfter: a.at(7 * 24 * time.Hour)}
	p := must(desk.PreviewCampaign(ctx, request))(t)
	least, orders := a.Charter.Satellites[0].LeastCost(4), int64(28*p.Scenes)
	want := client.Cost{Orders: int(orders), DurationS: 4 * orders, EnergyJ: least.EnergyJ * orders, StorageMB: least.StorageMB * orders}
	if p.Scenes < 2000 || len(p.Footprints.Features) != p.Scenes || p.Cost != want || want.EnergyJ == 0 {
		t.Errorf("it has %d scenes, %d footprints and %d rounds, and costs %+v; want %+v", p.Scenes, len(p.Footprints.Features), p.Rounds, p.Cost, want)
	}
	if !strings.Contains(strings.Join(p.Warnings, " "), "The whole fleet has time for only") {
		t.Errorf("ten imagers can't do that in six hours, but it warns of %q", p.Warnings)
	}
}

func (a accord) testCampaignsNeedLight(t *testing.T) {
	desk, ctx := launchtest.Client(t, a.Accord, 0), within(t, 30*time.Second)
	request := client.CampaignRequest{ID: "optical", Geometry: box(10, 78, 13, 78.5), NotAfter: a.at(48 * time.Hour), Image: client.Image{Sensor: client.Optical}}
	if p := must(desk.PreviewCampaign(ctx, request))(t); len(p.Warnings) != 1 {
		t.Errorf("it warns of %q", p.Warnings)
	}
	must(desk.StartCampaign(ctx, request))(t)
	request.Sensor, request.MaxOffNadirDeg = client.Radar, new(20.0)
	if _, err := desk.StartCampaign(ctx, request); client.CodeOf(err) != client.CodeIDReused {
		t.Errorf("the same id with another sensor got %v", err)
	}
	request.ID = "radar"
	must(desk.StartCampaign(ctx, request))(t)

	for id, want := range map[string]client.SceneProperties{"optical": {Status: client.Missing, Reason: "no_light"}, "radar": {Status: client.Planned}} {
		launchtest.Await(t, 30*time.Second, func(ctx context.Context) error {
			scenes, err := desk.Scenes(ctx, id, nil)
			for _, scene := range scenes.Features {
				if p := scene.Properties; p.Status != want.Status || p.Reason != want.Reason || p.Tries != 1 {
					return fmt.Errorf("campaign %s has %+v", id, p)
				}
			}
			return err
		})
	}
	radar, spent := must(desk.Campaign(ctx, "radar"))(t), client.Cost{}
	orders := must(desk.Orders(ctx, client.OrderFilter{Campaign: "radar"}))(t).Items
	for _, o := range orders {
		spent = client.Cost{Orders: spent.Orders + 1, DurationS: spent.DurationS + o.DurationS, EnergyJ: spent.EnergyJ + o.EnergyJ, StorageMB: spent.StorageMB + o.StorageMB}
		if o.Campaign != "radar" || o.View.OffNadirDeg > 20 || a.Charter.Satellites[*o.Satellite].Sensor != charter.Radar {
			t.Errorf("it made %+v, seen as %+v", o, o.View)
		}
	}
	if radar.Cost != spent || spent.Orders != radar.Scenes || spent.EnergyJ == 0 {
		t.Errorf("its orders take %+v, and it says %+v", spent, radar)
	}
	if ended := must(desk.Campaigns(ctx, client.CampaignFilter{State: client.CampaignIncomplete}))(t).Items; len(ended) != 1 || ended[0].Sensor != client.Optical {
		t.Errorf("the incomplete ones are %+v", ended)
	}
	if o := must(desk.Cancel(ctx, orders[0].ID))(t); o.State != client.Cancelled && !o.Cancelling {
		t.Errorf("a scene's order can't be cancelled by itself: %+v", o)
	}
}

func (a accord) testPriority(t *testing.T) {
	desk, ctx, hour := launchtest.Client(t, a.Accord, 0), within(t, 30*time.Second), a.at(60*time.Hour).Truncate(time.Hour)
	// Each of these takes most of a relay's energy for the hour, so that only one can have it.
	for _, id := range []string{"first", "older", "urgent", "promoted"} {
		must(desk.Submit(ctx, client.Request{
			ID: id, Satellite: new(11), NotBefore: hour, NotAfter: hour.Add(time.Hour), DurationS: 1, EnergyJ: a.Charter.Satellites[11].Budget.EnergyJ * 6 / 10,
			IfShort: client.Queue, Priority: map[string]int{"urgent": 3}[id],
		}))(t)
	}
	if o := must(desk.PrioritizeOrder(ctx, "promoted", 7))(t); o.Priority != 7 || o.State != client.Queued {
		t.Fatalf("it is %+v", o)
	}
	for _, id := range []string{"first", "promoted", "urgent", "older"} {
		held := must(desk.Orders(ctx, client.OrderFilter{Satellite: new(11), States: []client.State{client.Held}}))(t).Items
		if !slices.EqualFunc(held, []string{id}, func(o client.Order, id string) bool { return o.ID == id }) {
			t.Fatalf("it is the turn of %s, but the window is held by %+v", id, held)
		}
		must(desk.Cancel(ctx, id))(t)
	}
}
