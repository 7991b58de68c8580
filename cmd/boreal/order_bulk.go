package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// filterFlags pick some of the nation's orders.
type filterFlags struct {
	filter    client.OrderFilter
	satellite optionalNumber
	span      spanFlags
	box       string
	states    func() []client.State
}

var filterNames = []string{"satellite", "campaign", "label", "note", "desk", "box", "state", "from", "until"}

func (f *filterFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(&f.satellite, "satellite", "only on this satellite")
	flags.StringVar(&f.filter.Campaign, "campaign", "", "only those of the campaign with this `id`")
	flags.StringVar(&f.filter.Label, "label", "", "only with this label")
	flags.Func("note", "only with this `text` in the note, in any case", func(text string) error {
		if f.filter.Note = text; text == "" {
			return errors.New("it is empty; give a value, or leave the flag out")
		}
		return nil
	})
	flags.StringVar(&f.filter.Desk, "desk", "", "only those sent with the token of this `name`")
	flags.StringVar(&f.box, "box", "", "only with a target between these degrees of `west,south,east,north`")
	f.states = stateFlag(cmd)
	f.span.addTo(cmd)
}

func (f *filterFlags) build(ctx context.Context, d *desk) (filter client.OrderFilter, err error) {
	filter = f.filter
	filter.Satellite, filter.States = f.satellite.value, f.states()
	if f.box != "" {
		box, err := client.ParseBox(f.box)
		if err != nil {
			return filter, err
		}
		filter.Box = &box
	}
	filter.From, filter.To, err = d.span(ctx, f.span)
	return filter, err
}

func orderExportCommand() *cobra.Command {
	var f filterFlags
	cmd := &cobra.Command{Use: "export", Short: "Write orders as CSV or GeoJSON, oldest first", Example: "  boreal order export --label ports --out ports.csv"}
	f.addTo(cmd)
	format := cmd.Flags().String("format", "csv", "csv or geojson")
	offerWords(cmd, "format", "csv", "geojson")
	out := cmd.Flags().String("out", "-", "the `file`, which is replaced only by a whole export; - is standard output")
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		filter, err := f.build(ctx, d)
		if err != nil {
			return err
		}
		if d.asJSON && !cmd.Flags().Changed("format") {
			*format = string(client.GeoJSON)
		}
		return d.download(*out, func(to io.Writer) error {
			err := d.Export(ctx, filter, client.Format(*format), to)
			if errors.Is(err, client.ErrIncomplete) {
				noteDoubt(strings.TrimPrefix(err.Error(), client.ErrIncomplete.Error()+": "))
				return nil
			}
			return err
		})
	})
}

func orderCancelCommand() *cobra.Command {
	var f filterFlags
	cmd := &cobra.Command{
		Use: "cancel (ID... | FILTER...)", Short: "Cancel orders; one that is already sealed may still run", Args: cobra.ArbitraryArgs,
		Example: "  boreal order cancel a1\n  boreal order cancel --label ports",
	}
	f.addTo(cmd)
	return atDesk(cmd, func(ctx context.Context, d *desk, ids []string) (err error) {
		if filtered := slices.ContainsFunc(filterNames, cmd.Flags().Changed); filtered == (len(ids) > 0) {
			return errors.New("give either ids, or filters such as --label")
		}
		d.findReplica(ctx)
		if len(ids) == 1 {
			return d.cancelOne(ctx, ids[0])
		} else if len(ids) > 1 {
			return d.cancelAll(ctx, ids, cmp.Or(d.writeID, freshID()))
		}
		if ids, err = d.openOrders(ctx, &f); err != nil {
			return err
		}
		// A repeat finds other orders, and so is another write. It needs no id: what either cancels was to be cancelled.
		err = d.cancelAll(ctx, ids, freshID())
		if write, ok := errors.AsType[*client.UnansweredWrite](err); ok {
			return fmt.Errorf("%v; it is safe to repeat the command", write)
		}
		return err
	})
}

func (d *desk) openOrders(ctx context.Context, f *filterFlags) (ids []string, _ error) {
	filter, err := f.build(ctx, d)
	if err != nil {
		return nil, err
	}
	if filter.States == nil {
		filter.States = []client.State{client.Queued, client.Held, client.Accepted, client.Sealed, client.OnBoard}
	}
	var granted []string // they go last, or the queued ones would be granted what they free
	for order, err := range notingDoubt(filter.Paging, func(paging client.Paging) (client.Page[client.Order], error) {
		filter.Paging = paging
		return d.Orders(ctx, filter)
	}) {
		switch d.patience.Reset(d.timeout); {
		case err != nil:
			return nil, err
		case order.State == client.Queued:
			ids = append(ids, order.ID)
		case !order.State.Ended():
			granted = append(granted, order.ID)
		}
	}
	if ids = append(ids, granted...); ids == nil {
		return nil, errors.New("no open order matches, so none was cancelled")
	}
	return ids, nil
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
