package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/lab/sim"
)

func init() { root.AddCommand(simulateCommand()) }

func simulateCommand() *cobra.Command {
	var first uint64
	var seeds int
	var story, asJSON, physical bool
	cmd := &cobra.Command{
		Use:   "simulate [FILE|NAME]",
		Short: "Run the rules through faults from a seed, or play a workload on them",
		Long: "Run the real ledger, lending, sealing and on-board rules of a small Accord on a simulated clock,\n" +
			"network and disks. Each seed brings its own charter, orders and faults, and always the same ones.\n" +
			"Then all is mended, and the record is audited. A failure prints the command that replays it.\n\n" +
			"Given a workload, play that instead, with the timing of real processes, and print a drill's report.\n" +
			"Work takes no time there, so the waits are those of the protocol alone. A nation is one machine.",
		Example: "  boreal simulate --seeds 300\n  boreal simulate --seed 42 --story | less\n  boreal simulate crisis\n  boreal simulate crisis --seed 100 --seeds 20",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if seeds < 1 || story && seeds > 1 {
				return errors.New("give --seeds of at least 1, and just 1 with --story")
			}
			if len(args) == 1 {
				if story || physical {
					return errors.New("--story and --physical are for runs without a workload")
				}
				if !cmd.Flags().Changed("seed") {
					first = 1
				}
				return simulateWorkload(cmd, args[0], first, seeds, asJSON)
			}
			if asJSON {
				return errors.New("--json is for a workload's report")
			}
			if !cmd.Flags().Changed("seed") {
				first = uint64(rand.Uint32())
			}
			out, run := cmd.OutOrStdout(), sim.Run
			if physical {
				run = sim.RunPhysical
			}
			results := sim.EachSeed(cmd.Context(), first, seeds, func(seed uint64) *sim.Result { return run(seed, nil) })
			if story {
				results = slices.Values([]*sim.Result{run(first, out)})
			}
			played, failed, tally := 0, 0, map[string]int{}
			for result := range results {
				played++
				for what, count := range result.Tally {
					tally[what] += count
				}
				if len(result.Failures) > 0 {
					failed++
					printFailures(out, result, seeds == 1)
				}
			}
			for _, what := range slices.Sorted(maps.Keys(tally)) {
				fmt.Fprintf(out, "%10d %s\n", tally[what], what)
			}
			if failed > 0 {
				return fmt.Errorf("%d of %d seeds failed", failed, played)
			}
			fmt.Fprintf(out, "%d of %d seeds passed, from %d on\n", played, seeds, first)
			return cmd.Context().Err()
		},
	}
	cmd.Flags().Uint64Var(&first, "seed", 0, "the first seed (default a random one, or 1 with a workload)")
	cmd.Flags().IntVar(&seeds, "seeds", 1, "how many seeds to run, counting up from the first")
	cmd.Flags().BoolVar(&story, "story", false, "tell each step of the run")
	cmd.Flags().BoolVar(&physical, "physical", false, "fly the physical fleet, with burns, blackouts and pilots that lie")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print only a workload's report as JSON, a line for each seed")
	return cmd
}

func printFailures(out io.Writer, result *sim.Result, all bool) {
	failures := result.Failures
	if !all {
		failures = failures[:1]
	}
	for _, f := range failures {
		fmt.Fprintf(out, "seed %d broke %s: %s\n", result.Seed, f.Check, f.What)
	}
	fmt.Fprintf(out, "  replay it with: %s\n", result.Replay())
}
