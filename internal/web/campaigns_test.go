package web

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
)

// A visitor sends requests straight to a handler.
type visitor struct {
	*testing.T
	handler http.Handler
}

// want fails unless the answer has a status, and holds each of some texts.
func (c visitor) want(request, body string, status int, texts ...string) []byte {
	c.Helper()
	method, path, _ := strings.Cut(request, " ")
	answer := ask(c.Context(), c.handler, method, path, body)
	for _, text := range append(texts, "") {
		if answer.Code != status || !strings.Contains(answer.Body.String(), text) {
			c.Fatalf("%s %.200s got %d %.800s; want %d with %s", request, body, answer.Code, answer.Body, status, text)
		}
	}
	return answer.Body.Bytes()
}

func TestAreasAsMapToolsSaveThem(t *testing.T) {
	_, handler := startHandler(t)
	c := visitor{t, handler}
	file := func(name string) string {
		text, err := os.ReadFile("testdata/" + name + ".geojson")
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	belt, _ := json.Marshal(client.Box{West: -179.9, South: -80.2, East: 179.9, North: -80}.Polygon())
	for geometry, want := range map[string]client.Preview{
		file("long-box"): {AreaKm2: 24_654, Scenes: 30}, file("hole-near-edge"): {AreaKm2: 71_706, Scenes: 54},
		file("second-copy-of-the-map"): {AreaKm2: 11_655, Scenes: 9}, file("null-geometry"): {AreaKm2: 11_655, Scenes: 9},
		file("twice"): {AreaKm2: 11_655, Scenes: 9}, string(belt): {AreaKm2: 152_972, Scenes: 185},
	} {
		var got client.Preview
		err := json.Unmarshal(c.want("POST /v1/campaigns/preview", `{"geometry":`+geometry+`}`, 200), &got)
		if err != nil || math.Abs(got.AreaKm2-want.AreaKm2) > 1 || got.Scenes != want.Scenes {
			t.Errorf("%s has %v km² in %d scenes (%v); want %v in %d", geometry, got.AreaKm2, got.Scenes, err, want.AreaKm2, want.Scenes)
		}
	}
	const point = `{"type":"Point","coordinates":[1,2]}`
	for fields, why := range map[string]string{
		file("nearly-all-round"):                     "is ambiguous",
		`{"type":"FeatureCollection","features":[]}`: "no polygon or point",
		`{"type":"FeatureCollection","features":[` + file("long-box") + `,{"type":"Feature","geometry":` + point + `}]}`: "feature 2 is a",
		`"here"`: "give a GeoJSON", `null`: "null is not a value",
		point + `,"every_s":3600`: "say when", point + `,"every_s":-1`: "every_s: give from 600", point + `,"scene_km":0.1`: "scene_km: give",
		point + `,"every":1`: "no such field", point + `,"not_after":"2040-01-01T00:00:00Z"`: "within 366 days",
	} {
		c.want("POST /v1/campaigns", `{"id":"a","geometry":`+fields+`}`, 422, why)
	}
	c.want("POST /v1/campaigns", `{"id":"a","geometry":{"type":"Polygon","coordinates":[[[0,0],[90,0],[0,80],[0,0]]]}}`, 413, "split it")
	c.want("GET /v1/campaigns", "", 200, `"items":[]`)
}

func TestACampaignThroughSTAPI(t *testing.T) {
	_, handler := startHandler(t)
	c := visitor{t, handler}
	c.want("GET /stapi/products", "", 200, "/stapi/products/campaign/opportunities")
	var found struct {
		Features []struct {
			Links []struct {
				Body jsontext.Value `json:"body"`
			} `json:"links"`
		} `json:"features"`
	}
	search := `{"datetime":"../..","geometry":{"type":"Polygon","coordinates":[[[10,-20],[11,-20],[11,-19],[10,-19],[10,-20]]]},"order_parameters":{"duration_s":2}}`
	if err := json.Unmarshal(c.want("POST /stapi/products/campaign/opportunities", search, 200, `"scenes":9`, `"bbox":[10,-20,11,-19]`), &found); err != nil {
		t.Fatal(err)
	}
	var order struct {
		ID string `json:"id"`
	}
	if err := json.Unmarshal(c.want("POST /stapi/products/campaign/orders", string(found.Features[0].Links[0].Body), 201, `"duration_s":2`), &order); err != nil {
		t.Fatal(err)
	}
	id := strings.TrimSuffix(order.ID, "~campaign")
	launchtest.Await(t, 30*time.Second, func(context.Context) error {
		if orders := strings.Count(string(c.want("GET /v1/orders?campaign="+id, "", 200)), `"campaign"`); orders != 9 {
			return fmt.Errorf("it has %d orders", orders)
		}
		return nil
	})
	c.want("GET /v1/orders?campaign=another", "", 200, `"items":[]`)
	c.want("GET /metrics", "", 200, "boreal_campaigns 1")
	c.want("GET /stapi/products/campaign/orders", "", 200, order.ID, "/v1/campaigns/"+id+"/cancel")
	c.want("POST /v1/campaigns/"+id+"/cancel", "", 200, `"state":"cancel`)
	c.want("GET /stapi/orders/"+order.ID+"/statuses", "", 200, `"reason_code":"cancel`)
	c.want("POST /stapi/products/campaign/orders", strings.Replace(search, "duration_s", "every_s", 1), 422, `["body","order_parameters","every_s"]`)
}
