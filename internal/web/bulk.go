package web

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"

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
	serveLarge(r, route{pattern: "POST /v1/order-files", id: "check-order-file", role: client.Read, gate: s.areaGate, maxBodyBytes: maxBodyBytes, onlyReads: true, tag: "orders",
		summary: "Read and check a file of orders", details: "It saves nothing. Send the orders that it returns in batches, less those that are saved and the same."},
		"Its orders, or what is wrong with each bad row", s.checkFile)
	serve(r, route{pattern: "POST /v1/cancellations", id: "cancel-orders", role: client.Task, gate: s.batchGate, maxBodyBytes: 2 * maxChangeBytes, tag: "orders",
		summary: "Cancel up to 1,000 orders", details: "Each gets the result that it would by itself. After an error, send them all again."}, s.cancelOrders)
	s.mountExport(r)
}

func (s *server) checkFile(ctx context.Context, file *client.OrderFile) (checked client.CheckedFile, _ error) {
	if options, _ := json.Marshal(client.OrderFile{Defaults: file.Defaults, Ignore: file.Ignore}); len(options) > maxFileOptionsBytes {
		return checked, tooLarge.say("defaults and ignore may have %d bytes together", maxFileOptionsBytes)
	}
	rows, err := orderfile.Read(*file, maxFileRows)
	if err != nil {
		return checked, invalid.say("%v", err)
	}
	err = s.browse(ctx, func(archive ledger.Archive) error {
		in := intake{s, archive, map[string]*ledger.Request{}}
		checked = client.CheckedFile{}
		for i, row := range rows {
			if row.Err == nil {
				var saved *client.SavedRow
				if saved, row.Err = in.checkRow(ctx, &row.Order); saved != nil {
					saved.Row = i
					checked.Saved = append(checked.Saved, *saved)
				}
			}
			if checked.Orders = append(checked.Orders, row.Order); row.Err != nil {
				checked.Problems = append(checked.Problems, client.RowProblem{Row: i, Where: row.Where, Detail: row.Err.Error()})
			}
		}
		return nil
	})
	if checked.Problems != nil {
		checked.Orders, checked.Saved = nil, nil
	}
	return checked, err
}

// checkRow returns the order that has a row's id, if any. Such a row passes though its time has, since its file may be being sent again.
func (in intake) checkRow(ctx context.Context, order *client.Request) (*client.SavedRow, error) {
	exported := order.ID
	order.ID = strings.Replace(order.ID, "~", ".", 1) // only a campaign may make an order with a tilde
	request, wrong := in.check(ctx, *order)
	if wrong != nil {
		return nil, wrong
	}
	saved := in.archive.Find(order.ID)
	if exported != order.ID {
		if scene := in.archive.Find(exported); scene != nil && scene.AskedFor(request, in.node.Edition()) {
			saved = scene
		}
	}
	if saved == nil {
		return nil, request.CheckTimely(in.node.Now(), in.charter.HorizonS)
	} else if !saved.Answers(request) {
		return nil, nil
	}
	view := in.shown(saved, viewOrder(saved, in.nation, in.node.Now()))
	return &client.SavedRow{Same: saved.AskedFor(request, in.node.Edition()), Result: client.Result{Status: statusOf(&view), Order: &view}}, nil
}

var errNotCancelled = alreadyDone.say("this write has ended, and did not cancel this order: send a new one")

// cancelOrders leaves its write open, for once to end.
func (s *server) cancelOrders(ctx context.Context, in *struct{ Body client.Cancellations }) (answer client.Results, _ error) {
	var results []ledger.Result
	for ids := range slices.Chunk(in.Body.IDs, cancelsPerCommit) {
		var commands []*ledger.Command
		for _, id := range ids {
			commands = append(commands, &ledger.Command{By: callerOf(ctx).Name, Does: &ledger.Command_Cancel{Cancel: id}})
		}
		results = append(results, s.node.DoAll(ctx, commands)...)
	}
	absence := sync.OnceValue(func() func(noun, id string) *problem { return s.judgeAbsence(ctx) })
	for i, result := range results {
		var wrong *problem
		switch order := result.Order; {
		case errors.Is(result.Err, ledger.ErrNotFound), result.Err == nil && order == nil:
			wrong = absence()("order", in.Body.IDs[i])
		case result.Err != nil:
			wrong = explain(result.Err)
		case !order.State.Ended() && !order.Cancelling: // the ledger has skipped a late copy
			wrong = errNotCancelled
		default:
			view := s.shown(order, viewOrder(order, s.nation, s.node.Now()))
			answer.Results = append(answer.Results, client.Result{Status: http.StatusOK, Order: &view})
			continue
		}
		// Every result in an answer is final, since the write then ends.
		if wrong.Code == client.CodeHalted {
			return answer, wrong
		} else if wrong.Status >= http.StatusTooManyRequests {
			return answer, unavailable.say("%s; some may be cancelled, so send them all again", wrong.Detail)
		}
		answer.Results = append(answer.Results, wrong.result())
	}
	return answer, nil
}
