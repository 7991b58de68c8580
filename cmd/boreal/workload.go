package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/lab/workload"
)

func init() { root.AddCommand(workloadCommand()) }

func workloadCommand() *cobra.Command {
	var long strings.Builder
	long.WriteString("Write a built-in workload to standard output, as JSON Lines that `boreal drill` can play.\n" +
		"The same name and seed always give the same file.\n\n")
	for _, builtin := range workload.Builtins() {
		fmt.Fprintf(&long, "  %-15s %s\n", builtin.Name, builtin.About)
	}
	var seed uint64
	var describe bool
	scale := workload.Large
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
			var w *workload.Workload
			var err error
			switch {
			case scale == workload.Large:
				w, err = workload.Generate(args[0], seed)
			case args[0] == "large":
				w, err = scale.Generate(seed)
			default:
				err = errors.New("only large can be given another size")
			}
			if err != nil {
				return err
			}
			return w.Write(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seed, "seed", 1, "chooses the orders, and whom the faults strike")
	flags.BoolVar(&describe, "describe", false, "say in one line what the workload is like, instead of writing it")
	flags.IntVar(&scale.Nations, "nations", scale.Nations, "for large: how many nations")
	flags.IntVar(&scale.Satellites, "satellites", scale.Satellites, "for large: how many satellites")
	flags.IntVar(&scale.Stations, "stations", scale.Stations, "for large: how many stations")
	flags.Float64Var(&scale.PerHour, "per-hour", scale.PerHour, "for large: orders an hour")
	flags.Float64Var(&scale.Ends, "ends", scale.Ends, "for large: its length, in mission seconds")
	return cmd
}
