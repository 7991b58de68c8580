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

var statusCodes = map[client.State]string{
	client.Queued: "received", client.Held: "held", client.Accepted: "accepted", client.Sealed: "scheduled", client.OnBoard: "tasked",
	client.Executed: "completed", client.Expired: "expired", client.Cancelled: "cancelled", client.Refused: "rejected",
}

type status struct {
	Timestamp  time.Time `json:"timestamp"`
	Code       string    `json:"status_code"`
	ReasonCode string    `json:"reason_code,omitempty"`
	ReasonText string    `json:"reason_text,omitempty"`
	Links      []Link    `json:"links"`
	// These are ours. STAPI lets a status have more members.
	Cause     client.Cause `json:"cause,omitempty"`
	Partners  []int        `json:"partners,omitempty"`
	NextLight time.Time    `json:"next_light,omitzero"`
}

// statusesOf returns an order's history, oldest first.
func statusesOf(o client.Order) (statuses []status) {
	if first := o.History[0]; first.State != client.Queued {
		statuses = append(statuses, status{Timestamp: first.At, Code: "received"})
	}
	for _, event := range o.History {
		statuses = append(statuses, status{Timestamp: event.At, Code: statusCodes[event.State], ReasonText: event.Why})
	}
	last := &statuses[len(statuses)-1]
	last.ReasonCode, last.Cause, last.Partners, last.NextLight = o.Reason, o.Cause, o.Partners, o.NextLight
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
		opportunity = withView(Document{
			"product_id": Product, "datetime": interval(o.Window.Start, o.Window.End), "satellite": o.Satellite, "borrowed": o.Borrowed,
		}, o.View)
	}
	return Document{
		"type": "Feature", "stapi_type": "Order", "stapi_version": version, "id": o.ID, "geometry": pointAt(*o.Target),
		"properties": Document{
			"product_id": Product, "created": created, "status": statuses[len(statuses)-1], "opportunity_properties": opportunity,
			"search_parameters": Document{
				"datetime": interval(cmp.Or(o.NotBefore, created), cmp.Or(o.NotAfter, created.Add(horizon))), "geometry": pointAt(*o.Target),
			},
			"order_parameters": parameters{
				DurationS: &o.DurationS, EnergyJ: &o.EnergyJ, StorageMB: &o.StorageMB, Acknowledge: o.Acknowledge, IfShort: o.IfShort, Priority: o.Priority, Note: o.Note, Image: o.Image,
			},
		},
		"links": []Link{s.get("self", orderPath(o.ID), GeoJSON), s.get("monitor", orderPath(o.ID)+"/statuses", JSON)},
	}
}

// Orders is one page of the orders of a product, by its path, or of all.
func (s Site) Orders(path string, page client.Page[Document], limit int) Document {
	return Document{"type": "FeatureCollection", "features": page.Items, "links": s.pageLinks(path+"/orders", GeoJSON, page.Next, limit)}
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
