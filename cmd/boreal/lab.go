package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/controls"
)

func init() { root.AddCommand(labCommand()) }

func labCommand() *cobra.Command {
	var request controls.Request
	var rtt time.Duration
	control := func(use, short string, args cobra.PositionalArgs) *cobra.Command {
		return &cobra.Command{Use: use, Short: short, Args: args, RunE: func(cmd *cobra.Command, nations []string) error {
			remote, err := findLab(cmd)
			if err != nil {
				return err
			}
			for _, nation := range nations {
				request.Nations = append(request.Nations, controls.Name(nation))
			}
			request.RTTMs = float64(rtt) / float64(time.Millisecond)
			done, err := remote.Do(cmd.Context(), cmd.Name(), request)
			if err == nil {
				cmd.Println(done)
			}
			return err
		}}
	}
	onProcess := func(use, short string) *cobra.Command {
		cmd := control(use, short, cobra.NoArgs)
		cmd.Flags().StringVarP((*string)(&request.Nation), "nation", "n", "", "a replica's `nation`, by name or number")
		cmd.Flags().StringVar((*string)(&request.Replica), "replica", "", "which replica: a `number`, leader (the default) or all")
		cmd.Flags().StringVar((*string)(&request.Station), "station", "", "a `station`, by name or number")
		cmd.Flags().StringVar((*string)(&request.Satellite), "satellite", "", "a `satellite`, by name or number")
		return cmd
	}

	cut := control("cut NATION...", "Leave these nations and their stations reaching only each other", cobra.MinimumNArgs(1))
	cut.Flags().BoolVar(&request.Link, "link", false, "cut only the link between two nations")
	cut.Flags().BoolVar(&request.OneWay, "one-way", false, "lose only what the first of two nations sends to the second")
	cut.Flags().BoolVar(&request.Reset, "reset", false, "reset connections; without this they fall silent")
	slow := control("slow [NATION...]", "Slow these nations' links to the rest, or every link", cobra.ArbitraryArgs)
	slow.Flags().DurationVar(&rtt, "rtt", 0, "the round trip, such as 500ms")
	slow.Flags().Float64Var(&request.MbitS, "mbit", 0, "the cap, in Mbit/s")
	crisis := control("crisis", "Send two minutes of orders, most from one nation for a few satellites", cobra.NoArgs)
	crisis.Flags().StringVarP((*string)(&request.Nation), "nation", "n", "", "the hungry `nation` (default the first)")
	burn := control("burn", "Change a satellite's true speed, and tell nobody", cobra.NoArgs)
	burn.Flags().StringVar((*string)(&request.Satellite), "satellite", "", "the `satellite`, by name or number")
	burn.Flags().Float64Var(&request.MS, "m-s", 0, "the change, in metres a second along its track")

	lab := commandGroup("lab", `Break and mend the Accord that "boreal up" is running`,
		cut, slow, crisis, burn, labStatusCommand(), labElementsCommand(),
		control("heal [NATION...]", "Undo the cuts and slowdowns that name these nations, or all", cobra.ArbitraryArgs),
		onProcess("kill", "Kill a process, and keep it down until restart"),
		onProcess("pause", "Freeze a process until resume"),
		onProcess("resume", "Wake a paused process, or all of them"),
		onProcess("restart", "Start a killed process, or all of them; one that is running is killed first"),
	)
	lab.Example = `  boreal lab cut Drevland
  boreal lab kill --nation 0 --replica leader
  boreal lab slow --rtt 500ms
  boreal lab heal; boreal lab restart`
	lab.PersistentFlags().String("profile", "", "the `file` that up wrote ($BOREAL_PROFILE; default "+client.DefaultProfilePath+")")
	return lab
}

func findLab(cmd *cobra.Command) (controls.Remote, error) {
	path := profilePath(cmd.Flag("profile").Value.String())
	profile, err := client.LoadProfile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", fmt.Errorf(`there is no profile at %s: run "boreal up" in this folder, or give --profile`, path)
	case err == nil && profile.LabURL == "":
		return "", fmt.Errorf(`the profile %s names no lab; use the profile.json that "boreal up" wrote`, path)
	}
	return controls.Remote(profile.LabURL), err
}

func labElementsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "elements", Short: "Print fresh elements of the whole fleet, as a tracking service would", Args: cobra.NoArgs,
		Example: "  boreal lab elements | boreal orbits load -",
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		remote, err := findLab(cmd)
		if err != nil {
			return err
		}
		text, err := remote.Elements(cmd.Context())
		if err == nil {
			cmd.Println(string(text))
		}
		return err
	}
	return cmd
}

func labStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show who leads, and what is broken", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		remote, err := findLab(cmd)
		if err != nil {
			return err
		}
		status, err := remote.Status(cmd.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(status)
		}
		showLabStatus(cmd.OutOrStdout(), status)
		return nil
	}
	return cmd
}

func showLabStatus(out io.Writer, status controls.Status) {
	fmt.Fprintf(out, "Mission time is %s, at %g times real speed. %d of %d processes are running.\n\n",
		status.MissionTime.Format(time.RFC3339), status.Speed, status.Running, status.Processes)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for n, nation := range status.Nations {
		fmt.Fprintf(table, "  %d\t%s", n, nation.Name)
		for _, replica := range nation.Replicas {
			state := "following"
			if !replica.Ready {
				state = replica.Waiting
			} else if replica.Leader {
				state = "leading"
			}
			fmt.Fprint(table, "\t", state)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	if len(status.Faults) > 0 || len(status.Crashes) > 0 || status.Crisis != nil {
		fmt.Fprintln(out)
	}
	for _, fault := range status.Faults {
		fmt.Fprintln(out, "Fault:", fault)
	}
	for _, crash := range status.Crashes {
		fmt.Fprintf(out, "Crash: %v at %s (%s); see %s\n", crash.Process, crash.Wall.Format(time.TimeOnly), crash.Status, crash.Log)
	}
	if c := status.Crisis; c != nil {
		when := "over"
		if c.Running {
			when = "under way"
		}
		fmt.Fprintf(out, "Crisis: %s, on satellites %s. %d granted (%d on borrowed quota), %d refused, %d unanswered.\n",
			when, showNumbers(c.Satellites, "none"), c.Granted, c.Borrowed, c.Refused, c.Unanswered)
	}
}
