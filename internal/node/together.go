package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"accord.example/boreal/internal/node/timing"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// dryRunSightings is how many sightings the orders of a dry run may look at between them, since real orders wait meanwhile.
const dryRunSightings = 1024

// SubmitTogether grants all of some orders in one commit, or refuses them all. Otherwise it is like Submit.
func (n *Node) SubmitTogether(ctx context.Context, requests []*ledger.Request, by string) (orders []*ledger.Order, err error) {
	ledger.Bind(requests)
	var result ledger.Result
	ctx, watch := timing.Ensure(ctx)
	watch.Batch = len(requests)
	defer func() {
		if err == nil {
			n.timings.Finish(watch, orders...)
		} else if ranOutOfTime(err) {
			n.timings.GiveUp(watch, requests...)
		}
	}()
	began, hold := time.Now(), n.machine.gate.Hold()
	if err := n.admission.Do(ctx, by, func(bool) { result = n.admitTogether(ctx, requests, by) }); err != nil {
		return nil, err
	}
	if result, err = n.safeDecision(ctx, watch, hold, admitted{Result: result, deadline: time.Now().Add(submitWithin)}, by); err != nil {
		return nil, err
	}
	for _, o := range result.Orders {
		if _, err := n.answer(ctx, ledger.Result{Order: o}, began); err != nil {
			return nil, err
		}
	}
	return result.Orders, result.Err
}

func (n *Node) admitTogether(ctx context.Context, requests []*ledger.Request, by string) ledger.Result {
	if err := n.throttle.admit(ctx, len(requests)); err != nil {
		return ledger.Result{Err: err}
	}
	together, lags := new(ledger.Together), n.loansLag(by)
	watch := timing.Of(ctx)
	watch.Lap(timing.Admission)
	for _, r := range requests {
		admit, err := n.prepare(ctx, r, false, nil)
		if err != nil {
			return ledger.Result{Err: err}
		}
		admit.MustNotWait, together.Orders = lags, append(together.Orders, admit)
	}
	if err := together.Check(n.Edition()); err != nil {
		return ledger.Result{Err: err}
	}
	watch.Lap(preparing(requests...))
	defer watch.Lap(timing.Commit)
	results, err := n.propose(ctx, &ledger.Command{By: by, Does: &ledger.Command_Together{Together: together}})
	if err != nil {
		return ledger.Result{Err: err}
	}
	return results[0]
}

// DryRun says what a batch would get now. It saves nothing, and asks no partner.
func (n *Node) DryRun(ctx context.Context, requests []*ledger.Request, allOrNothing bool) (results []ledger.Result, _ error) {
	if allOrNothing {
		ledger.Bind(requests)
	}
	now, err := n.AwaitNow(ctx)
	if err := cmp.Or(err, n.CheckCorroborated()); err != nil {
		return nil, err
	}
	batch, most := &ledger.Together{Orders: make([]*ledger.Admit, len(requests))}, max(dryRunSightings/max(len(requests), 1), ledger.FewSightings)
	faults := make([]error, len(requests))
	prepareEach(requests, func(i int, shared *sharedSearches) bool {
		r := requests[i]
		if batch.Orders[i] = (&ledger.Admit{Request: r}); r.Target == nil {
			return true
		}
		batch.Orders[i], faults[i] = shared.find(r, func() (*ledger.Admit, error) {
			var sighted control.Sighted
			c, sky := n.Fleet()
			sight := control.Sight{Request: r, Within: r.Range(now, c.HorizonS), Limit: control.SightingsToTry(r, most), Horizon: now + c.HorizonS}
			err := n.ration.searchers.take(ctx, func() { sighted = sight.Find(c, sky) })
			return &ledger.Admit{Request: r, Sightings: sighted.Sightings, Darkness: sighted.Darkness}, err
		})
		return faults[i] == nil
	})
	if err := cmp.Or(faults...); err != nil {
		return nil, err
	}
	try := func(floors lending.Floors) error {
		return n.Browse(ctx, func(saved ledger.Archive) error {
			return n.Peek(func(l *ledger.Ledger) (err error) {
				results, err = l.DryRun(saved, batch, allOrNothing, n.driver.view(l).Forecast(most, floors))
				return err
			})
		})
	}
	// Floors take a while to read, and matter only to a loan.
	if err = try(nil); err == nil && slices.ContainsFunc(results, func(r ledger.Result) bool { return r.Order.GetBorrowed() }) {
		err = try(n.readFloors())
	}
	return results, err
}
