package main

import (
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/platform/durable"
)

// addSlowDisk gives a replica's or a station's command the flag by which a drill adds a workload's fsync_ms.
// It works only on a trial's clock, so that a command line copied into service fails, and does not slow it.
func addSlowDisk(cmd *cobra.Command) {
	delay := cmd.Flags().Duration("flush-delay", 0, "in a trial, add this to every flush")
	cmd.Flags().Lookup("flush-delay").Hidden = true
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		switch {
		case *delay == 0:
			return nil
		case *delay < 0 || *delay > time.Second:
			return errors.New("--flush-delay must be from 0 to 1s")
		case !cmd.Flags().Changed("clock"):
			return errors.New("--flush-delay is only for trials, which have a --clock")
		}
		slog.Warn("every flush is slowed on purpose", "by", *delay)
		durable.DelayFlushes(*delay)
		return nil
	}
}
