package stapi

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

func body(datetime, more string) []byte {
	return fmt.Appendf(nil, `{"datetime": %s, "geometry": {"type": "Point", "coordinates": [10, 60, 120], "bbox": null} %s}`, datetime, more)
}

func TestIntervals(t *testing.T) {
	for datetime, want := range map[string]string{
		`"2027-01-01T01:00:00Z/2027-01-01T02:00:00Z"`:                "2027-01-01T01:00:00Z/2027-01-01T02:00:00Z",
		`["2027-01-01T01:00:00Z", "2027-01-01T02:00:00Z"]`:           "2027-01-01T01:00:00Z/2027-01-01T02:00:00Z",
		`"2027-01-01T01:00:00.25+00:00/2027-01-01T03:00:00.9+01:00"`: "2027-01-01T01:00:01Z/2027-01-01T02:00:00Z",
		`"../2027-01-01T02:00:00Z"`:                                  "0001-01-01T00:00:00Z/2027-01-01T02:00:00Z",
		`"2027-01-01T02:00:00Z/2027-01-01T01:00:00Z"`:                "",
		`"2027-01-01T01:00:00/2027-01-01T02:00:00"`:                  "",
		`"2027-01-01T01:00:00Z"`:                                     "",
		`[{}, []]`:                                                   "",
		`null`:                                                       "",
	} {
		got := ""
		if r, err := ParseOrder(body(datetime, ""), ""); err == nil {
			got = interval(r.NotBefore, r.NotAfter)
		}
		if got != want {
			t.Errorf("%s was read as %q, want %q", datetime, got, want)
		}
	}
}

func TestOrdersAreAcknowledgedByTheNationsDefaultUnlessTheySayOtherwise(t *testing.T) {
	r, err := ParseOrder(body(`"../.."`, `, "order_parameters": {"duration_s": 10, "storage_mb": 0}`), "")
	if err != nil || r.Acknowledge != "" || r.EnergyJ != 0 || r.ZeroEnergy || r.StorageMB != 0 || !r.ZeroStorage {
		t.Errorf("got %+v, %v", r, err)
	}
	if r, err := ParseOrder(body(`"../.."`, `, "order_parameters": {"acknowledge": "in_turn"}`), ""); err != nil || r.Acknowledge != client.InTurn {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestAnyIdempotencyKeyMakesAnID(t *testing.T) {
	id := func(key string) string {
		r, err := ParseOrder(body(`"../.."`, ""), key)
		if err != nil || !fitForID.MatchString(r.ID) {
			t.Fatalf("%q gave %q, %v", key, r.ID, err)
		}
		return r.ID
	}
	ids := []string{id(`"a1"`), id("a/b="), id("a/b="), id("a/c="), id(""), id("")}
	if ids[0] != "a1" || ids[1] != ids[2] || ids[2] == ids[3] || ids[4] == ids[5] {
		t.Errorf("got %q", ids)
	}
}

const (
	isOwn    = `{"op": "=", "args": [{"property": "availability"}, "own"]}`
	isAmong  = `{"op": "in", "args": [{"property": "satellite"}, [1, 2, 3]]}`
	isNotOne = `{"op": "<>", "args": [{"property": "satellite"}, 1]}`
)

func TestFilters(t *testing.T) {
	for filter, want := range map[string][]int{
		`null`:                                   {0, 1, 2},
		isOwn:                                    {0, 1},
		isNotOne:                                 {0, 2},
		`{"op": "not", "args": [` + isOwn + `]}`: {2},
		`{"op": "and", "args": [` + isOwn + `,` + isAmong + `]}`: {1},
		`{"op": "or", "args": [` + isOwn + `,` + isAmong + `]}`:  {0, 1, 2},
		`{"op": "<", "args": [{"property": "satellite"}, 1]}`:    nil,
		`{"op": "=", "args": [{"property": "clouds"}, 1]}`:       nil,
	} {
		search, err := ParseSearch(body(`"../.."`, `, "filter": `+filter))
		var got []int
		for satellite, availability := range []string{"own", "own", "borrow", "none"} {
			if err == nil && search.Wants(client.Opportunity{Satellite: satellite, Availability: availability}) {
				got = append(got, satellite)
			}
		}
		if !slices.Equal(got, want) || (err != nil) != (want == nil) {
			t.Errorf("%s let %v through with %v, want %v", filter, got, err, want)
		}
	}
}

func FuzzPayload(f *testing.F) {
	f.Add(body(`"2027-01-01T01:00:00Z/.."`, `, "limit": 3, "order_parameters": {"note": "n"}, "filter": {"op": "or", "args": [`+isOwn+`,`+isAmong+`]}`))
	f.Add(body(`[null, "2027-01-01T01:00:00Z"]`, `, "filter": {"op": "in", "args": [{"property": "satellite"}, [{}, []]]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, orderErr := ParseOrder(body, "")
		search, err := ParseSearch(body)
		for _, err := range []error{orderErr, err} {
			if _, ok := errors.AsType[*InvalidError](err); err != nil && !ok {
				t.Fatalf("%v names no field", err)
			}
		}
		if err != nil {
			return
		}
		o := client.Opportunity{Availability: "own", Start: time.Unix(1, 0), End: time.Unix(9, 0)}
		search.Wants(o)
		if _, err := json.Marshal(Site("http://h").Opportunities(search, client.Page[client.Opportunity]{Items: []client.Opportunity{o}, Next: "1.1"})); err != nil {
			t.Fatal(err)
		}
	})
}
