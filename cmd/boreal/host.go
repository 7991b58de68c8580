package main

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/lab/drill"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/workload"
)

func init() { root.AddCommand(hostCommand()) }

// spreadFlags must be the same for the drill and for every machine.
type spreadFlags struct{ launch.Spread }

func (f *spreadFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.Hosts, "hosts", nil, "the machines that each run \"boreal host\": their `NAMES`, with commas between")
	flags.IntVar(&f.Port, "port", 7400, "the first of the ports that those machines use")
	flags.TimeVar(&f.Start, "start", time.Time{}, []string{time.RFC3339, time.DateTime + "Z07:00"}, "the `TIME` at which their mission clock starts, such as 2027-01-04T12:00:00Z")
	cmd.MarkFlagsRequiredTogether("hosts", "start")
}

func (f *spreadFlags) read() (launch.Spread, error) {
	switch f.Secret = os.Getenv("BOREAL_SECRET"); {
	case len(f.Secret) < 16:
		return f.Spread, errors.New("set BOREAL_SECRET to the same 16 or more random characters on every machine")
	case len(f.Hosts) == 0 || len(slices.Compact(slices.Sorted(slices.Values(f.Hosts)))) != len(f.Hosts):
		return f.Spread, errors.New("--hosts must name each machine once")
	}
	return f.Spread, nil
}

func hostCommand() *cobra.Command {
	var f spreadFlags
	options := drill.Options{Progress: os.Stderr}
	cmd := &cobra.Command{
		Use:   "host WORKLOAD",
		Short: "Run this machine's part of a drill's Accord",
		Long: `Run this machine's part of an Accord that is too large for one, until Ctrl-C.
Give every machine, and "boreal drill", the same --hosts, --start and BOREAL_SECRET.
Of the workload's file, only the header and the faults are needed here.
After a power loss, the same command rejoins the drill.`,
		Example: `  boreal host outline.jsonl --hosts a,b,c --self a --start 2027-01-04T12:00:00Z --data /var/tmp/trial
  boreal drill large --hosts a,b,c --start 2027-01-04T12:00:00Z --out trial`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			spread, err := f.read()
			if err != nil {
				return err
			}
			if !slices.Contains(spread.Hosts, spread.Self) {
				return errors.New("--self must be one of --hosts")
			}
			w, err := workload.ReadFile(args[0])
			if err != nil {
				return err
			}
			return drill.Host(cmd.Context(), w, spread, options)
		},
	}
	f.addTo(cmd)
	cmd.Flags().StringVar(&f.Self, "self", "", "the `NAME` of this machine among the hosts")
	cmd.Flags().StringVar(&options.DataDir, "data", "", "an empty `DIR` for the keys, disks and logs")
	// drill.Options says what this gains, and why it is off.
	cmd.Flags().DurationVar(&options.ElectionTimeout, "election-timeout", 0, "a longer election timeout for this machine's replicas, if it is very busy")
	needFlags(cmd, "hosts", "self", "data")
	return cmd
}
