package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/satellite"
	"accord.example/boreal/internal/world/charter"
)

func init() {
	runtime.LockOSThread() // satellite.BlockThaws needs the main thread
	root.AddCommand(satelliteCommand())
}

// prepareSatellite must come before any signal is caught, since the exec would forget it.
func prepareSatellite(args []string) error {
	if cmd, _, _ := root.Find(args); cmd.Parent() == root && cmd.Name() == "satellite" {
		return satellite.BlockThaws()
	}
	return nil
}

func satelliteCommand() *cobra.Command {
	var shared satellite.Config
	var names []string
	var charterPath, keyPath, keysDir, clockPath string
	cmd := &cobra.Command{
		Use:   "satellite",
		Short: "Run one or more simulated satellites",
		Long: `A satellite checks every command on board, runs it once, and reports to its owner.

It starts in safe mode, and runs nothing until a majority of nations have spoken
to it, or five of seven.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if keyPath != "" && len(names) > 1 {
				return errors.New("--key is for one satellite; for several, use --keys")
			}
			if shared.Thaws, err = satellite.WatchThaws(); err != nil {
				return err
			}
			stopProfile, err := profileCPU("satellite")
			if err != nil {
				return err
			}
			defer stopProfile()
			if shared.Clock, err = clock.Open(cmd.Context(), clockPath); err != nil {
				return err
			}
			if shared.Charter, err = charter.Load(charterPath); err != nil {
				return err
			}
			shrinkHeap()
			shared.Pad = new(satellite.Pad)
			fleet, ctx := errgroup.WithContext(cmd.Context())
			for _, name := range names {
				fleet.Go(func() error { return runSatellite(ctx, shared, name, keyPath, keysDir) })
			}
			return fleet.Wait()
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&charterPath, "charter", "", "the signed charter `file`")
	flags.StringSliceVar(&names, "satellite", nil, "the satellites' `numbers` or names, with commas between")
	flags.StringVar(&keyPath, "key", "", "the satellite's private key `file`")
	flags.StringVar(&keysDir, "keys", "", "a `folder` with NUMBER.key for each satellite")
	flags.StringVar(&shared.DataDir, "data", "", "the `folder` for their state")
	flags.StringVar(&shared.LogDir, "log-dir", "", "a `folder` outside --data for their logs of what ran")
	flags.StringVar(&clockPath, "clock", "", "a trial's clock `file` (default UTC)")
	flags.StringVar(&shared.TruthPath, "truth", "", "a trial's `file` of drift and burns (default: the charter's orbits, exactly)")
	needFlags(cmd, "charter", "satellite", "data")
	cmd.MarkFlagsOneRequired("key", "keys")
	cmd.MarkFlagsMutuallyExclusive("key", "keys")
	return cmd
}

func runSatellite(ctx context.Context, config satellite.Config, name, keyPath, keysDir string) (err error) {
	rosters, err := roster.InFile(config.Charter)
	if err != nil {
		return err
	}
	if config.Satellite, err = rosters.Charter().FindSatellite(name); err != nil {
		return err
	}
	if keyPath == "" {
		keyPath = filepath.Join(keysDir, fmt.Sprintf("%d.key", config.Satellite))
	}
	if config.Key, err = charter.LoadKey(keyPath); err != nil {
		return err
	}
	s, err := satellite.Open(config)
	if err != nil {
		return err
	}
	listener, err := s.Listen()
	if err != nil {
		return err
	}
	slog.Info("the satellite is up", "satellite", config.Satellite, "address", listener.Addr())
	return s.Run(ctx, listener)
}
