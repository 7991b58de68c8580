package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/controls"
	"accord.example/boreal/internal/lab/launch"
)

func init() { root.AddCommand(upCommand()) }

func upCommand() *cobra.Command {
	var config launch.Config
	config.Size.Physical = true
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole Accord on this machine",
		Long: `Run a whole Accord on this machine: every replica, station and satellite a
process of its own, with slow links between the nations.

The first run founds the Accord in its folder. Ctrl-C stops every process, and
the next run resumes with all that was saved. Mission time stands still in
between. The size and the fleet are fixed at founding; delete the folder to
start afresh.`,
		Example: `  boreal up
  boreal up --nations 3 --stations 6 --satellites 12 --speed 300`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range []string{"nations", "replicas", "stations", "satellites", "satellites-per-process", "speed"} {
				if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "0" {
					return fmt.Errorf("--%s must be above 0", name)
				}
			}
			return up(cmd.Context(), config, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Dir, "dir", cmp.Or(os.Getenv("BOREAL_DIR"), filepath.Dir(client.DefaultProfilePath)), "the `folder` for keys, data and logs ($BOREAL_DIR)")
	flags.IntVar(&config.Size.Nations, "nations", 0, "how many nations (default 7)")
	flags.IntVar(&config.Size.Replicas, "replicas", 0, "replicas a nation: 1, 3 or 5 (default 3)")
	flags.IntVar(&config.Size.Stations, "stations", 0, "how many ground stations (default 60)")
	flags.IntVar(&config.Size.Keepers, "keepers", 0, keepersUsage)
	flags.BoolVar(&config.CentreAlone, "centre-alone", false, "at founding: "+centreAloneUsage)
	flags.IntVar(&config.Size.Satellites, "satellites", 0, "how many satellites (default 240)")
	flags.Int64SliceVar(&config.Size.Shares, "shares", nil, "one whole `weight` a nation, such as 3,1,1; equal if left out")
	flags.Var((*fleetFlag)(&config.Size.Physical), "fleet", "at founding: "+fleetHelp)
	offerWords(cmd, "fleet", "physical", "reference")
	// launch.Config says what sharing a process gains, and why it is off.
	flags.IntVar(&config.SatellitesPerProcess, "satellites-per-process", 1, "raise this for a fleet of thousands")
	flags.Float64Var(&config.Speed, "speed", 60, "mission seconds to a real one")
	flags.DurationVar(&config.Links.RTT, "rtt", 80*time.Millisecond, "the round trip between two nations")
	flags.Float64Var(&config.Links.MbitS, "mbit", 100, "the cap on each link between two nations, in Mbit/s; 0 is none")
	flags.IntVar(&config.BasePort, "port", 7400, "the first of the ports to use; 0 finds free ones")
	return cmd
}

func up(ctx context.Context, config launch.Config, out io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	program := "boreal"
	if underGoRun() {
		program = "go run ./cmd/boreal"
		go whenOrphaned(ctx, cancel)
	} else if strings.ContainsRune(os.Args[0], filepath.Separator) {
		program = os.Args[0]
	}
	panel, err := controls.Listen()
	if err != nil {
		return err
	}
	defer panel.Close()

	screen := newUpScreen(out)
	config.Size.Nations = cmp.Or(config.Size.Nations, len(config.Size.Shares))
	// A person who types "in two hours" expects today's date.
	config.Size.Start = time.Now().Truncate(time.Hour)
	config.LabURL, config.OnProgress, config.Upgradable = panel.URL(), screen.progress, true
	config.OnCrash = func(crash launch.Crash) { screen.event(crash.Error() + "\nIt will be started again.") }
	screen.say("Starting the Accord in " + config.Dir)
	accord, err := launch.Start(ctx, config)
	if err == nil {
		if err = welcome(ctx, accord, panel.URL(), program, screen); err == nil {
			err = panel.Serve(ctx, accord, screen.event)
		}
		screen.say("\nStopping...")
		if err := accord.Stop(); err != nil {
			return err
		}
		screen.say(fmt.Sprintf(`Stopped at mission time %s. The next "up" carries on from there.`, missionTime(accord)))
	}
	// Ctrl-C also reaches a child that has only just been forked.
	if _, crashed := errors.AsType[launch.Crash](err); ctx.Err() != nil && (crashed || errors.Is(err, context.Cause(ctx))) {
		return nil
	}
	return err
}

func missionTime(accord *launch.Accord) string {
	return time.Unix(accord.Clock().Now(), 0).UTC().Format(time.RFC3339)
}

func underGoRun() bool {
	parent, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid()))
	return string(parent) == "go\n"
}

// whenOrphaned is for `go run`, which dies of SIGTERM without passing it on.
func whenOrphaned(ctx context.Context, stop func()) {
	defer stop()
	for parent, tick := os.Getppid(), time.Tick(100*time.Millisecond); os.Getppid() == parent; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}
