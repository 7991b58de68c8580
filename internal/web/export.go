package web

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

type exportQuery struct {
	Format client.Format `query:"format" enum:"csv,geojson" default:"csv"`
	OrderFilterQuery
}

func (s *server) mountExport(r *router) {
	to := route{pattern: "GET /v1/export", id: "export-orders", role: client.Read, gate: s.exportGate, tag: "orders",
		summary: "Export the nation's orders as CSV or GeoJSON",
		details: "If it can't be finished, the connection breaks. A whole CSV ends with an empty line. If the ledger may lack some orders, the header " + client.IncompleteHeader + " says why."}
	huma.Register(r.api, r.operation(to), func(ctx context.Context, q *exportQuery) (*huma.StreamResponse, error) { return s.export(ctx, to, q) })
}

// export reads a page at a time, so that a slow reader holds no view of the store. Each page waits for the stations.
func (s *server) export(ctx context.Context, to route, q *exportQuery) (*huma.StreamResponse, error) {
	read := func(cursor string) (page client.Page[client.Order], err error) {
		ctx, cancel := context.WithTimeout(ctx, answerWithin)
		defer cancel()
		err = s.run(ctx, to, q, func(ctx context.Context) (err error) {
			page, err = s.listOrders(ctx, &orderQuery{OrderFilterQuery: q.OrderFilterQuery, PageQuery: PageQuery{Limit: pageItems, Cursor: cursor}})
			return err
		})
		return page, err
	}
	page, err := read("")
	if err != nil {
		wrong := explain(err)
		return nil, huma.ErrorWithHeaders(wrong, wrong.headers())
	}
	return &huma.StreamResponse{Body: func(stream huma.Context) {
		_, w := humago.Unwrap(stream)
		write, contentType := writeCSV, "text/csv; charset=utf-8"
		if q.Format == client.GeoJSON {
			write, contentType = writeGeoJSON, "application/geo+json"
		}
		streamAs(w, contentType)
		marked := page.Incomplete != ""
		if marked {
			w.Header().Set(client.IncompleteHeader, page.Incomplete)
		}
		write(w, func(yield func(client.Order) bool) {
			for ; err == nil && (marked || page.Incomplete == ""); page, err = read(page.Next) {
				_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeWithin)) // else the server's own holds
				for _, order := range page.Items {
					yield(order)
				}
				if page.Next == "" {
					return
				}
			}
			panic(http.ErrAbortHandler) // or a part would pass for the whole
		})
	}}, nil
}

func writeGeoJSON(w io.Writer, orders iter.Seq[client.Order]) {
	type feature struct {
		Type       string           `json:"type"`
		Geometry   *client.Geometry `json:"geometry"`
		Properties client.Order     `json:"properties"`
	}
	io.WriteString(w, `{"type":"FeatureCollection","features":[`)
	separator := "\n"
	for order := range orders {
		f := feature{Type: "Feature", Properties: order}
		if order.Target != nil {
			f.Geometry = new(client.Place(*order.Target))
		}
		io.WriteString(w, separator)
		if separator = ",\n"; json.MarshalWrite(w, &f, leniently) != nil {
			panic(http.ErrAbortHandler)
		}
	}
	io.WriteString(w, "\n]}\n")
}

const csvHeader = "id,label,state,reason,ran,data,satellite,latitude,longitude,start,end,not_before,not_after,duration_s,energy_j,storage_mb,borrowed,desk,campaign,note"

func writeCSV(w io.Writer, orders iter.Seq[client.Order]) {
	io.WriteString(w, "\ufeff"+csvHeader+"\n") // without the mark, Excel takes UTF-8 for something else
	sheet := csv.NewWriter(w)
	for o := range orders {
		var data, satellite, lat, lon string
		var window client.Window
		if o.Data != nil {
			data = string(o.Data.State)
		}
		if o.Satellite != nil {
			satellite = strconv.Itoa(*o.Satellite)
		}
		if o.Target != nil {
			lat, lon = strconv.FormatFloat(o.Target[1], 'f', -1, 64), strconv.FormatFloat(o.Target[0], 'f', -1, 64)
		}
		if o.Window != nil {
			window = *o.Window
		}
		_ = sheet.Write([]string{ // if the client has gone, the next page fails
			o.ID, textCell(o.Label), string(o.State), o.Reason, string(o.Ran), data, satellite, lat, lon,
			timeCell(window.Start), timeCell(window.End), timeCell(o.NotBefore), timeCell(o.NotAfter),
			fmt.Sprint(o.DurationS), fmt.Sprint(o.EnergyJ), fmt.Sprint(o.StorageMB), fmt.Sprint(o.Borrowed), o.Desk, o.Campaign, textCell(o.Note),
		})
	}
	sheet.Flush()
	io.WriteString(w, "\n") // an empty line shows that nothing is missing, and readers of CSV pass over it
}

// textCell puts an apostrophe before what a spreadsheet would run as a formula.
func textCell(text string) string {
	if strings.IndexAny(strings.TrimSpace(text), "=+-@＝＋－＠") == 0 {
		return "'" + text
	}
	return text
}

func timeCell(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.Format(time.RFC3339)
}
