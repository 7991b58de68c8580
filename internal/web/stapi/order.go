package stapi

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"accord.example/boreal/client"
)

// statusCodes go by STAPI's meanings, and not by like names. There, held is for a manual review, and cancelled is the provider's doing.
var statusCodes = map[client.State]string{
	client.Queued: "received", client.Held: "accepted", client.Accepted: "accepted", client.Sealed: "scheduled", client.OnBoard: "tasked",
	client.Executed: "completed", client.Cancelled: "user_cancelled", client.Refused: "rejected",
}

// statusCode is STAPI's word for a step of an order's history. Its expired says that the time has passed and that nothing was collected.
func statusCode(o client.Order, step int) string {
	switch state := o.History[step].State; {
	case state == client.Executed && o.Reason == client.OffTime: // so it did not see its target
		return "failed"
	case state != client.Expired:
		return statusCodes[state]
	case o.Ran == client.RanUnknown, o.Ran == client.RanPartly, step < len(o.History)-1: // only those two endings are ever corrected
		return "failed"
	case o.Reason == "missed", o.Reason == "loan_unconfirmed", o.Window == nil && o.Reason != "revoked":
		return "expired"
	}
	return "cancelled"
}

type status struct {
	Timestamp  time.Time `json:"timestamp"`
	Code       string    `json:"status_code"`
	ReasonCode string    `json:"reason_code,omitempty"`
	ReasonText string    `json:"reason_text,omitempty"`
	Links      []Link    `json:"links"`
}

// statusesOf returns an order's history, oldest first.
func statusesOf(o client.Order) (statuses []status) {
	if first := o.History[0]; first.State != client.Queued {
		statuses = append(statuses, status{Timestamp: first.At, Code: "received"})
	}
	for step, event := range o.History {
		statuses = append(statuses, status{Timestamp: event.At, Code: statusCode(o, step), ReasonText: event.Why})
	}
	statuses[len(statuses)-1].ReasonCode = o.Reason
	return statuses
}

func orderPath(id string) string { return "/orders/" + url.PathEscape(id) }

// OrderURL is where an order can be read.
func (s Site) OrderURL(id string) string { return string(s) + orderPath(id) }

// Order shows an order that has a target and its history. STAPI's intervals
// have two ends, so an open one is given as the horizon at the time.
func (s Site) Order(o client.Order, horizon time.Duration) Document {
	created, statuses := o.History[0].At, statusesOf(o)
	opportunity := Document{}
	if o.Window != nil {
		opportunity = Document{"product_id": Product, "datetime": interval(o.Window.Start, o.Window.End), "satellite": o.Satellite, "borrowed": o.Borrowed}
		withView(opportunity, o.View)
	}
	search := Document{"datetime": interval(cmp.Or(o.NotBefore, created), cmp.Or(o.NotAfter, created.Add(horizon))), "geometry": pointAt(*o.Target)}
	if o.OnSatellite {
		search["filter"] = satelliteIs(*o.Satellite)
	}
	properties := Document{
		"product_id": Product, "created": created, "status": statuses[len(statuses)-1], "opportunity_properties": opportunity, "search_parameters": search,
		"order_parameters": withLimits(o.Image, Document{
			"duration_s": o.DurationS, "energy_j": o.EnergyJ, "storage_mb": o.StorageMB,
			"acknowledge": cmp.Or(o.Acknowledge, client.Now), "priority": cmp.Or(o.Priority, client.Routine), "if_short": o.IfShort, "note": o.Note, "label": o.Label, "attempt": o.Attempt,
		}),
		"retryable": o.Retryable,
	}
	if o.Ran != "" {
		properties["ran"] = o.Ran
	}
	if o.Data != nil {
		properties["data"] = o.Data
	}
	if o.SatelliteSilent {
		properties["satellite_silent"] = true
	}
	if o.Missing != nil {
		properties["missing"] = o.Missing
	}
	return Document{
		"type": "Feature", "stapi_type": "Order", "stapi_version": version, "id": o.ID, "geometry": pointAt(*o.Target), "bbox": boxAt(*o.Target), "properties": properties,
		"links": []Link{s.get("self", orderPath(o.ID), GeoJSON), s.get("monitor", orderPath(o.ID)+"/statuses", JSON), s.inAPI("POST", "orders", o.ID, "cancel")},
	}
}

// Orders is one page of orders.
func (s Site) Orders(page client.Page[client.Order], limit int, horizon time.Duration) Document {
	var features []Document
	for _, o := range page.Items {
		features = append(features, s.Order(o, horizon))
	}
	return collection(features, s.pageLinks("/orders", GeoJSON, page.Next, limit), page.Incomplete)
}

// collection is a page of orders of either product, with why it may lack some.
func collection(features []Document, links []Link, incomplete string) Document {
	list := Document{"type": "FeatureCollection", "features": features, "links": links}
	if incomplete != "" {
		list["boreal:incomplete"] = incomplete
	}
	return list
}

// Statuses is one page of an order's history, newest first. A cursor counts from
// the oldest, so it stays good while the history grows.
func (s Site) Statuses(o client.Order, cursor string, limit int) (Document, error) {
	return s.statusPage(o.ID, statusesOf(o), cursor, limit)
}

func (s Site) statusPage(id string, statuses []status, cursor string, limit int) (Document, error) {
	if cursor != "" {
		end, err := strconv.Atoi(cursor)
		if err != nil || end < 1 || end > len(statuses) {
			return nil, &InvalidError{"next", "must be as the link to the next page gives it"}
		}
		statuses = statuses[:end]
	}
	next := ""
	if older := len(statuses) - limit; older > 0 {
		next, statuses = strconv.Itoa(older), statuses[older:]
	}
	slices.Reverse(statuses)
	return Document{"statuses": statuses, "links": s.pageLinks(orderPath(id)+"/statuses", JSON, next, limit)}, nil
}

func (s Site) pageLinks(path, mediaType, next string, limit int) []Link {
	links := []Link{s.get("self", path, mediaType)}
	if next != "" {
		links = append(links, s.get("next", fmt.Sprintf("%s?limit=%d&next=%s", path, limit, next), mediaType))
	}
	return links
}
