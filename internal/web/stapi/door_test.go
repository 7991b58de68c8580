package stapi_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

type object = map[string]any

// A visitor knows only the landing page's URL, and follows links from there. It
// keeps every answer, under the name of the schema that it should fit.
type visitor struct {
	token, key string
	location   string // of the last answer
	answers    map[string][]any
}

func (v *visitor) follow(t *testing.T, link object, status int, schema string) object {
	t.Helper()
	method, body := http.MethodGet, []byte(nil)
	if link["method"] == http.MethodPost {
		method = http.MethodPost
		body, _ = json.Marshal(link["body"])
	}
	request, err := http.NewRequestWithContext(t.Context(), method, link["href"].(string), bytes.NewReader(body))
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+v.token)
	request.Header.Set("Idempotency-Key", v.key)
	response, err := http.DefaultTransport.RoundTrip(request) // STAPI's own client follows no redirect
	check(t, err)
	defer response.Body.Close()
	var answer object
	check(t, json.NewDecoder(response.Body).Decode(&answer))
	if response.StatusCode != status {
		t.Fatalf("%v got %s, want %d: %v", link, response.Status, status, answer)
	}
	v.location = response.Header.Get("Location")
	if schema != "" {
		v.answers[schema] = append(v.answers[schema], answer)
	}
	return answer
}

// gather follows the links to next pages.
func (v *visitor) gather(t *testing.T, link object, schema, member string) (items []any) {
	t.Helper()
	for link != nil {
		page := v.follow(t, link, http.StatusOK, schema)
		items, link = append(items, page[member].([]any)...), linkOf(page, "next")
	}
	return items
}

func linkOf(document any, rel string) object {
	for _, link := range at(document, "links").([]any) {
		if at(link, "rel") == rel {
			return link.(object)
		}
	}
	return nil
}

func at(value any, path ...string) any {
	for _, name := range path {
		value = value.(object)[name]
	}
	return value
}

func each(items []any, path ...string) (values []any) {
	for _, item := range items {
		values = append(values, at(item, path...))
	}
	return values
}

func with(link, body object) object {
	return object{"href": link["href"], "method": link["method"], "body": body}
}

