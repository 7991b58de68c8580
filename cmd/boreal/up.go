package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/controls"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

func init() { root.AddCommand(upCommand()) }

func upCommand() *cobra.Command {
	var config launch.Config
	var staleOrbits bool
	var orbitsPath, charterPath string
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole Accord on this machine",
		Long: `Run a whole Accord on this machine: every replica, station and satellite a
process of its own, with slow links between the nations.

Its imagers are optical or radar, and fly true orbits that drift from the
published ones. --orbits flies real satellites instead, and --charter any Accord.

The first run founds the Accord in its folder. Ctrl-C stops every process, and
the next run resumes with all that was saved. Mission time stands still in
between. The size is fixed at founding; delete the folder to start afresh.`,
		Example: `  boreal up
  boreal up --nations 3 --stations 6 --satellites 12 --speed 300
  boreal up --orbits earth-resources.tle`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			for _, name := range []string{"nations", "replicas", "stations", "satellites", "satellites-per-process", "speed"} {
				if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "0" {
					return fmt.Errorf("--%s must be above 0", name)
				}
			}
			config.Size.Nations, config.Size.Physical = cmp.Or(config.Size.Nations, len(config.Size.Shares)), true
			config.AnyPorts = !cmd.Flag("port").Changed
			// A person who types "in two hours" expects today's date.
			config.Size.Start = time.Now().Truncate(time.Hour)
			switch {
			case orbitsPath != "":
				config.Draft, err = draftOfOrbits(orbitsPath, config.Size)
			case charterPath != "":
				config.Draft, err = charter.LoadDraft(charterPath)
			}
			if err != nil {
				return err
			}
			return up(cmd.Context(), config, staleOrbits, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Dir, "dir", cmp.Or(os.Getenv("BOREAL_DIR"), filepath.Dir(client.DefaultProfilePath)), "the `folder` for keys, data and logs ($BOREAL_DIR)")
	flags.IntVar(&config.Size.Nations, "nations", 0, "how many nations (default 7)")
	flags.IntVar(&config.Size.Replicas, "replicas", 0, "replicas a nation: 1, 3 or 5 (default 3)")
	flags.IntVar(&config.Size.Stations, "stations", 0, "how many ground stations (default 60)")
	flags.IntVar(&config.Size.Satellites, "satellites", 0, "how many satellites (default 240)")
	flags.Int64SliceVar(&config.Size.Shares, "shares", nil, "one whole `weight` a nation, such as 3,1,1; equal if left out")
	flags.StringVar(&orbitsPath, "orbits", "", "a TLE or OMM `file` of the satellites to fly, as optical and radar imagers in turn")
	flags.StringVar(&charterPath, "charter", "", "a charter `file`, signed or not, to run with trial keys and this machine's addresses")
	flags.BoolVar(&staleOrbits, "stale-orbits", false, "let orbits age; without this, pilots publish fresh ones at each midnight of mission time")
	flags.IntVar(&config.SatellitesPerProcess, "satellites-per-process", 1, "raise this for a fleet of thousands")
	flags.Float64Var(&config.Speed, "speed", 60, "mission seconds to a real one")
	flags.DurationVar(&config.Links.RTT, "rtt", 80*time.Millisecond, "the round trip between two nations")
	flags.Float64Var(&config.Links.MbitS, "mbit", 100, "the cap on each link between two nations, in Mbit/s; 0 is none")
	flags.IntVar(&config.BasePort, "port", 7400, "the first of the ports to use; 0 finds free ones, and so does the default if it is taken")
	cmd.MarkFlagsMutuallyExclusive("orbits", "satellites")
	for _, name := range []string{"orbits", "nations", "replicas", "stations", "satellites", "shares"} {
		cmd.MarkFlagsMutuallyExclusive("charter", name)
	}
	return cmd
}

// draftOfOrbits lays out an Accord for the satellites of a file. Elements are true only for some
// days, so if the file is not of these days, mission time begins when it was made.
func draftOfOrbits(path string, size charter.Size) (*charter.Charter, error) {
	entries, err := readOrbits(path)
	if err != nil {
		return nil, err
	}
	newest := slices.MaxFunc(entries, func(a, b orbit.Entry) int { return a.Elements.Epoch.Compare(b.Elements.Epoch) }).Elements.Epoch
	if size.Start.Sub(newest).Abs() > 48*time.Hour {
		size.Start = newest.Truncate(time.Hour).Add(time.Hour)
	}
	size.Satellites = len(entries)
	c, err := charter.Draft(size)
	if err != nil {
		return nil, err
	}
	for i, entry := range entries {
		s := charter.NewSatellite(entry.Name, charter.Imaging, entry.Elements)
		s.Equip([...]charter.Sensor{charter.Optical, charter.Radar}[i%2])
		s.Pilot = c.Satellites[i].Pilot
		c.Satellites[i] = s
	}
	return c, nil
}

func up(ctx context.Context, config launch.Config, staleOrbits bool, out io.Writer) error {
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
	panel.StaleOrbits = staleOrbits

	screen := newUpScreen(out)
	config.LabURL, config.OnProgress, config.LinksInSubprocess = panel.URL(), screen.progress, true
	config.OnCrash = func(crash launch.Crash) { screen.event(crash.Error() + "\nIt will be started again.") }
	screen.say("Starting the Accord in " + config.Dir)
	accord, err := launch.Start(ctx, config)
	if err == nil {
		if err = welcome(ctx, accord, panel.URL(), program, screen); err == nil {
			go accord.FollowChanges(ctx, 2*time.Second, screen.event)
			go updateProfiles(ctx, accord, panel.URL())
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

// whenOrphaned calls stop when the parent process ends. It is for `go run`, which dies of SIGTERM
// without passing it on.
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
