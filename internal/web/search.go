package web

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/area"
)

func (s *server) mountSearch(r *router) {
	serve(r, route{pattern: "GET /v1/orders", id: "list-orders", role: client.Read, gate: s.listGate, tag: "orders",
		summary: "List the nation's orders", details: "By serial. The span applies to the window, or without one to the range asked for."}, s.listOrders)
	s.mountExport(r, "csv", "text/csv; charset=utf-8", writeCSV)
	s.mountExport(r, "geojson", "application/geo+json", writeGeoJSON)
}

// OrderSearch says which orders to list or export.
type OrderSearch struct {
	Satellite optionalIndex `query:"satellite"`
	Campaign  string        `query:"campaign" maxLength:"128" doc:"Only the orders of this one"`
	Words     string        `query:"words" maxLength:"200" doc:"Each of these is in the note or the id, in any case"`
	By        string        `query:"by" maxLength:"128" doc:"The name of the token that sent it"`
	Box       []float64     `query:"bbox" minItems:"4" maxItems:"4" doc:"Its target is within west,south,east,north. West may be the greater, across the antimeridian"`
	Area      string        `query:"area" doc:"Its target is in this GeoJSON polygon"`
	StateQuery
	SpanQuery
	Newest bool `query:"newest" doc:"Newest first"`
}

type orderQuery struct {
	OrderSearch
	History bool `query:"history" doc:"With each order's history"`
	PageQuery
}

// residualFilter returns the part of the search that the ledger has no index for.
func (q *OrderSearch) residualFilter() (func(*ledger.Order) bool, *problem) {
	if b := q.Box; b != nil && !(-180 <= min(b[0], b[2]) && max(b[0], b[2]) <= 180 && -90 <= b[1] && b[1] <= b[3] && b[3] <= 90) {
		return nil, invalid.about("bbox", "give west,south,east,north, in degrees")
	}
	var polygon *area.Area
	if q.Area != "" {
		var geometry client.Geometry
		err := json.Unmarshal([]byte(q.Area), &geometry)
		if err == nil {
			polygon, err = area.Read(geometry.Type, geometry.Coordinates)
		}
		if err != nil {
			return nil, invalid.about("area", "%.200s", err)
		}
	}
	words := strings.Fields(strings.ToLower(q.Words))
	return func(o *ledger.Order) bool {
		r := o.Request
		absent := func(word string) bool { return !strings.Contains(strings.ToLower(r.Id+" "+r.Note), word) }
		return (q.By == "" || q.By == o.History[0].By) && !slices.ContainsFunc(words, absent) &&
			(q.Box == nil || r.Target != nil && inBox(q.Box, r.Target.LonDeg, r.Target.LatDeg)) &&
			(polygon == nil || r.Target != nil && polygon.Contains(area.Position{r.Target.LonDeg, r.Target.LatDeg}))
	}, nil
}

func inBox(box []float64, lonDeg, latDeg float64) bool {
	west, south, east, north := box[0], box[1], box[2], box[3]
	if east < west {
		east += 360
	}
	if lonDeg < west {
		lonDeg += 360
	}
	return lonDeg <= east && south <= latDeg && latDeg <= north
}

func (s *server) listOrders(ctx context.Context, q *orderQuery) (page client.Page[client.Order], err error) {
	search := ledger.Search{Backward: q.Newest, Satellite: q.Satellite.pointer(), States: q.states(), HorizonS: s.charter().HorizonS}
	from, to, wrongSpan := q.span(0, endOfTime)
	wanted, wrong := q.residualFilter()
	if wrong := cmp.Or(wrongSpan, wrong, q.Satellite.check("satellite", len(s.charter().Satellites)), q.readCursor(&search.From)); wrong != nil {
		return page, wrong
	}
	if !q.From.IsZero() || !q.To.IsZero() {
		search.During = &escrow.Run{Start: from, End: to}
	}
	view := viewOrder
	if q.History {
		view = viewOrderWithHistory
	}
	err = s.browse(ctx, func(archive ledger.Archive) error {
		if q.Campaign != "" {
			if search.Campaign = archive.FindCampaign(q.Campaign).GetSerial(); search.Campaign == 0 {
				return s.noSuchCampaign(q.Campaign)
			}
		}
		scanned, now := 0, s.node.Now()
		for serial, o := range archive.Search(search) {
			if scanned++; scanned > maxScanned || len(page.Items) == q.Limit {
				page.Next = cursorAt(serial)
				break
			}
			if o != nil && wanted(o) {
				item := view(s.charter(), s.node.Sky(), o, s.nation, now)
				item.By = o.History[0].By
				page.Items = append(page.Items, item)
			}
		}
		return nil
	})
	return page, err
}
