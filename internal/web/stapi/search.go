package stapi

import (
	"fmt"
	"math"
	"reflect"
	"slices"

	"accord.example/boreal/client"
)

// A Search asks for opportunities.
type Search struct {
	// Request is the order that the client has in mind.
	Request client.Request
	Limit   int
	Next    string

	filter  test
	payload payload
}

type test func(client.Opportunity) bool

// ParseSearch reads the body of a search.
func ParseSearch(body []byte) (search Search, err error) {
	if search.payload, search.Request, err = parse(body); err != nil {
		return search, err
	}
	search.Next = search.payload.Next
	if search.Limit, err = Limit(search.payload.Limit); err == nil && len(search.payload.Filter) > 0 {
		search.filter, err = compile(search.payload.Filter)
	}
	return search, err
}

// Wants leaves out what can't be had or would not run, since to STAPI an opportunity is an offer.
func (s Search) Wants(o client.Opportunity) bool {
	return o.Availability != "none" && !o.Silent && (s.filter == nil || s.filter(o))
}

var errFilter = &InvalidError{"filter", `must be CQL2 JSON that joins "=", "<>" and "in" on the product's queryables with "and", "or" and "not"`}

var queryables = map[string]struct {
	read   func(client.Opportunity) any
	fits   func(value any) bool
	values string // what fits, in words
}{
	"satellite": {
		read: func(o client.Opportunity) any { return float64(o.Satellite) },
		fits: func(value any) bool {
			number, ok := value.(float64)
			return ok && number >= 0 && number == math.Trunc(number)
		},
		values: "whole numbers",
	},
	"availability": {
		read:   func(o client.Opportunity) any { return o.Availability },
		fits:   func(value any) bool { return value == "own" || value == "borrow" },
		values: `"own" or "borrow"`,
	},
}

// compile refuses what it doesn't understand. To ignore it would offer the
// client what it had ruled out.
func compile(value any) (test, error) {
	expression, _ := value.(map[string]any)
	op, _ := expression["op"].(string)
	args, _ := expression["args"].([]any)
	switch {
	case (op == "=" || op == "<>" || op == "in") && len(args) == 2:
		return compare(op, args[0], args[1])
	case (op == "and" || op == "or") && len(args) > 0, op == "not" && len(args) == 1:
		tests := make([]test, len(args))
		for i, arg := range args {
			var err error
			if tests[i], err = compile(arg); err != nil {
				return nil, err
			}
		}
		return func(o client.Opportunity) bool {
			switch op {
			case "and":
				return !slices.ContainsFunc(tests, func(t test) bool { return !t(o) })
			case "or":
				return slices.ContainsFunc(tests, func(t test) bool { return t(o) })
			}
			return !tests[0](o)
		}, nil
	}
	return nil, errFilter
}

func compare(op string, left, right any) (test, error) {
	property, _ := left.(map[string]any)
	name, _ := property["property"].(string)
	values, isList := right.([]any)
	if !isList {
		values = []any{right}
	}
	queryable, known := queryables[name]
	if !known || isList != (op == "in") {
		return nil, errFilter
	}
	for _, value := range values {
		if !queryable.fits(value) {
			return nil, &InvalidError{"filter", fmt.Sprintf("must compare %s with %s", name, queryable.values)}
		}
	}
	return func(o client.Opportunity) bool { return slices.Contains(values, queryable.read(o)) != (op == "<>") }, nil
}

func satelliteIs(satellite int) map[string]any {
	return map[string]any{"op": "=", "args": []any{map[string]any{"property": "satellite"}, float64(satellite)}}
}

// onlySatellite undoes satelliteIs. It returns nil for any other filter.
func onlySatellite(filter map[string]any) *int {
	if args, _ := filter["args"].([]any); len(args) == 2 {
		if number, _ := args[1].(float64); reflect.DeepEqual(filter, satelliteIs(int(number))) {
			return new(int(number))
		}
	}
	return nil
}

// Opportunities is one page of a search's answer. Each opportunity links to the request that orders it. The page
// links to one that orders any of them, unless an order could not keep to the search's filter.
func (s Site) Opportunities(search Search, page client.Page[client.Opportunity]) Document {
	r := search.Request
	order := func(datetime any, filter map[string]any) Link {
		body := Document{"datetime": datetime, "geometry": pointAt(*r.Target), "order_parameters": parametersOf(r)}
		if len(filter) > 0 {
			body["filter"] = filter
		}
		return s.post("create-order", productPath+"/orders", body)
	}
	var features []Document
	for _, o := range page.Items {
		features = append(features, Document{
			"type": "Feature", "stapi_type": "Opportunity", "stapi_version": version,
			"id": fmt.Sprintf("%d-%d", o.Satellite, o.End.Unix()), "geometry": pointAt(*r.Target), "bbox": boxAt(*r.Target),
			"properties": Document{"product_id": Product, "datetime": interval(o.Start, o.End), "satellite": o.Satellite, "availability": o.Availability},
			"links":      []Link{order(interval(o.Start, o.End), satelliteIs(o.Satellite))},
		})
	}
	var links []Link
	if filter := search.payload.Filter; len(filter) == 0 || onlySatellite(filter) != nil {
		links = append(links, order(search.payload.Datetime, filter))
	}
	if next := search.payload; page.Next != "" {
		next.Next = page.Next
		links = append(links, s.post("next", productPath+"/opportunities", next))
	}
	return Document{"type": "FeatureCollection", "features": features, "links": links}
}
