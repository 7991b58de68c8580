package web

import (
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/web/orderfile"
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
		stationName := func(station int) string { return cmp.Or(s.node.Edition().Station(station).Name, strconv.Itoa(station)) }
		write, contentType := func(w io.Writer, orders iter.Seq[client.Order]) { orderfile.WriteCSV(w, orders, stationName) }, "text/csv; charset=utf-8"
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
