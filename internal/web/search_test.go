package web

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/client"
)

func serveToClient(t *testing.T) (*client.Client, http.Handler) {
	_, handler := startHandler(t)
	httpServer := httptest.NewServer(handler)
	t.Cleanup(httpServer.Close)
	c, err := client.New(client.Config{Endpoints: []string{httpServer.URL}, Token: testToken})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c, handler
}

func TestFindingAndExportingOrders(t *testing.T) {
	c, _ := serveToClient(t)
	requests := []client.Request{
		{ID: "fiji", Target: &client.Point{179.5, -17}, Note: "Flood, after the Cyclone"},
		{ID: "samoa", Target: &client.Point{-172, -14}, Note: "=cyclone"},
		{ID: "oslo", Target: &client.Point{10.7, 59.9}, Note: "flood"},
	}
	for i := range exportAtOnce + 1 {
		requests = append(requests, client.Request{ID: fmt.Sprint("plain-", i), Satellite: new(i % 24)})
	}
	for i := range requests {
		requests[i].DurationS = 1
	}
	for batch := range slices.Chunk(requests, client.MaxBatch) {
		if _, err := c.SubmitBatch(t.Context(), batch); err != nil {
			t.Fatal(err)
		}
	}
	pacific := client.Polygon([]client.Point{{179, -20}, {-170, -20}, {-170, -15}, {179, -15}, {179, -20}})
	for _, test := range []struct {
		filter client.OrderFilter
		want   string
	}{
		{client.OrderFilter{Words: "FLOOD"}, "fiji oslo"},
		{client.OrderFilter{Words: "cyclone flood"}, "fiji"},
		{client.OrderFilter{Words: "sam", By: bootstrapName}, "samoa"},
		{client.OrderFilter{By: "nobody"}, ""},
		{client.OrderFilter{Box: []float64{170, -20, -170, 0}}, "fiji samoa"},
		{client.OrderFilter{Box: []float64{-170, -90, 170, 90}}, "oslo"},
		{client.OrderFilter{Area: &pacific}, "fiji"},
	} {
		page, err := c.Orders(t.Context(), test.filter)
		var ids []string
		for _, o := range page.Items {
			ids = append(ids, o.ID)
		}
		if got := strings.Join(ids, " "); got != test.want || err != nil {
			t.Errorf("%+v finds %q, want %q (%v)", test.filter, got, test.want, err)
		}
	}

	export := func(format string, filter client.OrderFilter) string {
		var text strings.Builder
		if err := c.ExportOrders(t.Context(), filter, format, &text); err != nil {
			t.Fatal(err)
		}
		return text.String()
	}
	rows, err := csv.NewReader(strings.NewReader(export("csv", client.OrderFilter{}))).ReadAll()
	if err != nil || len(rows) != 1+len(requests) {
		t.Fatalf("%d rows for %d orders: %v", len(rows), len(requests), err)
	}
	samoa := rows[slices.IndexFunc(rows, func(row []string) bool { return row[0] == "samoa" })]
	if lon, note := samoa[slices.Index(rows[0], "lon")], samoa[slices.Index(rows[0], "note")]; lon != "-172" || note != "'=cyclone" {
		t.Errorf("a row is %q", samoa)
	}
	var collection struct {
		Features []struct {
			Geometry struct{ Coordinates [2]float64 }
		}
	}
	err = json.Unmarshal([]byte(export("geojson", client.OrderFilter{Words: "flood"})), &collection)
	if f := collection.Features; err != nil || len(f) != 2 || f[1].Geometry.Coordinates != [2]float64{10.7, 59.9} {
		t.Errorf("the features are %v (%v)", f, err)
	}
	if err := c.ExportOrders(t.Context(), client.OrderFilter{Box: []float64{0, 9, 1, 8}}, "csv", new(strings.Builder)); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("a box that is upside down gives %v", err)
	}
}

func TestNamesStandForNumbers(t *testing.T) {
	_, handler := startHandler(t)
	for _, test := range []struct{ method, target, body, want string }{
		{"POST", "/v1/orders", `{"id":"a","note":"imager-4","satellite":"Imager-3","duration_s":1}`, `"satellite":3`},
		{"POST", "/v1/batches", `{"orders":[{"id":"b","satellite":"relay-22","duration_s":1}]}`, `"satellite":22`},
		{"POST", "/v1/orders", `{"id":"c","satellite":"hubble","duration_s":1}`, `no satellite \"hubble\"`},
		{"GET", "/v1/orders?satellite=imager-3", "", `"note":"imager-4"`},
		{"GET", "/v1/satellites/relay-21/quota", "", `"satellite":21`},
		{"GET", "/v1/passes?limit=1&station=" + url.QueryEscape("Aldmark-2"), "", `"station":1,`},
		{"GET", "/v1/deeds?giver=atlantis", "", `no nation \"atlantis\"`},
		{"PUT", "/v1/policy", `{"reserve_percent":0,"barred_satellites":["imager-7",2,"imager-11"],"barred_partners":[]}`, `[2,7,11]`},
	} {
		if got := ask(t.Context(), handler, test.method, test.target, test.body).Body.String(); !strings.Contains(got, test.want) {
			t.Errorf("%s %s %s: want %s in %s", test.method, test.target, test.body, test.want, got)
		}
	}
}

func TestAStreamDoesNotGoOnFromWhereItNeverWas(t *testing.T) {
	_, handler := startHandler(t)
	for id, want := range map[string]int{"99999999.0": http.StatusGone, "0.0": http.StatusUnprocessableEntity, "x": http.StatusUnprocessableEntity} {
		request, answer := httptest.NewRequest("GET", "/v1/watch", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		request.Header.Set(client.LastEventHeader, id)
		if handler.ServeHTTP(answer, request); answer.Code != want {
			t.Errorf("after %q: %d, want %d", id, answer.Code, want)
		}
	}
}

// The last change of a quiet nation is forgotten after a day, and an id within its batch would then be too old.
func TestAHeartbeatsIDIsPastTheLastBatchThatChangedAnOrder(t *testing.T) {
	_, handler := startHandler(t)
	httpServer := httptest.NewServer(handler)
	t.Cleanup(httpServer.Close)
	request, _ := http.NewRequestWithContext(t.Context(), "GET", httpServer.URL+"/v1/watch", nil)
	request.Header.Set("Authorization", "Bearer "+testToken)
	answer, err := httpServer.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	ask(t.Context(), handler, "POST", "/v1/orders", `{"id":"a","satellite":3,"duration_s":1}`)
	lines := bufio.NewScanner(answer.Body)
	for _, want := range []string{"event: order", ": alive"} {
		for lines.Scan() && lines.Text() != want {
		}
	}
	if lines.Scan(); !strings.HasSuffix(lines.Text(), ".0") {
		t.Errorf("the heartbeat has %q", lines.Text())
	}
}
