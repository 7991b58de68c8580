package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	root.AddCommand(commandGroup("order", "Submit, follow and cancel the nation's orders",
		orderSubmitCommand(), orderRetryCommand(), orderGetCommand(), orderListCommand(), orderExportCommand(), orderWatchCommand(), orderCancelCommand(), orderHistoryCommand(), orderTimingCommand()))
}

func orderGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get ID", Short: "Show one order", Args: cobra.ExactArgs(1)}
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		order, err := d.Order(ctx, args[0])
		if err != nil {
			return err
		}
		return d.showOrder(ctx, order)
	})
}

func (d *desk) cancelOne(ctx context.Context, id string) error {
	order, err := d.Cancel(ctx, id)
	if err != nil {
		return err
	}
	if err := d.showOrder(ctx, order); err != nil {
		return err
	}
	if order.State == client.Executed {
		return fmt.Errorf("too late: order %s has run", order.ID)
	} else if order.Ran == client.RanPartly || order.Ran == client.RanUnknown {
		return fmt.Errorf("too late: order %s has ended, and may have run", order.ID)
	}
	return nil
}

func orderHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "history ID", Short: "Show who did what to an order, when, why and through which pass, and where its wait went", Args: cobra.ExactArgs(1)}
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		order, err := d.Order(ctx, args[0])
		if err != nil {
			return err
		}
		err = showRows(d, "WHEN|STATE|BY|PASS|WHY", func(e client.Event) []any {
			return []any{showTime(e.At), e.State, e.By, showPass(e.Pass), e.Why}
		}, order.History...)
		if err != nil || d.asJSON { // which has only events
			return err
		}
		return d.addTiming(ctx, order.ID)
	})
}

func orderListCommand() *cobra.Command {
	var f filterFlags
	var limit rowLimit
	cmd := &cobra.Command{Use: "list", Short: "List orders, newest first"}
	f.addTo(cmd)
	limit.addTo(cmd)
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		filter, err := f.build(ctx, d)
		if err != nil {
			return err
		}
		filter.Newest, filter.Paging = true, limit.paging()
		return showList(d, "ID|SERIAL|SATELLITE|START|SECONDS|JOULES|MB|LANE|RAN|STATE", func(o client.Order) []any {
			return []any{o.ID, o.Serial, &optionalNumber{o.Satellite}, showStart(o), o.DurationS, o.EnergyJ, o.StorageMB,
				wordIf(o.LaneNumber > 0, fmt.Sprint(o.LaneNumber)), o.Ran, describeState(o)}
		}, limit, notingIncomplete(filter.Paging, func(paging client.Paging) (client.Page[client.Order], error) {
			filter.Paging = paging
			return d.Orders(ctx, filter)
		}))
	})
}

func stateFlag(cmd *cobra.Command) func() []client.State {
	words := cmd.Flags().StringSlice("state", nil, "only in these `states`")
	offerWords(cmd, "state", "queued", "held", "accepted", "sealed", "on_board", "executed", "expired", "cancelled", "refused")
	return func() (states []client.State) {
		for _, word := range *words {
			states = append(states, client.State(word))
		}
		return states
	}
}

