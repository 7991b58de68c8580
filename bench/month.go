package main

import (
	"errors"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"accord.example/boreal/bench/month"
)

func monthCommand() *cobra.Command {
	var config month.Config
	var onlyBuild bool
	command := &cobra.Command{
		Use:   "month",
		Short: "Compare a nation that has a month of history with one on its first day",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Days[0] < 1 || config.Days[1] <= config.Days[0] {
				return errors.New("--young must be at least 1, and --old more than that")
			}
			folder, err := os.MkdirTemp("", "bench-month-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(folder)
			if config.Dir == "" {
				config.Dir = folder
			}
			debug.SetGCPercent(400) // making history is mostly garbage
			if err := month.Build(cmd.Context(), config); err != nil || onlyBuild {
				return err
			}
			if config.Program == "" {
				if config.Program, err = buildBoreal(cmd.Context(), folder); err != nil {
					return err
				}
			}
			return month.Compare(cmd.Context(), config, cmd.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.Days[0], "young", 1, "the `days` of history of the younger nation")
	flags.IntVar(&config.Days[1], "old", 36, "the `days` of history of the older")
	flags.IntVar(&config.RetentionDays, "retention", 30, "the `days` for which ended orders are kept")
	flags.StringVar(&config.Dir, "keep", "", "keep the histories in this `folder`, and use those that are there")
	flags.StringVar(&config.Program, "program", "", "measure the boreal in this `file`, instead of building one")
	flags.BoolVar(&onlyBuild, "only-build", false, "make the histories, and measure nothing")
	return command
}
