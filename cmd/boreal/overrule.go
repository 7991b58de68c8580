package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	root.AddCommand(atDesk(&cobra.Command{
		Use: "overrule REASON", Short: "Let a halted nation grant again", Args: cobra.ExactArgs(1),
		Long: `A nation halts when it is shown its own signature on something that its ledger
lacks. Either the ledger is an old copy, or a thief has its key.

Overrule only the second. A ledger that really is old would grant the same quota
twice, and take its satellites' word on lost orders for word on new ones. The
overruling lasts a mission day.

A nation is also halted by "boreal restore". Overrule that only if you know that
it did nothing after the backup was taken. It halts again, or refuses, if a
partner or a satellite shows otherwise.`,
	}, func(ctx context.Context, d *desk, args []string) error {
		status, err := d.Overrule(ctx, args[0])
		if err != nil {
			return err
		}
		if d.asJSON {
			return d.printJSON(status)
		}
		if status.Halted != "" {
			return fmt.Errorf("%s has halted again: %s", printable(status.Name), printable(status.Halted))
		}
		if status.OverruledUntil.IsZero() {
			_, err = fmt.Fprintf(d.out, "%s grants again, on your word that the backup lacks nothing.\n", printable(status.Name))
			return err
		}
		_, err = fmt.Fprintf(d.out, "%s grants again. Nothing halts it until %s.\n", printable(status.Name), showTime(status.OverruledUntil))
		return err
	}))
}
