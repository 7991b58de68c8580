package web

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/web/orderfile"
)

const (
	// cancelsPerCommit lets other desks' orders get in between.
	cancelsPerCommit = 128
	// These bound the memory that a file of very short rows can take, since each row gets the defaults.
	maxFileRows, maxFileOptionsBytes = 20_000, 2 << 10
)

func (s *server) mountBulk(r *router) {
	r.serveRaw(route{pattern: "POST /v1/order-files", id: "check-order-file", role: client.Read, gate: s.areaGate, tag: "orders",
		summary: "Read and check a file of orders", details: "It saves nothing. Send the orders that it returns in batches."},
		shape{body: client.OrderFile{}, answers: map[int]answer{
			http.StatusOK: {meaning: "Its orders, or what is wrong with each bad row", body: client.CheckedFile{}},
		}}, s.checkFile)
	serve(r, route{pattern: "POST /v1/cancellations", id: "cancel-orders", role: client.Task, gate: s.batchGate, maxBodyBytes: 2 * maxChangeBytes, tag: "orders",
		summary: "Cancel up to 1,000 orders", details: "Each gets the result that it would by itself. After an error, send them all again."}, s.cancelOrders)
	s.mountExport(r)
}

func (s *server) checkFile(w http.ResponseWriter, r *http.Request) {
	var file client.OrderFile
	wrong := readJSON(w, r, maxBodyBytes, &file)
	if options, _ := json.Marshal(client.OrderFile{Defaults: file.Defaults, Ignore: file.Ignore}); wrong == nil && len(options) > maxFileOptionsBytes {
		wrong = tooLarge.say("defaults and ignore may have %d bytes together", maxFileOptionsBytes)
	}
	if wrong != nil {
		writeProblem(w, wrong)
		return
	}
	rows, err := orderfile.Read(file, maxFileRows)
	if err != nil {
		writeProblem(w, invalid.say("%v", err))
		return
	}
	var checked client.CheckedFile
	err = s.browse(r.Context(), func(archive ledger.Archive) error {
		for i, row := range rows {
			if row.Err == nil {
				row.Err = s.checkRow(archive, &row.Order)
			}
			if checked.Orders = append(checked.Orders, row.Order); row.Err != nil {
				checked.Problems = append(checked.Problems, client.RowProblem{Row: i, Where: row.Where, Detail: row.Err.Error()})
			}
		}
		return nil
	})
	if err != nil {
		writeProblem(w, explain(err))
		return
	} else if checked.Problems != nil {
		checked.Orders = nil
	}
	writeJSON(w, http.StatusOK, jsonHeader, checked)
}

// checkRow lets an order that is saved pass, though its time has: its file may be being sent again.
func (s *server) checkRow(archive ledger.Archive, order *client.Request) error {
	request, wrong := checkRequest(s.node.Edition(), order)
	if wrong != nil {
		return wrong
	}
	if err := request.CheckTimely(s.node.Now(), s.charter.HorizonS); err != nil && archive.Find(order.ID) == nil {
		return err
	}
	return nil
}

func (s *server) cancelOrders(ctx context.Context, in *struct{ Body client.Cancellations }) (answer client.Results, _ error) {
	for ids := range slices.Chunk(in.Body.IDs, cancelsPerCommit) {
		var commands []*ledger.Command
		for _, id := range ids {
			commands = append(commands, &ledger.Command{By: callerOf(ctx).Name, Does: &ledger.Command_Cancel{Cancel: id}})
		}
		for i, result := range s.node.DoAll(commands) {
			if result.Err == nil {
				view := s.shown(result.Order, viewOrder(result.Order, s.nation, s.node.Now()))
				answer.Results = append(answer.Results, client.Result{Status: http.StatusOK, Order: &view})
				continue
			}
			wrong := explain(result.Err)
			if errors.Is(result.Err, ledger.ErrNotFound) {
				wrong = s.noSuch("order", ids[i])
			}
			if wrong.Status >= http.StatusTooManyRequests && wrong.Code != client.CodeHalted {
				return answer, unavailable.say("%s; some may be cancelled, so send them all again", wrong.Detail)
			}
			answer.Results = append(answer.Results, wrong.result())
		}
	}
	return answer, nil
}
