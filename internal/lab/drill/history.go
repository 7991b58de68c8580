package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
)

// A workload's history is loaded while the mission clock stands at its start. Its orders go in batches, as fast
// as the Accord takes them, and a cut begins between the orders before it and those after. The record
// dates all of it at time 0, as the ledgers do.

const (
	// loadLimit bounds each wait for the Accord during the loading.
	loadLimit     = 5 * time.Minute
	batchesAtOnce = 8 // to one nation
)

// historyWall is when machines that share only a clock begin a cut of the history. An hour takes 20 seconds,
// in which the largest nation of `world` can book that hour's orders four times over, with its stations at the distances of service.
func historyWall(at float64) time.Duration { return time.Duration(at / 3600 * float64(20*time.Second)) }

// load books the history's orders. It calls cut when one is to begin, with those nations that are away already.
func (d *drill) load(ctx context.Context, cut func(workload.Event, []int) error) (away []int, _ error) {
	for history := d.workload.History(); len(history) > 0; {
		orders := slices.IndexFunc(history, func(e workload.Event) bool { return e.Fault != nil })
		if orders < 0 {
			orders = len(history)
		}
		if orders > 0 {
			if err := d.book(ctx, history[:orders]); err != nil {
				return nil, fmt.Errorf("booking the workload's history: %w", err)
			}
		} else if err := cut(history[0], away); err != nil {
			return nil, err
		} else {
			away = append(away, history[0].Fault.Nations...)
		}
		history = history[max(1, orders):]
	}
	return away, nil
}

// loadInLab is load for an Accord on this machine, whose clock waits for it. Cuts nest, so the caller
// can release those of the history once the drill has begun its own.
func (d *drill) loadInLab(ctx context.Context, accord *launch.Accord) (release func(), err error) {
	var cuts []*launch.Fault
	d.began = time.Now() // for the lines of progress
	away, err := d.load(ctx, func(e workload.Event, away []int) error {
		d.awaitMirrors(ctx, away)
		cut, err := accord.Cut(e.Fault.Nations, links.Silent)
		cuts = append(cuts, cut)
		return err
	})
	if err == nil {
		d.awaitMirrors(ctx, away)
	}
	return func() {
		for _, cut := range cuts {
			_ = cut.Undo() // only a fault of processes can fail
		}
	}, err
}

func (d *drill) book(ctx context.Context, events []workload.Event) error {
	byNation := make([][]workload.Event, len(d.desks))
	for _, e := range events {
		byNation[e.Order.Nation] = append(byNation[e.Order.Nation], e)
	}
	nations, ctx := errgroup.WithContext(ctx)
	for _, k := range d.desks {
		nations.Go(func() error {
			d.awaitTimetables(ctx, k)
			batches, ctx := errgroup.WithContext(ctx)
			batches.SetLimit(batchesAtOnce)
			for batch := range slices.Chunk(byNation[k.nation], client.MaxBatch) {
				batches.Go(func() error { return d.bookBatch(ctx, k, batch) })
			}
			return batches.Wait()
		})
	}
	var reporting errgroup.Group
	reporting.Go(func() error {
		for more := true; more; d.say("%d orders of the history are booked", d.tally.booked.Load()) {
			more = clock.Pause(ctx, 5*time.Second)
		}
		return nil
	})
	return errors.Join(nations.Wait(), reporting.Wait())
}

// awaitTimetables gives a new nation time to plan its contacts for two days, as it would have long ago.
func (d *drill) awaitTimetables(ctx context.Context, k *desk) {
	if k.nation >= d.charter.CountStations() {
		return
	}
	last := client.PassFilter{Station: &k.nation, From: d.charter.Start.Add(46 * time.Hour), To: d.charter.Start.Add(49 * time.Hour), Paging: client.Paging{Limit: 1}}
	await(ctx, loadLimit, time.Second/2, func() bool {
		passes, err := k.client.Passes(ctx, last)
		return err == nil && len(passes.Items) > 0
	})
}

// bookBatch sends orders again until each has its answer.
func (d *drill) bookBatch(ctx context.Context, k *desk, batch []workload.Event) error {
	ctx, cancel := context.WithTimeout(ctx, loadLimit)
	defer cancel()
	began, sent := d.charter.Start.Unix(), d.sinceStart()-1
	for {
		requests := make([]client.Request, len(batch))
		for i, e := range batch {
			requests[i] = e.Order.Request(apiID("", e.Order.ID), began)
		}
		results, err := k.client.SubmitBatch(ctx, requests)
		var answered []record.Exchange
		unanswered := slices.Clone(batch[len(results):])
		for i, result := range results {
			x := record.Exchange{
				Verb: record.Submit, Nation: k.nation, ID: requests[i].ID, Replica: -1, Request: recordedRequest(batch[i].Order, began),
				Due: d.wall(batch[i].At), Ready: sent, Sent: sent, Answered: d.sinceStart(), Status: result.Status,
			}
			if result.Order != nil {
				x.Order = new(recordedOrder(result.Order))
			} else if result.Problem != nil {
				x.Error, err = result.Problem.Code+": "+result.Problem.Detail, result.Problem
			}
			if x.Order != nil || x.Rejected() {
				answered = append(answered, x)
			} else {
				unanswered = append(unanswered, batch[i])
			}
		}
		d.tally.booked.Add(int64(len(answered)))
		d.note(func(r *record.Record) { r.Exchanges = append(r.Exchanges, answered...) })
		if batch = unanswered; len(batch) == 0 {
			return nil
		}
		if !clock.Pause(ctx, 50*time.Millisecond) {
			return fmt.Errorf("nation %d: %w", k.nation, cmp.Or(err, ctx.Err()))
		}
	}
}

// sinceStart is 0 until the mission clock runs.
func (d *drill) sinceStart() time.Duration {
	if d.run.Began == 0 {
		return 0
	}
	return max(0, d.now())
}

// awaitMirrors gives the nations that are not away time to hear all that the others have booked.
func (d *drill) awaitMirrors(ctx context.Context, away []int) {
	if d.tally.booked.Load() == 0 {
		return
	}
	present := slices.DeleteFunc(slices.Clone(d.desks), func(k *desk) bool { return slices.Contains(away, k.nation) })
	published := make([]client.Feeds, len(d.desks))
	d.each(present, "status", func(k *desk) error {
		status, err := k.client.Status(ctx)
		published[k.nation] = status.Feeds
		return err
	})
	lags := func(p client.Partner) bool {
		return p.Feeds.Claims < published[p.Nation].Claims || p.Feeds.Authority < published[p.Nation].Authority
	}
	var behind atomic.Int64
	d.each(present, "status", func(k *desk) error {
		for _, replica := range k.replicas {
			if !await(ctx, loadLimit, time.Second/4, func() bool {
				status, err := replica.Status(ctx)
				return err == nil && !slices.ContainsFunc(status.Partners, lags)
			}) {
				behind.Add(1)
			}
		}
		return nil
	})
	d.say("the partners have heard of them, but for %d replicas", behind.Load())
}