func orderWatchCommand() *cobra.Command {
	var satellite optionalNumber
	var data bool
	cmd := &cobra.Command{Use: "watch [ID]", Short: "Follow one order until it ends, or all of them as they change", Args: cobra.MaximumNArgs(1)}
	cmd.Flags().Var(&satellite, "satellite", "only on this satellite")
	cmd.Flags().BoolVar(&data, "data", false, "go on until the data has come down")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		// A watch never gives up, so a wrong address must show before it starts.
		if _, err := d.accord(ctx); err != nil {
			return err
		}
		if len(args) == 1 {
			// So must an id that a halted nation can say nothing of.
			if _, err := d.Order(ctx, args[0]); err != nil {
				return err
			}
			if _, err := d.followOrder(ctx, client.Order{ID: args[0]}); err != nil || !data {
				return err
			}
			return d.followData(ctx, args[0])
		}
		d.patience.Stop()
		for order, err := range d.Watch(ctx, client.WatchFilter{Satellite: satellite.value, Data: data}) {
			if err == nil {
				err = d.showChange(order)
			}
			if err == nil && data && !d.asJSON && order.State.Ended() && order.Data != nil {
				err = d.showDataChange(order)
			}
			if err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
}

// followOrder prints each change to an order, and returns it as it ended.
func (d *desk) followOrder(ctx context.Context, last client.Order) (client.Order, error) {
	d.patience.Reset(d.timeout)
	for order, err := range d.Watch(ctx, client.WatchFilter{ID: last.ID, Opened: func() { d.patience.Stop() }}) {
		if err == nil && describeState(order) != describeState(last) {
			err = d.showChange(order)
		}
		if ctx.Err() != nil {
			return last, fmt.Errorf("stopped following order %s, which goes on: %v", last.ID, cmp.Or(err, context.Cause(ctx)))
		}
		if last = order; err != nil || order.State.Ended() {
			return order, err
		}
	}
	return last, nil
}

func (d *desk) showChange(order client.Order) error {
	if d.asJSON {
		return d.printJSON(order)
	}
	line := order.ID + "  " + describeState(order)
	if n := len(order.History); n > 0 {
		last := order.History[n-1]
		line = showTime(last.At) + "  " + line + wordIf(last.Pass != nil, "  via "+showPass(last.Pass))
	}
	_, err := fmt.Fprintln(d.out, printable(line))
	return err
}

func (d *desk) showOrder(ctx context.Context, o client.Order) error {
	if d.asJSON {
		return d.printJSON(o)
	}
	status, err := d.accord(ctx)
	if err != nil {
		return err
	}
	s := d.sheet()
	s.row("order", o.ID+wordIf(!o.DryRun, fmt.Sprintf(" (serial %d of %s)", o.Serial, status.Name)))
	s.row("state", describeState(o))
	if o.Ran != "" {
		s.row("ran", o.Ran)
	}
	if o.Advice != "" {
		s.row("why", o.Advice)
	}
	for _, way := range o.WaysOut {
		s.row("way out", describeWayOut(way))
	}
	if o.Satellite != nil {
		s.row("satellite", fmt.Sprint(*o.Satellite)+wordIf(o.SatelliteSilent, ", which has stopped answering: the order runs only if it comes back in time"))
	}
	if o.Target != nil {
		s.row("target", fmt.Sprintf("%g,%g", o.Target[0], o.Target[1]))
	}
	if o.Window != nil {
		s.row("window", showStart(o)+", "+showOffset(o.Window.Start, status.MissionTime))
	}
	if o.View != nil {
		s.row("view", showView(*o.View))
	}
	if o.Data != nil {
		s.row("data", describeData(o.Data))
	}
	s.row("needs", fmt.Sprintf("%d s%s, %d J, %d MB%s", o.DurationS, wordIf(o.SlewS > 0, fmt.Sprintf(" after %d s to slew", o.SlewS)), o.EnergyJ, o.StorageMB, wordIf(o.Borrowed, ", on borrowed quota")))
	if o.LaneNumber > 0 {
		s.row("lane", fmt.Sprintf("number %d, under mandate %d", o.LaneNumber, o.Mandate)+
			wordIf(!o.ClosesLaneUntil.IsZero(), "; closed to routine orders until "+showTime(o.ClosesLaneUntil)))
	}
	if o.Priority == client.Urgent {
		s.row("priority", "urgent"+wordIf(o.WentAheadOf > 0, fmt.Sprintf("; ahead of %d in the lane, whose windows stand", o.WentAheadOf)))
	}
	if delay := o.DelayedBy; delay != nil {
		s.row("delayed", fmt.Sprintf("by order %s; with --priority urgent it could have started at %s", delay.Order, showTime(delay.CouldStart)))
	}
	if o.Passed != nil {
		s.row("passed", "by the urgent order "+o.Passed.By+wordIf(o.Passed.Times > 1, fmt.Sprintf(", and %d times in all", o.Passed.Times)))
	}
	if o.Replaces != nil {
		s.row("replaces", strings.Join(o.Replaces, ", ")+wordIf(o.Window == nil, "; nothing was cancelled"))
	}
	if o.ReplacedBy != "" {
		s.row("replaced", "by "+o.ReplacedBy)
	}
	if o.MaxBorrowedS != nil {
		s.row("loans", showBorrowingCap(*o.MaxBorrowedS))
	}
	if o.Desk != "" {
		s.row("sent by", o.Desk)
	}
	if o.Label != "" {
		s.row("label", o.Label)
	}
	if o.Note != "" {
		s.row("note", o.Note)
	}
	return s.Flush()
}

// describeState is the state with whatever qualifies it, as in "expired (revoked)".
func describeState(o client.Order) string {
	remarks := strings.Fields(o.Reason + wordIf(o.Retryable, " retryable") + wordIf(o.Cancelling, " cancelling") + wordIf(o.Spoiled != "", " spoiled:"+o.Spoiled) + wordIf(o.Overdue, " overdue") + wordIf(o.SatelliteSilent, " satellite_silent") + wordIf(o.DryRun, " dry_run"))
	return string(o.State) + wordIf(len(remarks) > 0, " ("+strings.Join(remarks, ", ")+")")
}

func showStart(o client.Order) string {
	if o.Window == nil {
		return ""
	}
	return showTime(o.Window.Start)
}

func showPass(pass *client.PassRef) string {
	if pass == nil {
		return ""
	}
	return fmt.Sprintf("station %d, in contact from %s", pass.Station, showTime(pass.Start))
}
