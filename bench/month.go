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
			if config.Program, err = buildBoreal(cmd.Context(), folder); err != nil {
				return err
			}
			return month.Compare(cmd.Context(), config, cmd.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.Days[0], "young", 1, "the `days` of history of the younger nation")
	flags.IntVar(&config.Days[1], "old", 30, "the `days` of history of the older")
	flags.StringVar(&config.Dir, "keep", "", "keep the histories in this `folder`, and use those that are there")
	flags.BoolVar(&onlyBuild, "only-build", false, "make the histories, and measure nothing")
	return command
}
