package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"accord.example/boreal/internal/lab/workload"
)

func init() { root.AddCommand(workloadCommand()) }

const inServiceUsage = "give each nation the distances of service: replicas 15 ms apart, stations 20 to 600 ms away, and flushes 4 ms longer"

func workloadCommand() *cobra.Command {
	var long strings.Builder
	long.WriteString("Write a built-in workload to standard output, as JSON Lines that `boreal drill` can play.\n" +
		"The same name and seed always give the same file.\n\n")
	for _, builtin := range workload.Builtins() {
		fmt.Fprintf(&long, "  %-15s %s\n", builtin.Name, builtin.About)
	}
	var seed uint64
	var describe, inService bool
	var scale workload.Scale
	cmd := &cobra.Command{
		Use:       "workload NAME",
		Short:     "Write a built-in workload for a drill",
		Long:      long.String(),
		Example:   "  boreal workload crisis --seed 7 > crisis.jsonl",
		Args:      cobra.ExactArgs(1),
		ValidArgs: workload.Names(),
		RunE: func(cmd *cobra.Command, args []string) error {
			if describe {
				line, err := workload.Describe(args[0], seed)
				if err == nil {
					_, err = fmt.Fprintln(cmd.OutOrStdout(), line)
				}
				return err
			}
			w, err := generateAt(args[0], seed, scale, cmd.Flags())
			if err != nil {
				return err
			}
			if inService {
				w.Header.InService()
			}
			return w.Write(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seed, "seed", 1, "chooses the orders, and whom the faults strike")
	flags.BoolVar(&describe, "describe", false, "say in one line what the workload is like, instead of writing it")
	flags.BoolVar(&inService, "in-service", false, inServiceUsage)
	flags.IntVar(&scale.Nations, "nations", 0, "how many nations (large, world and world-small only)")
	flags.IntVar(&scale.Satellites, "satellites", 0, "how many satellites (large, world and world-small only)")
	flags.IntVar(&scale.Stations, "stations", 0, "how many stations (large, world and world-small only)")
	flags.Float64Var(&scale.PerHour, "per-hour", 0, "orders an hour at the peak (large, world and world-small only)")
	flags.Float64Var(&scale.Ends, "ends", 0, "its length in mission seconds (large, world and world-small only)")
	return cmd
}

// generateAt makes a built-in workload, with those parts of its size changed that flags have given.
func generateAt(name string, seed uint64, given workload.Scale, flags *pflag.FlagSet) (*workload.Workload, error) {
	world, isWorld := workload.Worlds[name]
	size, resized := cmp.Or(world.Scale, workload.Large), false
	for flag, take := range map[string]func(){
		"nations":    func() { size.Nations = given.Nations },
		"satellites": func() { size.Satellites = given.Satellites },
		"stations":   func() { size.Stations = given.Stations },
		"per-hour":   func() { size.PerHour = given.PerHour },
		"ends":       func() { size.Ends = given.Ends },
	} {
		if flags.Changed(flag) {
			resized = true
			take()
		}
	}
	switch world.Scale = size; {
	case !resized:
		return workload.Generate(name, seed)
	case isWorld:
		return world.Generate(seed)
	case name == "large":
		return size.Generate(seed)
	}
	return nil, errors.New("only large, world and world-small can be given another size")
}
