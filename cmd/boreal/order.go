package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	root.AddCommand(commandGroup("order", "Submit, follow and cancel the nation's orders",
		orderSubmitCommand(), orderGetCommand(), orderListCommand(), orderExportCommand(), orderWatchCommand(), orderCancelCommand(), orderPriorityCommand(), orderHistoryCommand()))
}

func orderGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get ID", Short: "Show one order", Args: cobra.ExactArgs(1)}
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		order, err := d.Order(ctx, args[0])
		if err != nil {
			return err
		}
		return d.showOrder(ctx, order)
	})
}

func orderCancelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel ID", Short: "Cancel an order; one that is already sealed may still run", Args: cobra.ExactArgs(1)}
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		order, err := d.Cancel(ctx, args[0])
		if err != nil {
			return err
		}
		if err := d.showOrder(ctx, order); err != nil {
			return err
		}
		if order.State == client.Executed {
			return fmt.Errorf("too late: order %s has run", order.ID)
		}
		return nil
	})
}

func orderPriorityCommand() *cobra.Command {
	return priorityCommand("Rank a queued order anew", func(ctx context.Context, d *desk, id string, priority int) error {
		order, err := d.PrioritizeOrder(ctx, id, priority)
		if err == nil {
			err = d.showOrder(ctx, order)
		}
		if err == nil && order.State != client.Queued {
			return fmt.Errorf("order %s is not queued, so nothing has changed", id)
		}
		return err
	})
}

func priorityCommand(short string, rank func(ctx context.Context, d *desk, id string, priority int) error) *cobra.Command {
	cmd := &cobra.Command{Use: "priority ID --to N", Short: short, Args: cobra.ExactArgs(1)}
	priority := cmd.Flags().Int("to", 0, priorityHelp)
	requireFlags(cmd, "to")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error { return rank(ctx, d, args[0], *priority) })
}

const priorityHelp = "from -9 to 9; among the nation's queued orders and campaigns, the highest goes first"

func orderHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "history ID", Short: "Show who did what to an order, when, why and through which pass", Args: cobra.ExactArgs(1)}
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		order, err := d.Order(ctx, args[0])
		if err != nil {
			return err
		}
		return showRows(d, "WHEN|STATE|BY|PASS|WHY", func(e client.Event) []any {
			return []any{showTime(e.At), e.State, e.By, showPass(e.Pass), e.Why}
		}, order.History...)
	})
}

func stateFlag(cmd *cobra.Command) func() []client.State {
	words := cmd.Flags().StringSlice("state", nil, "only in these `states`")
	completeWith(cmd, "state", "queued", "held", "accepted", "sealed", "on_board", "executed", "expired", "cancelled", "refused")
	return func() (states []client.State) {
		for _, word := range *words {
			states = append(states, client.State(word))
		}
		return states
	}
}

func orderWatchCommand() *cobra.Command {
	var satellite nameOrNumber
	cmd := &cobra.Command{Use: "watch [ID]", Short: "Follow one order until it ends, or all of them as they change", Args: cobra.MaximumNArgs(1)}
	cmd.Flags().Var(&satellite, "satellite", "only on this satellite")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		// A watch never gives up, so a wrong address must show before it starts.
		if _, err := d.cachedStatus(ctx); err != nil {
			return err
		}
		if len(args) == 1 {
			_, err := d.followOrder(ctx, client.Order{ID: args[0]})
			return err
		}
		d.timeout.Stop()
		for order, err := range d.Watch(ctx, client.WatchFilter{Satellite: satellite.value}) {
			if err == nil {
				err = d.showChange(order)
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
	d.timeout.Stop()
	for order, err := range d.Watch(ctx, client.WatchFilter{ID: last.ID}) {
		if err == nil && describeState(order) != describeState(last) {
			err = d.showChange(order)
		}
		if ctx.Err() != nil {
			return last, fmt.Errorf("stopped following order %s, which goes on", last.ID)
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
	if data := order.Data; data != nil && data.State != client.DataOnBoard {
		line = showTime(data.At) + "  " + order.ID + "  data " + describeData(data)
	}
	_, err := fmt.Fprintln(d.out, printable(line))
	return err
}

func (d *desk) showOrder(ctx context.Context, o client.Order) error {
	if d.asJSON {
		return d.printJSON(o)
	}
	status, err := d.cachedStatus(ctx)
	if err != nil {
		return err
	}
	s := d.table()
	s.row("order", fmt.Sprintf("%s (serial %d of %s)", o.ID, o.Serial, status.Name))
	s.row("state", describeState(o))
	if o.Advice != "" {
		s.row("why", o.Advice)
	}
	if o.Satellite != nil {
		s.row("satellite", *o.Satellite)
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
	slew := wordIf(o.SlewS > 0, fmt.Sprintf(" after a slew of %d s", o.SlewS))
	s.row("needs", fmt.Sprintf("%d s%s, %d J, %d MB%s", o.DurationS, slew, o.EnergyJ, o.StorageMB, wordIf(o.Borrowed, ", on borrowed quota")))
	if o.LaneNumber > 0 {
		s.row("lane", fmt.Sprintf("number %d, under mandate %d", o.LaneNumber, o.Mandate))
	}
	if o.Data != nil {
		s.row("data", describeData(o.Data))
	}
	if o.Campaign != "" {
		s.row("campaign", o.Campaign)
	}
	if o.Priority != 0 {
		s.row("priority", o.Priority)
	}
	if o.Note != "" {
		s.row("note", o.Note)
	}
	return s.Flush()
}

// describeState is the state with whatever qualifies it, as in "expired (revoked)".
func describeState(o client.Order) string {
	remarks := strings.Fields(o.Reason + " " + string(o.Cause) + wordIf(o.Cancelling, " cancelling") + wordIf(o.Overdue, " overdue"))
	if o.Spoiled != "" {
		remarks = append(remarks, "spoiled: "+o.Spoiled)
	}
	return string(o.State) + wordIf(len(remarks) > 0, " ("+strings.Join(remarks, ", ")+")")
}

func describeData(data *client.Data) string {
	switch data.State {
	case client.DataDown:
		return fmt.Sprintf("came down at %s, through station %d", showTime(data.At), *data.Station)
	case client.DataLost:
		return "lost. " + data.Why
	}
	return "on board"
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
