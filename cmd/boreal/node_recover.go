package main

import (
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/web"
)

// nodeRecoverCommand takes all the flags of the command that runs a replica, so that an operator can copy them.
func nodeRecoverCommand(run *cobra.Command, files *nodeFiles, config *node.Config) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --data DIR",
		Short: "Make a replica's disk from the log that the nation's keepers hold",
		Long: `Use this when most replicas' disks are lost, or have gone back in time. It needs
a majority of the keepers, and no partner. The nation goes on under its mandate,
with every confirmed order, deed, campaign and token.

Stop the replicas, and move all their data folders away. Run this for one of
them, with the flags that it runs with. Then start them all.

Earlier replicas that still run confirm nothing more, and halt. So don't run it
while the nation is serving.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := files.read(config, new(web.Config)); err != nil {
				return err
			}
			config.Log = slog.Default()
			done, err := node.Recover(cmd.Context(), *config)
			if err != nil {
				return err
			}
			cmd.Printf("Recovered into %s the ledger of %s, from station %d's base of %d kB and %d entries of the log.\n",
				config.Dir, done.Time.Format(time.RFC3339), done.Station, (done.BaseBytes+999)/1000, done.Entries)
			cmd.Println("Start this replica, and the others with empty data folders.")
			return nil
		},
	}
	cmd.Flags().AddFlagSet(run.Flags())
	return cmd
}
