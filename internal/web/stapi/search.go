package stapi

import (
	"fmt"

	"accord.example/boreal/client"
)

// A Search asks for opportunities.
type Search struct {
	// Request is the order that the client has in mind.
	Request client.Request
	Limit   int
	Next    string

	filter  predicate
	payload payload
}

// ParseSearch reads the body of a search. See ParseOrder for hasLeastCost.
func ParseSearch(body []byte, hasLeastCost bool) (search Search, err error) {
	if search.payload, search.Request, err = parse(body, hasLeastCost); err != nil {
		return search, err
	}
	search.Next = search.payload.Next
	if search.Limit, err = Limit(search.payload.Limit); err == nil && len(search.payload.Filter) > 0 {
		search.filter, err = compile(search.payload.Filter)
		applyFilter(&search.Request, search.payload.Filter)
	}
	return search, err
}

// Wants leaves out what can't be had, since to STAPI an opportunity is an offer.
func (s Search) Wants(o client.Opportunity) bool {
	return o.Availability != "none" && (s.filter == nil || s.filter(o))
}

// Opportunities is one page of a search's answer. Each opportunity links to the
// request that orders it.
func (s Site) Opportunities(search Search, page client.Page[client.Opportunity]) Document {
	r := search.Request
	order := func(r client.Request, datetime any) Link {
		return s.post("create-order", productPath+"/orders", Document{"datetime": datetime, "geometry": pointAt(*r.Target), "order_parameters": search.payload.given.with(r)})
	}
	var features []Document
	for _, o := range page.Items {
		r := r
		r.Satellite = &o.Satellite
		properties := Document{"product_id": Product, "datetime": interval(o.Start, o.End), "satellite": o.Satellite, "availability": o.Availability}
		if o.Sensor != "" {
			properties["sensor"] = o.Sensor
		}
		features = append(features, Document{
			"type": "Feature", "id": fmt.Sprintf("%d-%d", o.Satellite, o.End.Unix()), "geometry": pointAt(*r.Target),
			"properties": withView(properties, &o.View),
			"links":      []Link{order(r, interval(o.Start, o.End))},
		})
	}
	links := []Link{order(r, search.payload.Datetime)}
	if next := search.payload; page.Next != "" {
		next.Next = page.Next
		links = append(links, s.post("next", productPath+"/opportunities", next))
	}
	return Document{"type": "FeatureCollection", "features": features, "links": links}
}