func limited(link object, limit int) object {
	return object{"href": fmt.Sprintf("%s?limit=%d", link["href"], limit)}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func same(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestDoor(t *testing.T) {
	// The clock stands still until the orders are in, so that searches can be compared.
	accord, err := launch.Start(t.Context(), launch.Config{
		Dir: t.TempDir(), Binary: launchtest.Binary(t), Speed: 900, SatellitesPerProcess: 12,
		Size: charter.Size{Nations: 3, Replicas: 1, Stations: 6, Satellites: 12},
	})
	check(t, err)
	defer func() { check(t, accord.Stop()) }()
	desk := launchtest.Client(t, accord, 0)
	v := &visitor{token: accord.Token(0), answers: map[string][]any{}}

	landing := v.follow(t, object{"href": accord.APIs(0)[0] + "/stapi"}, 200, "RootResponse")
	same(t, "the host's root", v.follow(t, object{"href": accord.APIs(0)[0]}, 200, "RootResponse"), landing)
	same(t, "conformance", v.follow(t, linkOf(landing, "conformance"), 200, "Conformance")["conformsTo"], landing["conformsTo"])
	same(t, "orders so far", len(v.gather(t, linkOf(landing, "orders"), "OrderCollection_OrderStatus_", "features")), 0)
	product := v.follow(t, linkOf(v.gather(t, linkOf(landing, "products"), "ProductsCollection", "products")[0], "self"), 200, "Product")
	v.follow(t, linkOf(product, "conformance"), 200, "Conformance")
	compile(t, v.follow(t, linkOf(product, "queryables"), 200, ""), "")
	parameters := compile(t, v.follow(t, linkOf(product, "order-parameters"), 200, ""), "")

	span := func(d time.Duration) string { return "../" + accord.Charter.Start.Add(d).Format(time.RFC3339) }
	place := object{"type": "Point", "coordinates": []any{15.0, 80.0}}
	search := func(limit int) []any {
		return v.gather(t, with(linkOf(product, "opportunities"), object{"datetime": span(12 * time.Hour), "geometry": place, "limit": limit, "order_parameters": object{"acknowledge": "in_turn"}}), "OpportunityCollection", "features")
	}
	found := search(1000)
	if len(found) < 8 {
		t.Fatalf("only %d opportunities", len(found))
	}
	same(t, "opportunities by pages", each(search(3), "id"), each(found, "id"))

	t.Run("a link orders only seconds that pass the filter", func(t *testing.T) {
		is := func(op string, args ...any) object { return object{"op": op, "args": args} }
		angle := object{"property": "view:off_nadir"}
		links := func(filter object) (spans [][]string) {
			body := object{"datetime": span(12 * time.Hour), "geometry": place, "filter": filter, "order_parameters": object{"acknowledge": "in_turn", "prefer": "earliest"}}
			for _, o := range v.gather(t, with(linkOf(product, "opportunities"), body), "OpportunityCollection", "features") {
				spans = append(spans, strings.Split(at(linkOf(o, "create-order"), "body", "datetime").(string), "/"))
			}
			return spans
		}
		steep := links(is("<=", angle, 31)) // the sighting itself keeps to this one. The extra degree is for its rounding to seconds
		for _, filter := range []object{is("or", is("<=", angle, 15), is("<=", angle, 30)), is("not", is(">", angle, 30))} {
			offered := links(filter)
			if len(offered) == 0 {
				t.Errorf("%v finds nothing", filter)
			}
			for _, link := range offered {
				if !slices.ContainsFunc(steep, func(s []string) bool { return s[0] <= link[0] && link[1] <= s[1] }) {
					t.Errorf("%v links to %v, which is in none of %v", filter, link, steep)
				}
			}
		}
	})

	// The later one goes first. Only in_turn leaves the lane open for the other.
	v.key = "later"
	v.follow(t, linkOf(found[len(found)-1], "create-order"), 201, "Order")
	v.key = "sooner"
	create := linkOf(found[0], "create-order")
	check(t, parameters.Validate(at(create, "body", "order_parameters")))
	order := v.follow(t, create, 201, "Order")
	same(t, "its satellite", at(order, "properties", "opportunity_properties", "satellite"), at(found[0], "properties", "satellite"))
	same(t, "Location", v.location, linkOf(order, "self")["href"])
	same(t, "a retry", v.follow(t, create, 201, "Order")["id"], "sooner")
	v.follow(t, linkOf(found[1], "create-order"), 422, "HTTPValidationError")
	later, err := desk.Order(t.Context(), "later")
	check(t, err)
	same(t, "the same order under /v1", later.State, client.Held)

	t.Run("the parameters that the schema requires are taken", func(t *testing.T) {
		asking := func(link object, query string) object {
			return object{"href": link["href"].(string) + "?" + query, "method": link["method"], "body": object{"datetime": span(time.Hour), "geometry": place}}
		}
		v.follow(t, asking(linkOf(product, "opportunities"), "prefer=wait"), 200, "OpportunityCollection")
		v.follow(t, asking(linkOf(order, "monitor"), "order_id=sooner"), 200, "OrderStatuses")
		v.follow(t, asking(linkOf(order, "monitor"), "order_id=later"), 422, "HTTPValidationError")
		wrong := v.follow(t, asking(linkOf(product, "opportunities"), "sensor=radar"), 422, "HTTPValidationError")
		same(t, "where a stray one is", at(wrong["detail"].([]any)[0], "loc"), []any{"query", "sensor"})
	})

	v.key = "too-soon"
	rejected := v.follow(t, with(create, object{"datetime": span(time.Minute), "geometry": place, "order_parameters": object{}}), 201, "Order")
	same(t, "a refusal", at(rejected, "properties", "status", "status_code"), "rejected")
	v.key = ""
	for _, wrong := range []object{
		{"datetime": "tomorrow", "geometry": place},
		{"datetime": span(time.Hour), "geometry": object{"type": "LineString", "coordinates": [][]int{{0, 0}, {1, 1}}}},
		{"datetime": span(time.Hour), "geometry": place, "order_parameters": object{"duration": 4}},
		{"datetime": span(time.Hour), "geometry": place, "order_parameters": object{"duration_s": 0}},
	} {
		v.follow(t, with(create, wrong), 422, "HTTPValidationError")
		v.follow(t, with(linkOf(product, "opportunities"), wrong), 422, "HTTPValidationError")
	}

	for _, r := range []client.Request{{ID: "place", Target: &client.Point{0, 80}}, {ID: "no-place", Satellite: new(11)}} {
		r.DurationS, r.Acknowledge = 4, client.InTurn
		_, err = desk.Submit(t.Context(), r)
		check(t, err)
	}
	for _, list := range []object{linkOf(landing, "orders"), linkOf(product, "orders")} {
		same(t, "orders by pages", each(v.gather(t, limited(list, 3), "OrderCollection_OrderStatus_", "features"), "id"), []any{"place", "too-soon", "sooner", "later"})
	}
	v.follow(t, object{"href": linkOf(landing, "orders")["href"].(string) + "/no-place"}, 404, "")

	reader, err := desk.CreateToken(t.Context(), "reader", client.Read)
	check(t, err)
	(&visitor{token: reader.Secret}).follow(t, create, 403, "")
	(&visitor{token: accord.Token(1)}).follow(t, linkOf(order, "self"), 401, "")

	_, err = accord.Run()
	check(t, err)
	launchtest.Await(t, 90*time.Second, func(ctx context.Context) error {
		if o, err := desk.Order(ctx, "sooner"); !o.State.Ended() {
			return fmt.Errorf("the order is %s, %v", o.State, err)
		}
		return nil
	})
	same(t, "its end", at(v.follow(t, linkOf(order, "self"), 200, "Order_OrderStatus_"), "properties", "status", "status_code"), "completed")
	codes := each(v.gather(t, limited(linkOf(order, "monitor"), 2), "OrderStatuses", "statuses"), "status_code")
	if codes[0] != "completed" || codes[len(codes)-1] != "received" || !slices.Contains(codes, "scheduled") {
		t.Errorf("its statuses are %v", codes)
	}

	t.Run("every answer fits the specification", func(t *testing.T) {
		path := os.Getenv("STAPI_OPENAPI")
		if path == "" {
			t.Skip("skipped without STAPI_OPENAPI, the path of the specification's openapi.yaml")
		}
		text, err := os.ReadFile(path)
		check(t, err)
		var specification struct{ Components object }
		check(t, yaml.Unmarshal(text, &specification))
		for name, answers := range v.answers {
			schema := compile(t, object{"components": specification.Components}, "#/components/schemas/"+name)
			for _, answer := range answers {
				if err := schema.Validate(answer); err != nil {
					t.Errorf("%s: %s", name, strings.TrimSpace(err.Error()))
				}
			}
			if schema.Validate(object{"detail": 0}) == nil {
				t.Errorf("the schema %s lets anything through", name)
			}
		}
	})
}

func compile(t *testing.T, document any, fragment string) *jsonschema.Schema {
	t.Helper()
	compiler := jsonschema.NewCompiler()
	compiler.AssertFormat()
	check(t, compiler.AddResource("schema.json", document))
	schema, err := compiler.Compile("schema.json" + fragment)
	check(t, err)
	return schema
}
