package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"accord.example/boreal/bench/reunion"
)

func reunionCommand() *cobra.Command {
	config := reunion.Config{Allowed: ourCores}
	command := &cobra.Command{
		Use:   "reunion",
		Short: "Time a nation's return to a large Accord, after three hours",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Cores < 1 || config.Percent < 1 || config.Percent > 100 {
				return errors.New("--cores must be at least 1, and --percent from 1 to 100")
			}
			if config.Dir, err = os.MkdirTemp("", "bench-reunion-"); err != nil {
				return err
			}
			defer os.RemoveAll(config.Dir)
			if config.Program == "" {
				if config.Program, err = buildBoreal(cmd.Context(), config.Dir); err != nil {
					return err
				}
			}
			return reunion.Measure(cmd.Context(), config, cmd.OutOrStdout())
		},
	}
	command.Flags().IntVar(&config.Cores, "cores", 2, "the `number` of cores for each replica, from the first that this process may use")
	command.Flags().IntVar(&config.Percent, "percent", 100, "the `share` of the three hours' orders and loans to catch up with")
	command.Flags().IntVar(&config.Booked, "booked", 0, "a `number` of further open orders that the partners have, half of them one nation's")
	command.Flags().IntVar(&config.Own, "own", 0, "first book this `number` of the nation's own orders, and stop a fifth of the stations")
	command.Flags().BoolVar(&config.Restart, "restart", false, "afterwards kill the replicas, and time their restart")
	command.Flags().BoolVar(&config.ClaimsOnly, "claims-only", false, "stop once the orders are in; the deeds are then reported as 0 s")
	command.Flags().StringVar(&config.Program, "program", "", "measure the boreal in this `file`, instead of building one")
	return command
}
