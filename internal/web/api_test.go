package web_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// TestAPI shares one Accord of real processes among its parts. Mission time goes
// at its real speed, so that only the test changes the ledger's orders.
func TestAPI(t *testing.T) {
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2}})}
	t.Run("bad input", a.testBadInput)
	t.Run("answers", a.testAnswers)
	t.Run("batches and pages", a.testBatchesAndPages)
	t.Run("tokens", a.testTokens)
	t.Run("read your writes", a.testReadYourWrites)
	t.Run("partners", a.testPartners)
	t.Run("balance", a.testBalance)
}

type accord struct{ *launch.Accord }

type reply struct {
	status int
	body   string
	client.Problem
}

// send makes one plain request to one replica.
func send(t *testing.T, api, token, request, body string) reply {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r := must(http.NewRequestWithContext(within(t, 20*time.Second), method, api+path, strings.NewReader(body)))(t)
	if token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	response := must(http.DefaultClient.Do(r))(t)
	defer response.Body.Close()
	got := reply{status: response.StatusCode, body: string(must(io.ReadAll(response.Body))(t))}
	if response.Header.Get("Content-Type") == "application/problem+json" {
		if err := json.Unmarshal([]byte(got.body), &got.Problem); err != nil || got.Status != got.status || got.Detail == "" {
			t.Errorf("%s: a poor problem document: %s", request, got.body)
		}
	}
	return got
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func within(t *testing.T, limit time.Duration) context.Context {
	return launchtest.Within(t, limit)
}

func small(id string, satellite int) client.Request {
	return client.Request{ID: id, Satellite: &satellite, DurationS: 1, EnergyJ: 1, StorageMB: 1}
}

// only returns a client that asks one replica, once.
func (a accord) only(t *testing.T, nation, replica int, token string) *client.Client {
	c := must(client.New(client.Config{Endpoints: a.APIs(nation)[replica : replica+1], Token: token, NoRetry: true}))(t)
	t.Cleanup(c.Close)
	return c
}

func (a accord) at(offset time.Duration) time.Time {
	return time.Unix(a.Clock().Now(), 0).Add(offset).UTC()
}

func (a accord) testBadInput(t *testing.T) {
	order := func(fields string) string { return `{"id":"a","satellite":0,"duration_s":4,` + fields + `}` }
	stamp := func(offset time.Duration) string { return `"` + a.at(offset).Format(time.RFC3339) + `"` }
	gift := func(fields string) string { return `{"id":"g","hour":` + stamp(2*time.Hour) + `,` + fields + `}` }
	const post = "POST /v1/orders"
	for _, test := range []struct{ request, body, want string }{
		{post, ``, "400 malformed"},
		{post, `{"id":`, "400 malformed"},
		{post, `[]`, "400 malformed"},
		{post, order(`"note":""`) + `{}`, "400 malformed"},
		{post, order(`"satellite":1`), "400 malformed"},
		{post, order("\"note\":\"\xff\""), "400 malformed"},
		{post, order(`"note":"` + strings.Repeat("x", 20_000) + `"`), "413 too_large"},
		{post, order(`"note":"` + strings.Repeat("x", 513) + `"`), "422 invalid note"},
		{post, `null`, "422 invalid id"},
		{post, `{"id":"../x","satellite":0,"duration_s":4}`, "422 invalid id"},
		{post, `{"id":"` + strings.Repeat("x", 129) + `","satellite":0,"duration_s":4}`, "422 invalid id"},
		{post, `{"id":"a","duration_s":4}`, "422 invalid satellite"},
		{post, `{"id":"a","satellite":6,"duration_s":4}`, "422 invalid satellite"},
		{post, `{"id":"a","satellite":-1,"duration_s":4}`, "422 invalid satellite"},
		{post, `{"id":"a","satellite":4294967296,"duration_s":4}`, "422 invalid satellite"},
		{post, `{"id":"a","satellite":0,"duration_s":0}`, "422 invalid duration_s"},
		{post, `{"id":"a","satellite":0,"duration_s":1.5}`, "422 invalid duration_s"},
		{post, `{"id":"a","satellite":0,"duration_s":9223372036854775807}`, "422 invalid duration_s"},
		{post, `{"id":"a","target":[0,91],"duration_s":4}`, "422 invalid target"},
		{post, `{"id":"a","target":[1],"duration_s":4}`, "422 invalid target"},
		{post, `{"id":"a","target":[null,70],"duration_s":4}`, "422 invalid target"},
		{post, `{"id":"a","satellite":5,"target":[0,70]}`, "422 invalid satellite"},
		{post, order(`"energy_j":-1`), "422 invalid energy_j"},
		{post, order(`"energy_j":"1"`), "422 invalid energy_j"},
		{post, order(`"storage_mb":99999999999999999999`), "422 invalid storage_mb"},
		{post, order(`"energy":5`), "422 invalid energy"},
		{post, order(`"acknowledge":"soon"`), "422 invalid acknowledge"},
		{post, order(`"if_short":"beg"`), "422 invalid if_short"},
		{post, order(`"not_after":9000`), "422 invalid not_after"},
		{post, order(`"not_after":"1970-01-01T00:00:00Z"`), "422 invalid not_after"},
		{post, order(`"not_after":` + stamp(-time.Minute)), "422 invalid not_after"},
		{post, order(`"not_before":` + stamp(2*time.Hour) + `,"not_after":` + stamp(time.Hour)), "422 invalid not_after"},
		{post, order(`"not_before":` + stamp(73*time.Hour)), "422 invalid not_before"},
		{post, order(`"not_before":"2030-01-01T00:00:00.5Z"`), "422 invalid not_before"},
		{"POST /v1/batches", `{"orders":{}}`, "422 invalid orders"},
		{"POST /v1/batches", `{"orders":[` + strings.Repeat(order(`"note":""`)+",", client.MaxBatch) + `{}]}`, "413 too_large orders"},
		{"POST /v1/orders/nobody/cancel", ``, "404 not_found"},
		{"POST /v1/orders/%FF/cancel", ``, "404 not_found"},
		{"GET /v1/orders/nobody", ``, "404 not_found"},
		{"GET /v1/orders?limit=0", ``, "422 invalid limit"},
		{"GET /v1/orders?state=lost", ``, "422 invalid state[0]"},
		{"GET /v1/orders?cursor=x", ``, "422 invalid cursor"},
		{"GET /v1/orders?satellite=6", ``, "422 invalid satellite"},
		{"GET /v1/orders?satelite=1", ``, "422 invalid satelite"},
		{"GET /v1/orders?from=yesterday", ``, "422 invalid from"},
		{"GET /v1/watch?id=nobody", ``, "404 not_found"},
		{"GET /v1/watch?satellite=x", ``, "422 invalid satellite"},
		{"GET /v1/satellites/6/quota", ``, "422 invalid satellite"},
		{"GET /v1/satellites/0/quota?hours=1000", ``, "422 invalid hours"},
		{"GET /v1/passes?station=9", ``, "422 invalid station"},
		{"GET /v1/opportunities?lon=0", ``, "422 invalid lat"},
		{"GET /v1/opportunities?lon=NaN&lat=0", ``, "422 invalid"},
		{"GET /v1/claims?nation=2", ``, "422 invalid nation"},
		{"GET /v1/claims/-1/1", ``, "404 not_found"},
		{"GET /v1/balance?from=2999-01-01T00:00:00Z", "", "422 invalid from"},
		{"GET /v1/balance?satellite=-1", "", "422 invalid satellite"},
		{"GET /v1/deeds?between=0,2", "", "422 invalid between"},
		{"POST /v1/deeds", gift(`"receiver":0,"satellite":0,"seconds":1`), "422 invalid receiver"},
		{"POST /v1/deeds", gift(`"receiver":4294967297,"satellite":0,"seconds":1`), "422 invalid receiver"},
		{"POST /v1/deeds", gift(`"receiver":1,"satellite":0,"energy_j":-1`), "422 invalid amounts"},
		{"POST /v1/deeds", gift(`"receiver":1,"satellite":0,"seconds":9223372036854775000`), "409 conflict"},
		{"PUT /v1/policy", `{"reserve_percent":101}`, "422 invalid reserve_percent"},
		{"PUT /v1/policy", `{"reserve_percent":1,"barred_partners":[2]}`, "422 invalid barred_partners"},
		{"PUT /v1/policy", `{`, "400 malformed"},
		{"PUT /v1/policy", strings.Repeat(" ", 2<<20+1), "413 too_large"},
		{"POST /v1/motions", `{"kind":"expel","nation":1}`, "422 invalid kind"},
		{"POST /v1/motions", `{"kind":"revoke"}`, "422 invalid"},
		{"POST /v1/motions", `{"kind":"grant","nation":1,"key":"AA=="}`, "422 invalid motion"},
		{"POST /v1/motions/abc/votes", ``, "404 not_found"},
		{"POST /v1/tokens", `{"name":"x","role":"root"}`, "422 invalid role"},
		{"POST /v1/tokens", `{"name":"bootstrap","role":"read"}`, "409 conflict name"},
		{"DELETE /v1/tokens/nobody", ``, "404 not_found"},
		{"DELETE /v1/orders/a", ``, "405 malformed"},
		{"GET /v2/orders", ``, "404 not_found"},
	} {
		r := send(t, a.APIs(0)[1], a.Token(0), test.request, test.body)
		if got := fmt.Sprintf("%d %s %s ", r.status, r.Code, r.Field); !strings.HasPrefix(got, test.want+" ") {
			t.Errorf("%s %.100s\n got %s\nwant %s", test.request, test.body, r.body, test.want)
		}
	}
	// Every order and every other change would be in the audit trail.
	if trail := must(launchtest.Client(t, a.Accord, 0).Audit(within(t, 20*time.Second), client.Paging{}))(t); len(trail.Items) > 0 {
		t.Errorf("bad input left a mark: %+v", trail.Items)
	}
}

func (a accord) testAnswers(t *testing.T) {
	later := `"not_before":"` + a.at(5*time.Hour).Format(time.RFC3339) + `"`
	for _, test := range []struct {
		fields string
		status int
		has    string
	}{
		{`"id":"first",` + later, 201, `"lane_number":1`},
		{`"id":"first",` + later, 201, `"lane_number":1`},
		{`"id":"first","acknowledge":"now",` + later, 201, `"lane_number":1`},
		{`"id":"first","energy_j":1,` + later, 422, `"code":"id_reused"`},
		{`"id":"held","acknowledge":"in_turn"`, 202, `"state":"held"`},
		{`"id":"queued","energy_j":9999999,"if_short":"queue"`, 202, `"state":"queued"`},
		{`"id":"greedy","energy_j":9999999`, 409, `"reason":"no_energy"`},
		{`"id":"greedy","energy_j":9999999`, 409, `"serial":4`},
		{`"id":"early","not_after":"` + a.at(4*time.Hour).Format(time.RFC3339) + `"`, 409, `before order first`},
	} {
		r := send(t, a.APIs(0)[0], a.Token(0), "POST /v1/orders", `{"satellite":1,"duration_s":4,`+test.fields+`}`)
		if r.status != test.status || !strings.Contains(r.body, test.has) {
			t.Errorf("%s\n got %d %s\nwant %d with %s", test.fields, r.status, r.body, test.status, test.has)
		}
	}

	ctx, c := within(t, 20*time.Second), launchtest.Client(t, a.Accord, 0)
	var seen []client.State
	for order, err := range c.Watch(ctx, client.WatchFilter{ID: "queued"}) {
		if seen = append(seen, order.State); err != nil || order.State.Ended() {
			break
		}
		must(c.Cancel(ctx, "queued"))(t)
	}
	if !slices.Equal(seen, []client.State{client.Queued, client.Cancelled}) {
		t.Errorf("the watch saw %v", seen)
	}
}

func (a accord) testBatchesAndPages(t *testing.T) {
	ctx, c := within(t, 20*time.Second), launchtest.Client(t, a.Accord, 0)
	var requests []client.Request
	for i := range 25 {
		requests = append(requests, small(fmt.Sprint("batch-", i), 2+i%2))
	}
	results := must(c.SubmitBatch(ctx, append([]client.Request{small("bad", 99)}, requests...)))(t)
	if results[0].Problem == nil || results[0].Problem.Field != "satellite" {
		t.Errorf("the bad order got %+v", results[0])
	}
	for i, result := range results[1:] {
		if result.Status != 201 || result.Order.ID != requests[i].ID || result.Order.LaneNumber != uint64(i/2+1) {
			t.Fatalf("order %d got %d, %+v", i, result.Status, result.Order)
		}
	}
	must(c.Cancel(ctx, "batch-0"))(t)

	newest := pagesAgree(t, func(p client.Paging) (client.Page[client.Order], error) {
		return c.Orders(ctx, client.OrderFilter{Satellite: new(3), Newest: true, Paging: p})
	}, func(o client.Order) any { return o.ID })
	if len(newest) != 12 || newest[0].ID != "batch-23" {
		t.Errorf("satellite 3 has %+v", newest)
	}
	refused := must(c.Orders(ctx, client.OrderFilter{States: []client.State{client.Refused}}))(t)
	if len(refused.Items) != 2 {
		t.Errorf("the refused are %+v", refused.Items)
	}
	trail := pagesAgree(t, func(p client.Paging) (client.Page[client.Act], error) { return c.Audit(ctx, p) },
		func(act client.Act) any { return act })
	if trail[0].Action != "cancel" || trail[0].By != "bootstrap" || trail[1].Detail != "order batch-24, accepted" {
		t.Errorf("the trail starts with %+v", trail[:2])
	}
	from := a.at(time.Hour)
	pagesAgree(t, func(p client.Paging) (client.Page[client.Pass], error) {
		return c.Passes(ctx, client.PassFilter{Station: new(0), From: from, To: from.Add(3 * time.Hour), Paging: p})
	}, func(p client.Pass) any { return fmt.Sprint(p.Satellite, p.Start) })
	pagesAgree(t, func(p client.Paging) (client.Page[client.Opportunity], error) {
		return c.Opportunities(ctx, client.Search{Target: client.Point{20, 78}, From: from, To: from.Add(24 * time.Hour), Paging: p})
	}, func(o client.Opportunity) any { return fmt.Sprint(o.Satellite, o.Start) })
}

// pagesAgree checks that a list in pages of two is the same as in one, and returns it.
func pagesAgree[T any](t *testing.T, read func(client.Paging) (client.Page[T], error), key func(T) any) []T {
	t.Helper()
	whole := must(read(client.Paging{Limit: 1000}))(t).Items
	var paged []T
	for item, err := range client.EvenIfIncomplete(client.All(client.Paging{Limit: 2}, read)) {
		paged = append(paged, must(item, err)(t))
	}
	if len(whole) <= 2 || !slices.EqualFunc(whole, paged, func(a, b T) bool { return key(a) == key(b) }) {
		t.Fatalf("in one page: %+v\nin many: %+v", whole, paged)
	}
	return whole
}

func (a accord) testReadYourWrites(t *testing.T) {
	ctx := within(t, 30*time.Second)
	var replicas []*client.Client
	for i := range a.APIs(0) {
		replicas = append(replicas, a.only(t, 0, i, a.Token(0)))
	}
	for i := range 90 {
		writer, reader := replicas[i%3], replicas[i/3%3]
		id := fmt.Sprint("mine-", i)
		must(writer.Submit(ctx, small(id, 4)))(t)
		must(reader.Order(ctx, id))(t)
		must(reader.Cancel(ctx, id))(t)
		newest := must(writer.Orders(ctx, client.OrderFilter{Newest: true, Paging: client.Paging{Limit: 1}}))(t).Items[0]
		if newest.ID != id || newest.State != client.Cancelled && !newest.Cancelling {
			t.Fatalf("after %s was cancelled, the newest order is %+v", id, newest)
		}
	}
}

func (a accord) testPartners(t *testing.T) {
	ctx, ours, theirs := within(t, 30*time.Second), launchtest.Client(t, a.Accord, 0), launchtest.Client(t, a.Accord, 1)
	order := must(ours.Submit(ctx, client.Request{ID: "secret", Target: &client.Point{12.3456, 78.9012}, DurationS: 4, Note: "secret"}))(t)
	hour := a.at(30 * time.Hour)
	gift := client.Gift{ID: "g", Receiver: 1, Satellite: 5, Hour: hour, Seconds: 30, EnergyJ: 500}
	before := must(theirs.Quota(ctx, 5, hour, 1))(t).Hours[0].Nations
	if first, again := must(ours.Give(ctx, gift))(t), must(ours.Give(ctx, gift))(t); first.Number != again.Number {
		t.Errorf("one gift made deeds %d and %d", first.Number, again.Number)
	}

	launchtest.Await(t, 10*time.Second, func(ctx context.Context) error {
		own, err := ours.Status(ctx)
		if seen := must(theirs.Status(ctx))(t).Partners[0]; err != nil || seen.Feeds != own.Feeds || seen.Link != "direct" {
			return fmt.Errorf("published %+v, mirrored %+v, %v", own.Feeds, seen, err)
		}
		if _, err := theirs.Claim(ctx, 0, order.Serial); err != nil {
			return err
		}
		if deeds, err := ours.Deeds(ctx, client.DeedFilter{InTransit: true}); err != nil || len(deeds.Items) > 0 {
			return fmt.Errorf("in transit: %+v, %v", deeds.Items, err)
		}
		return nil
	})
	after := must(theirs.Quota(ctx, 5, hour, 1))(t).Hours[0].Nations
	if after[1].Held.Seconds != before[1].Held.Seconds+30 || after[0].Free.EnergyJ != before[0].Free.EnergyJ-500 {
		t.Errorf("quota went from %+v to %+v", before, after)
	}
	if metrics := send(t, a.APIs(1)[0], "", "GET /metrics", "").body; !strings.Contains(metrics, `boreal_feed_lag_seconds{partner="Aldmark"}`) {
		t.Errorf("the metrics are %s", metrics)
	}
	claims := send(t, a.APIs(1)[0], a.Token(1), "GET /v1/claims?limit=1000", "").body
	if strings.Contains(claims, "secret") || strings.Contains(claims, "12.34") || !strings.Contains(claims, `"serial"`) {
		t.Errorf("a partner sees %s", claims)
	}
}
