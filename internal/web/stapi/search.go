package stapi

import (
	"cmp"
	"fmt"
	"time"

	"accord.example/boreal/client"
)

// A Search asks for opportunities.
type Search struct {
	// Request is the order that the client has in mind.
	Request client.Request
	Limit   int
	Next    string
	// ViewAt says how a satellite sees the target in some second.
	ViewAt func(satellite int, at time.Time) client.View

	filter  predicate
	payload payload
}

// ParseSearch reads the body of a search.
func ParseSearch(body []byte) (search Search, err error) {
	if search.payload, search.Request, err = parse(body); err != nil {
		return search, err
	}
	search.Next = search.payload.Next
	if search.Limit, err = Limit(search.payload.Limit); err == nil && len(search.payload.Filter) > 0 {
		search.filter, err = compile(search.payload.Filter)
		applyFilter(&search.Request, search.payload.Filter)
	}
	return search, err
}

// Wants leaves out what can't be had or would not run, since to STAPI an opportunity is an offer.
func (s Search) Wants(o client.Opportunity) bool {
	return o.Availability != "none" && !o.Silent && (s.filter == nil || s.filter(o))
}

// Narrow cuts an opportunity down to the seconds around its best one that pass the filter. An order can express only some
// filters, but an order for these seconds keeps to any.
func (s Search) Narrow(o client.Opportunity) client.Opportunity {
	if !namesAngle(s.payload.Filter) {
		return o
	}
	passes := func(at time.Time) bool {
		then := o
		then.View = s.ViewAt(o.Satellite, at)
		return !at.Before(o.Start) && at.Before(o.End) && s.filter(then)
	}
	start, end := o.Best, o.Best
	for passes(start.Add(-time.Second)) {
		start = start.Add(-time.Second)
	}
	for passes(end) {
		end = end.Add(time.Second)
	}
	o.Start, o.End = start, end
	return o
}

func satelliteIs(satellite int) map[string]any {
	return map[string]any{"op": "=", "args": []any{map[string]any{"property": "satellite"}, float64(satellite)}}
}

// Opportunities is one page of a search's answer. Each opportunity links to the request that orders it. The page
// links to one that orders any of them, unless an order could not keep to the search's filter.
func (s Site) Opportunities(search Search, page client.Page[client.Opportunity]) Document {
	r := search.Request
	order := func(r client.Request, datetime any, filter map[string]any) Link {
		body := Document{"datetime": datetime, "geometry": pointAt(*r.Target), "order_parameters": parametersOf(r)}
		if len(filter) > 0 {
			body["filter"] = filter
		}
		return s.post("create-order", productPath+"/orders", body)
	}
	shown := r
	shown.Prefer = cmp.Or(r.Prefer, client.Steepest) // for the angle that an opportunity shows
	var features []Document
	for _, o := range page.Items {
		properties := Document{"product_id": Product, "datetime": interval(o.Start, o.End), "satellite": o.Satellite, "availability": o.Availability}
		if o.Sensor != "" {
			properties["sensor"] = o.Sensor
		}
		offered := search.Narrow(o)
		features = append(features, Document{
			"type": "Feature", "stapi_type": "Opportunity", "stapi_version": version,
			"id": fmt.Sprintf("%d-%d", o.Satellite, o.End.Unix()), "geometry": pointAt(*r.Target), "bbox": boxAt(*r.Target),
			"properties": withView(properties, &o.View),
			"links":      []Link{order(shown, interval(offered.Start, offered.End), satelliteIs(o.Satellite))},
		})
	}
	var links []Link
	if filter, ordered := search.payload.Filter, r; len(filter) == 0 || applyOrderFilter(&ordered, filter) == nil && ordered.Sensor == r.Sensor {
		links = append(links, order(r, search.payload.Datetime, filter))
	}
	if next := search.payload; page.Next != "" {
		next.Next = page.Next
		links = append(links, s.post("next", productPath+"/opportunities", next))
	}
	return Document{"type": "FeatureCollection", "features": features, "links": links}
}
