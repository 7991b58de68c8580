package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/platform/strict"
)

func init() {
	root.AddCommand(atDesk(&cobra.Command{
		Use: "set-time TIME REASON", Short: "Make the nation go by its replicas' clocks again", Args: cobra.ExactArgs(2),
		Long: `A nation does not follow its machines' clocks when they leap, unless most partners
confirm the leap, and never follows them back. This command makes it do either.

Mend the clocks first. TIME is what a clock that you trust shows now, such as
2027-01-01T14:30:00Z, and the replicas' clocks must be within five minutes of it.

Going back cancels the acknowledged orders that were granted at a later time.
Going forward expires the orders whose windows it passes.`,
	}, func(ctx context.Context, d *desk, args []string) error {
		now, err := strict.ParseTime(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a whole date and time, such as 2027-01-01T14:30:00Z", args[0])
		}
		status, err := d.SetTime(ctx, now, args[1])
		if err != nil {
			return err
		}
		if d.asJSON {
			return d.printJSON(status)
		}
		_, err = fmt.Fprintf(d.out, "The mission time of %s is now %s.\n", printable(status.Name), showTime(status.MissionTime))
		return err
	}))
}
