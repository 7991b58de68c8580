package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func verifyKeepersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify", Short: "Rebuild the ledger from a keeper, and compare it with a replica's", Args: cobra.NoArgs,
		Long: `Have a replica rebuild the ledger from the base and the log at one keeper, and
compare every record with its own. It changes nothing, and waits up to an hour.`,
	}
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		if !cmd.Flags().Changed("timeout") {
			d.patience.Reset(time.Hour)
		}
		done, err := d.VerifyKeepers(ctx)
		if err != nil {
			return err
		} else if d.asJSON {
			return d.printJSON(done)
		}
		_, err = fmt.Fprintf(d.out, "Station %d gives the same %d records, from a base of %d kB and %d entries of the log, in %.1f s.\n",
			done.Station, done.Records, (done.BaseBytes+999)/1000, done.Entries, float64(done.TookMs)/1000)
		return err
	})
}
