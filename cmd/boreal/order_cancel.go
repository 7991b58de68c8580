package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// shownBeforeCancelling keeps the question on the screen.
const shownBeforeCancelling = 20

type cancelFlags struct {
	filterFlags
	scenes, yes, dryRun bool
}

func orderCancelCommand() *cobra.Command {
	var f cancelFlags
	cmd := &cobra.Command{
		Use: "cancel (ID... | FILTER...)", Short: "Cancel orders; one that is already sealed may still run", Args: cobra.ArbitraryArgs,
		Long:    "Cancel orders; one that is already sealed may still run. With filters, it shows what they hit, and asks.",
		Example: "  boreal order cancel a1\n  boreal order cancel --label ports",
	}
	f.addTo(cmd)
	cmd.Flags().BoolVar(&f.scenes, "scenes", false, "let the filters take campaigns' orders too, whose scenes are then given up")
	cmd.Flags().BoolVarP(&f.yes, "yes", "y", false, "cancel what the filters hit, without asking")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "list all that the filters hit, and cancel nothing")
	cmd.MarkFlagsMutuallyExclusive("yes", "dry-run")
	return atDesk(cmd, func(ctx context.Context, d *desk, ids []string) error {
		if filtered := slices.ContainsFunc(filterNames, cmd.Flags().Changed); filtered == (len(ids) > 0) {
			return errors.New("give either ids, or filters such as --label")
		} else if f.dryRun && !filtered {
			return errors.New("--dry-run needs filters, and no ids")
		}
		d.findReplica(ctx)
		if len(ids) == 1 {
			return d.cancelOne(ctx, ids[0])
		} else if len(ids) > 1 {
			return d.cancelAll(ctx, ids, cmp.Or(d.writeID, freshID()))
		}
		return d.cancelMatching(ctx, &f, cmd.InOrStdin(), cmd.ErrOrStderr())
	})
}

// cancelMatching cancels just the orders that it has found and asked about, and none that came meanwhile.
func (d *desk) cancelMatching(ctx context.Context, f *cancelFlags, answers io.Reader, questions io.Writer) error {
	filter, err := f.build(ctx, d)
	if err != nil {
		return err
	}
	plan, err := d.PlanCancellation(ctx, filter, f.scenes, func() { d.patience.Reset(d.timeout) })
	if err != nil {
		return err
	}
	if plan.Incomplete != "" {
		noteIncomplete(plan.Incomplete)
	}
	if plan.SparedScenes > 0 {
		fmt.Fprintf(questions, "Campaigns' orders that match, and stay without --scenes: %d\n", plan.SparedScenes)
	}
	switch {
	case plan.Orders == nil:
		return errors.New("no open order matches, so none was cancelled")
	case f.dryRun:
		return showDoomed(d, plan.Orders)
	case !f.yes:
		if err := d.askToCancel(ctx, plan.Orders, answers, questions); err != nil {
			return err
		}
	}
	// A repeat finds other orders, and so is another write. It needs no id: what either cancels was to be cancelled.
	err = d.cancelAll(ctx, plan.IDs(), freshID())
	if write, ok := errors.AsType[*client.UnansweredWrite](err); ok {
		return fmt.Errorf("%v; it is safe to repeat the command", write)
	}
	return err
}

func showDoomed(d *desk, orders []client.Order) error {
	return showRows(d, "ID|STATE|START|DESK|LABEL|NOTE", func(o client.Order) []any {
		return []any{o.ID, describeState(o) + wordIf(o.Priority == client.Urgent, ", urgent"), showStart(o), o.Desk, o.Label, o.Note}
	}, orders...)
}

// askToCancel returns nil only after a yes.
func (d *desk) askToCancel(ctx context.Context, orders []client.Order, answers io.Reader, questions io.Writer) error {
	if err := showDoomed(&desk{out: questions}, orders[:min(len(orders), shownBeforeCancelling)]); err != nil {
		return err
	}
	if more := len(orders) - shownBeforeCancelling; more > 0 {
		fmt.Fprintf(questions, "and %d more, which --dry-run lists\n", more)
	}
	counts := map[string]int{}
	for _, o := range orders {
		counts[string(o.State)+wordIf(o.State == client.Sealed || o.State == client.OnBoard, ", which may still run")]++
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[state], " ", state))
	}
	fmt.Fprintf(questions, "Cancel %d in all (%s)? [y/N]\n", len(orders), strings.Join(parts, "; "))

	d.patience.Stop()
	defer d.patience.Reset(d.timeout)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(answers).ReadString('\n')
		typed <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-typed:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was cancelled; answer y, or add --yes")
}

// cancelAll makes each batch a write of its own, with an id that follows from the command's.
func (d *desk) cancelAll(ctx context.Context, ids []string, writeID string) error {
	batches := 0
	answers, err := inBatches(d, "cancelling", ids, client.MaxBatch, func(id string) string { return id }, func(some []string, _ func(int)) ([]client.Result, error) {
		batches++
		return d.CancelBatch(client.WithWriteID(ctx, fmt.Sprint(writeID, "-", batches)), some)
	})
	if err != nil {
		_, unanswered := errors.AsType[*client.UnansweredWrite](err)
		if err = fmt.Errorf("after %d orders: %w", len(answers), err); unanswered {
			err = &client.UnansweredWrite{ID: writeID, Err: err}
		}
	}
	return d.showAnswers(answers, err, "were not cancelled", func(r client.Result) bool {
		return r.Order == nil || r.Order.State.Ended() && r.Order.Ran != client.RanNo
	})
}
