package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// A batchDecider returns an order or an error for each request, or else an error that concerns them all.
type batchDecider func(ctx context.Context, requests []*ledger.Request, allOrNothing bool) ([]*ledger.Order, []error, error)

func (s *server) submitBatch(w http.ResponseWriter, r *http.Request) {
	s.serveBatch(w, r, func(ctx context.Context, requests []*ledger.Request, allOrNothing bool) ([]*ledger.Order, []error, error) {
		if allOrNothing {
			orders, err := s.node.SubmitTogether(ctx, requests, callerOf(ctx).Name)
			return orders, make([]error, len(orders)), err
		}
		orders, errs := s.node.SubmitAll(ctx, requests, callerOf(ctx).Name)
		return orders, errs, nil
	})
}

func (s *server) dryRun(w http.ResponseWriter, r *http.Request) {
	s.serveBatch(w, r, func(ctx context.Context, requests []*ledger.Request, allOrNothing bool) (orders []*ledger.Order, errs []error, _ error) {
		var results []ledger.Result
		err := s.confirmRead(ctx, func() (err error) {
			results, err = s.rehearse(ctx, requests, allOrNothing)
			return err
		})
		for _, result := range results {
			if orders, errs = append(orders, result.Order), append(errs, result.Err); err == nil && !ledger.ConcernsOneRequest(result.Err) {
				err = result.Err
			}
		}
		return orders, errs, err
	})
}

func (s *server) rehearse(ctx context.Context, requests []*ledger.Request, allOrNothing bool) ([]ledger.Result, error) {
	results, err := s.node.DryRun(ctx, requests, allOrNothing)
	if err != nil {
		return nil, err
	}
	return results, s.browse(ctx, func(archive ledger.Archive) error {
		for i, request := range requests {
			if err := archive.CheckMayReplace(request, callerOf(ctx).Name); err != nil && allOrNothing {
				return err
			} else if err != nil {
				results[i] = ledger.Result{Err: err}
			}
		}
		return nil
	})
}

func explainBatch(err error) *problem {
	if errors.Is(err, ledger.ErrConflict) {
		return idReused.about("id", "%v; send the very same batch again, or choose new ids", err)
	}
	return explain(err)
}

// inOrder returns a problem with one order as a problem with its whole batch.
func (p problem) inOrder(place int) *problem {
	p.Detail = fmt.Sprintf("order %d of the batch: %s", place+1, p.Detail)
	return &p
}

// showChange says how an order is tied to others, and whether it is only rehearsed.
func showChange(view *client.Order, o *ledger.Order) {
	view.Replaces, view.ReplacedBy, view.AllOrNothing = o.Request.Replaces, o.ReplacedBy, o.Request.Batch != 0
	if view.DryRun = o.Serial == 0; view.DryRun {
		view.LaneNumber = 0
	}
}

// adviseOnOthers explains a refusal that is due to another order.
func adviseOnOthers(o *ledger.Order, other string) string {
	switch {
	case o.Reason == msg.Reason_NOT_REPLACEABLE:
		return fmt.Sprintf("Order %s is unknown, has begun or ended, or is being cancelled already. Nothing was changed. Look at that order, and order again if this one is still wanted.", other)
	case o.Retryable():
		return fmt.Sprintf("Order %s of its all-or-nothing batch was refused for now. %s", other, adviseRetry(o))
	}
	return fmt.Sprintf("Order %s of its all-or-nothing batch was refused, and says why. Mend that, and order them all again.", other)
}
