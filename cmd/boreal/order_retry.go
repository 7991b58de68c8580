package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func orderRetryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "retry ID", Short: "Try again an order that was refused for want of an answer", Args: cobra.ExactArgs(1),
		Long: "Send the next attempt of an order whose refusal is retryable. Any other order is shown as it stands,\nso this is safe to repeat. A refusal exits with 1.",
	}
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		d.findReplica(ctx)
		order, err := d.Order(ctx, args[0])
		if err == nil && order.Retryable && order.AllOrNothing {
			return fmt.Errorf("order %s is part of an all-or-nothing batch: send that file again, with attempt %d in each order", order.ID, order.Attempt+1)
		} else if err == nil && order.Retryable {
			order, err = d.Submit(ctx, order.NextAttempt())
		}
		if err != nil {
			return err
		}
		if err := d.showOrder(ctx, order); err != nil || order.State != client.Refused {
			return err
		}
		return refusalError(order)
	})
}

func refusalError(order client.Order) error {
	if order.Retryable {
		return fmt.Errorf(`order %[1]s was refused (%[2]s) for now: try again with "boreal order retry %[1]s"`, order.ID, order.Reason)
	}
	return fmt.Errorf("order %s was refused (%s)", order.ID, order.Reason)
}

func describeWayOut(way client.WayOut) string {
	var steps []string
	for _, id := range way.Hold {
		steps = append(steps, `"boreal order submit --replaces `+id+` --acknowledge in_turn"`)
	}
	switch {
	case way.Priority != "":
		return "order again with --priority " + string(way.Priority)
	case !way.NotAfter.IsZero():
		return "order again with --not-after " + way.NotAfter.Format(time.RFC3339)
	}
	return "run " + strings.Join(steps, ", then ") + ", and order again"
}
