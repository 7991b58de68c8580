package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sort"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// sending says how a file's orders go to the nation.
type sending struct{ allOrNothing, dryRun bool }

func (how *sending) addTo(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&how.allOrNothing, "all-or-nothing", false, fmt.Sprintf("grant all of the file's orders or none; it may have %d", client.MaxAllOrNothing))
	cmd.Flags().BoolVar(&how.dryRun, "dry-run", false, fmt.Sprintf("show what would happen, and change nothing; a file may have %d orders", client.MaxBatch))
	cmd.MarkFlagsMutuallyExclusive("dry-run", "wait")
}

// atOnce is how many of some requests go into one batch. Those that must be judged together are never split.
func (how sending) atOnce(requests []client.Request) int {
	if how.allOrNothing || how.dryRun {
		return len(requests)
	}
	return client.MaxBatch
}

func (how sending) send(ctx context.Context, d *desk, batch []client.Request, reached func(int)) ([]client.Result, error) {
	switch {
	case how.dryRun:
		return d.DryRun(ctx, client.Batch{Orders: batch, AllOrNothing: how.allOrNothing})
	case how.allOrNothing:
		return d.SubmitAllOrNothing(ctx, batch)
	}
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	following.Go(func() { d.followBatch(ctx, batch, reached) })
	return d.SubmitBatch(ctx, batch)
}

// followBatch says how many of a batch's orders are decided, whenever that has risen. They are decided in turn, and
// answered only together. If many borrow, that takes longer than a command would wait with no sign of progress.
func (d *desk) followBatch(ctx context.Context, batch []client.Request, reached func(int)) {
	for decided := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(time.Second, d.timeout/4)):
		}
		more := sort.Search(len(batch)-decided, func(i int) bool {
			_, err := d.Order(ctx, batch[decided+i].ID)
			return err != nil
		})
		if decided += more; more > 0 {
			reached(decided)
		}
	}
}

// failsWhole reports whether an error shows that none of the file was saved.
func (how sending) failsWhole(err error) bool {
	problem, isOne := errors.AsType[*client.Problem](err)
	return how.dryRun && err != nil || how.allOrNothing && isOne && problem.Status < http.StatusInternalServerError
}

// rehearse shows what one order would get.
func (d *desk) rehearse(ctx context.Context, request client.Request) error {
	results, err := d.DryRun(ctx, client.Batch{Orders: []client.Request{request}})
	if err != nil {
		return err
	} else if results[0].Order == nil {
		return results[0].Problem
	}
	order := *results[0].Order
	if err := d.showOrder(ctx, order); err != nil || order.State != client.Refused {
		return err
	}
	return fmt.Errorf("order %s would be refused (%s)", order.ID, order.Reason)
}
