package main

import (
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
	command := &cobra.Command{
		Use:       "workload NAME",
		Short:     "Write a built-in workload for a drill",
		Long:      long.String(),
		Example:   "  boreal workload crisis --seed 7 > crisis.jsonl",
		Args:      cobra.ExactArgs(1),
		ValidArgs: workload.Names(),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Generate(args[0], seed)
			if err != nil {
				return err
			}
			return w.Write(cmd.OutOrStdout())
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 1, "chooses the orders, and whom the faults strike")
	return command
}
