package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func orderTimingCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "timing ID", Short: "Show where an order's wait for its answer went", Args: cobra.ExactArgs(1)}
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		kept, err := d.OrderTiming(ctx, args[0])
		if err != nil {
			return err
		} else if d.asJSON {
			return d.printJSON(kept)
		}
		return d.showTiming(ctx, kept)
	})
}

// addTiming ends an order's history, which is of use without it.
func (d *desk) addTiming(ctx context.Context, id string) error {
	kept, err := d.OrderTiming(ctx, id)
	if err != nil {
		kept.Missing = err.Error()
	}
	fmt.Fprintln(d.out)
	return d.showTiming(ctx, kept)
}

func (d *desk) showTiming(ctx context.Context, kept client.KeptTiming) error {
	t := kept.Timing
	if t == nil {
		_, err := fmt.Fprintf(d.out, "Its timing is missing: %s.\n", printable(kept.Missing))
		return err
	}
	names, err := d.nationNames(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.out, "It waited %s ms at replica %d, most of all for %s.\n", showMicroseconds(t.WaitUS), t.Replica, printable(t.Cause))
	for _, note := range timingNotes(kept) {
		fmt.Fprintln(d.out, printable(note))
	}
	return showRows(d, "MS|PHASE|STEP|LENDER|ASKS", func(s client.Span) []any {
		lender, asks := "", ""
		if s.Lender != nil {
			lender = names[*s.Lender]
		}
		if s.Asks > 0 {
			asks = fmt.Sprint(s.Asks)
		}
		return []any{showMicroseconds(s.US), s.Phase, s.Step, lender, asks}
	}, t.Spans...)
}

func timingNotes(kept client.KeptTiming) (notes []string) {
	note := func(applies bool, format string, args ...any) {
		if applies {
			notes = append(notes, fmt.Sprintf(format, args...))
		}
	}
	t := kept.Timing
	note(t.Batch > 0, "That is the wait of its whole batch of %d.", t.Batch)
	note(t.JoinedUS > 0, "This request was a repeat, which joined it after %s ms.", showMicroseconds(t.JoinedUS))
	note(t.Unanswered, "This request ran out of time.")
	note(kept.Missing != "", "There may be a longer wait: %s.", kept.Missing)
	note(t.TraceID != "", "Its trace is %s.", t.TraceID)
	return notes
}

func showMicroseconds(us int64) string { return fmt.Sprintf("%.3f", float64(us)/1000) }
