package web

import (
	"bufio"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

// exportAtOnce is how many orders an export reads from one snapshot.
const exportAtOnce = 2000

type exportedOrders = iter.Seq2[client.Order, error]

func (s *server) mountExport(r *router, format, contentType string, write func(io.Writer, exportedOrders) error) {
	op := r.operation(route{pattern: "GET /v1/orders." + format, id: "export-orders-" + format, role: client.Read, gate: s.exportGate, tag: "orders",
		summary: "Export all the orders that a search finds, as " + strings.ToUpper(format), details: "If it can't be finished, the connection is broken."})
	op.Responses = map[string]*huma.Response{"200": {Description: "The orders", Content: map[string]*huma.MediaType{contentType: {}}}}
	huma.Register(r.api, op, func(ctx context.Context, search *OrderSearch) (*huma.StreamResponse, error) {
		read := func(paging client.Paging) (client.Page[client.Order], error) {
			ctx, cancel := context.WithTimeout(ctx, answerWithin)
			defer cancel()
			return s.listOrders(ctx, &orderQuery{OrderSearch: *search, PageQuery: PageQuery{Limit: paging.Limit, Cursor: paging.Cursor}})
		}
		if _, err := read(client.Paging{}); err != nil { // while there is still a way to say so
			return nil, huma.ErrorWithHeaders(toProblem(err), toProblem(err).headers())
		}
		return &huma.StreamResponse{Body: func(answer huma.Context) {
			answer.SetHeader("Content-Type", contentType)
			answer.SetHeader("Content-Disposition", `attachment; filename="orders.`+format+`"`)
			out := bufio.NewWriter(deadlineWriter{answer.BodyWriter().(http.ResponseWriter)})
			if write(out, client.All(client.Paging{Limit: exportAtOnce}, read)) != nil || out.Flush() != nil {
				panic(http.ErrAbortHandler) // so that a part can't be taken for the whole
			}
		}}, nil
	})
}

var csvColumns = strings.Fields(`id serial state reason by campaign satellite lon lat not_before not_after start end duration_s
	energy_j storage_mb borrowed sun_elevation_deg off_nadir_deg data data_at data_station note`)

func writeCSV(w io.Writer, orders exportedOrders) error {
	table := csv.NewWriter(w)
	_ = table.Write(csvColumns) // a failure lasts, and shows at the next write
	for o, err := range orders {
		if err == nil {
			err = table.Write(csvRow(o))
		}
		if err != nil {
			return err
		}
	}
	table.Flush()
	return table.Error()
}

func csvRow(o client.Order) []string {
	cells := map[string]any{
		"id": o.ID, "serial": o.Serial, "state": o.State, "reason": o.Reason, "by": o.By, "campaign": o.Campaign, "satellite": o.Satellite,
		"not_before": o.NotBefore, "not_after": o.NotAfter, "duration_s": o.DurationS, "energy_j": o.EnergyJ, "storage_mb": o.StorageMB,
		"borrowed": o.Borrowed, "note": o.Note,
	}
	if o.Note != "" && strings.ContainsRune("=+-@\t\r", rune(o.Note[0])) {
		cells["note"] = "'" + o.Note // or a spreadsheet would run it as a formula
	}
	if o.Target != nil {
		cells["lon"], cells["lat"] = o.Target[0], o.Target[1]
	}
	if o.Window != nil {
		cells["start"], cells["end"] = o.Window.Start, o.Window.End
	}
	if o.View != nil {
		cells["sun_elevation_deg"], cells["off_nadir_deg"] = o.View.SunElevationDeg, o.View.OffNadirDeg
	}
	if o.Data != nil {
		cells["data"], cells["data_at"], cells["data_station"] = o.Data.State, o.Data.At, o.Data.Station
	}
	row := make([]string, len(csvColumns))
	for i, column := range csvColumns {
		switch cell := cells[column].(type) {
		case nil:
		case time.Time:
			if !cell.IsZero() {
				row[i] = cell.Format(time.RFC3339)
			}
		case *int:
			if cell != nil {
				row[i] = fmt.Sprint(*cell)
			}
		default:
			row[i] = fmt.Sprint(cell)
		}
	}
	return row
}

// writeGeoJSON gives an order that has no target a null geometry.
func writeGeoJSON(w io.Writer, orders exportedOrders) error {
	type feature struct {
		Type       string           `json:"type"`
		ID         string           `json:"id"`
		Geometry   *client.Geometry `json:"geometry"`
		Properties client.Order     `json:"properties"`
	}
	fmt.Fprint(w, `{"type":"FeatureCollection","features":[`)
	separator := "\n"
	for o, err := range orders {
		if err != nil {
			return err
		}
		f := feature{Type: "Feature", ID: o.ID, Properties: o}
		if o.Target != nil {
			f.Geometry = new(client.Place(*o.Target))
		}
		fmt.Fprint(w, separator)
		if err := json.MarshalWrite(w, f, leniently); err != nil {
			return err
		}
		separator = ",\n"
	}
	_, err := fmt.Fprint(w, "\n]}\n")
	return err
}
