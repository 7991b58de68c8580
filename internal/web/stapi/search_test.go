package stapi

import (
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

func searchIn(t *testing.T, file string) Search {
	t.Helper()
	text, err := os.ReadFile("testdata/" + file)
	if err != nil {
		t.Fatal(err)
	}
	search, err := ParseSearch(text)
	if err != nil {
		t.Fatalf("%s: %v", file, err)
	}
	return search
}

var offer = client.Page[client.Opportunity]{Items: []client.Opportunity{{Satellite: 2, Start: time.Unix(100, 0), End: time.Unix(200, 0)}}}

func TestEverySpellingOfASearchThatTheStandardsAllowIsTheSameSearch(t *testing.T) {
	want := searchIn(t, "search.json").Request
	for _, file := range []string{"search-lower-case.json", "search-far-end.json", "search-whole-float.json"} {
		if got := searchIn(t, file).Request; !reflect.DeepEqual(got, want) {
			t.Errorf("%s is read as %+v, want %+v", file, got, want)
		}
	}
}

func TestAnOpportunityHasWhatTheSpecificationsTextRequires(t *testing.T) {
	o := Site("").Opportunities(searchIn(t, "search.json"), offer)["features"].([]Document)[0]
	if o["stapi_type"] != "Opportunity" || o["stapi_version"] != "0.1.0" || o["bbox"] != [4]float64{18.9, -30, 18.9, -30} {
		t.Errorf("it is %v", o)
	}
}

func TestNoLinkOrdersAnotherSatelliteThanWasOfferedOrAskedFor(t *testing.T) {
	for name, links := range map[string]any{
		"an opportunity's":  Site("").Opportunities(searchIn(t, "search.json"), offer)["features"].([]Document)[0]["links"],
		"a filtered page's": Site("").Opportunities(searchIn(t, "search-one-satellite.json"), offer)["links"],
	} {
		text, _ := json.Marshal(links.([]Link)[0].Body)
		if r, err := ParseOrder(text, ""); err != nil || r.Satellite == nil || *r.Satellite != 2 {
			t.Errorf("%s link sends %s, which is %+v, %v", name, text, r, err)
		}
	}
	among := body(`"../.."`, `, "filter": `+isAmong)
	search, _ := ParseSearch(among)
	if links := Site("").Opportunities(search, offer)["links"].([]Link); len(links) > 0 {
		t.Errorf("a page whose filter no order can keep to has the links %v", links)
	}
	if _, err := ParseOrder(among, ""); err == nil {
		t.Error("an order's filter was ignored")
	}
}

// In an order, a filter on the sun asks for an optical image.
func TestAPageThatMayListRadarHasNoLinkThatOrdersOnlyOptical(t *testing.T) {
	sunny := is(sunElevation, ">=", "30")
	for filter, want := range map[string]int{sunny: 0, join("and", sunny, is("sensor", "=", `"optical"`)): 1} {
		search, _ := ParseSearch(body(`"../.."`, `, "filter": `+filter))
		if links := Site("").Opportunities(search, client.Page[client.Opportunity]{})["links"].([]Link); len(links) != want {
			t.Errorf("%s has the links %v", filter, links)
		}
	}
}

func TestStatusesHaveTheSpecificationsMeanings(t *testing.T) {
	for _, c := range []struct {
		state        client.State
		window       *client.Window
		reason, want string
	}{
		{client.Held, new(client.Window), "", "accepted"},
		{client.Executed, new(client.Window), client.OffTime, "failed"},
		{client.Executed, new(client.Window), client.TimeUnsure, "completed"},
		{client.Cancelled, new(client.Window), "", "user_cancelled"},
		{client.Expired, nil, "no_time", "expired"},
		{client.Expired, new(client.Window), "missed", "expired"},
		{client.Expired, nil, "revoked", "cancelled"},
		{client.Expired, new(client.Window), "battery_low", "cancelled"},
		{client.Expired, new(client.Window), "cut_short", "failed"},
		{client.Expired, new(client.Window), "no_record", "failed"},
	} {
		ran := map[string]client.Ran{"cut_short": client.RanPartly, "no_record": client.RanUnknown}[c.reason]
		statuses := statusesOf(client.Order{Ran: ran, State: c.state, Reason: c.reason, Window: c.window, History: []client.Event{{State: c.state}}})
		if got := statuses[len(statuses)-1].Code; got != c.want {
			t.Errorf("%s %s is %s, want %s", c.state, c.reason, got, c.want)
		}
	}
}

func TestARejectionSaysThatItCanBeTriedAgainAndCanBe(t *testing.T) {
	missing := &client.Missing{Partners: []int{1}}
	refused := client.Order{Target: new(client.Point), Ran: client.RanNo, Retryable: true, Missing: missing, History: []client.Event{{State: client.Refused}}}
	if p := Site("").Order(refused, time.Hour)["properties"].(Document); p["retryable"] != true || p["missing"] != missing || p["ran"] != client.RanNo {
		t.Errorf("its properties are %v", p)
	}
	if r, err := ParseOrder(body(`"../.."`, `, "order_parameters": {"attempt": 1}`), "a"); err != nil || r.Attempt != 1 {
		t.Errorf("got %+v, %v", r, err)
	}
}
