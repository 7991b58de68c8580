package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	root.AddCommand(clientCommand(&cobra.Command{
		Use: "overrule REASON", Short: "Let a halted nation grant again, for a mission day", Args: cobra.ExactArgs(1),
		Long: `A nation halts when it is shown its own signature on something that its ledger
lacks. Either the ledger is an old copy, or a thief has its key.

Overrule only the second. A ledger that really is old would grant the same quota
twice, and take its satellites' word on lost orders for word on new ones.`,
	}, func(ctx context.Context, d *desk, args []string) error {
		status, err := d.Overrule(ctx, args[0])
		if err != nil {
			return err
		}
		if d.asJSON {
			return d.printJSON(status)
		}
		_, err = fmt.Fprintf(d.out, "%s grants again. Nothing halts it until %s.\n", printable(status.Name), showTime(status.OverruledUntil))
		return err
	}))
}
