package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/lab/drill"
	"accord.example/boreal/internal/lab/sim"
)

// A simulation is how one seed of a workload went.
type simulation struct {
	Seed uint64 `json:"seed"`
	*drill.Report
	IgnoredFaults map[string]int `json:"ignored_faults,omitempty"`
	err           error
}

func simulateSeed(name string, seed uint64) (s simulation) {
	s.Seed = seed
	w, err := findWorkload(name, seed)
	var played *sim.Played
	if err == nil {
		played, err = sim.Play(filepath.Base(name), w, seed)
	}
	if err == nil {
		s.IgnoredFaults = played.Ignored
		s.Report, err = played.Judge()
	}
	s.err = err
	return s
}

func simulateWorkload(cmd *cobra.Command, name string, first uint64, seeds int, asJSON bool) error {
	debug.SetGCPercent(200) // most of the heap is the record, which only grows
	stopProfile, err := profileCPU("simulate")
	if err != nil {
		return err
	}
	defer stopProfile()
	out, table := cmd.OutOrStdout(), new(seedTable)
	played, failed := 0, 0
	for s := range sim.EachSeed(cmd.Context(), first, seeds, func(seed uint64) simulation { return simulateSeed(name, seed) }) {
		switch {
		case s.err != nil:
			return fmt.Errorf("seed %d: %w", s.Seed, s.err)
		case asJSON:
			err = json.NewEncoder(out).Encode(s)
		case seeds == 1:
			err = s.WriteText(out)
		default:
			table.add(out, s)
		}
		if err != nil {
			return err
		}
		for _, what := range slices.Sorted(maps.Keys(s.IgnoredFaults)) {
			cmd.PrintErrf("seed %d: left out %d faults that can't be simulated: %s\n", s.Seed, s.IgnoredFaults[what], what)
		}
		if played++; s.Violations > 0 {
			failed++
		}
	}
	table.sumUp(out)
	if failed > 0 {
		return fmt.Errorf("%d of %d seeds broke a promise", failed, played)
	}
	return cmd.Context().Err()
}

// seedColumns are the figures of a seed's line.
var seedColumns = []struct {
	name, format string
	moreIsBetter bool
	of           func(*drill.Report) float64
}{
	{"orders", "%11.0f", false, func(r *drill.Report) float64 { return float64(r.Orders) }},
	{"needless %", "%11.3f", false, func(r *drill.Report) float64 { return 100 * r.NeedlessPart }},
	{"fill %", "%11.2f", true, func(r *drill.Report) float64 { return 100 * r.Fill.Overall }},
	{"hot %", "%11.2f", true, func(r *drill.Report) float64 { return 100 * r.Fill.Hot }},
	{"nation %", "%11.2f", true, func(r *drill.Report) float64 { return 100 * r.Fill.WorstNation }},
	{"ran %", "%11.2f", true, func(r *drill.Report) float64 { return 100 * r.Ran }},
	{"p99 ms", "%11.1f", false, func(r *drill.Report) float64 { return r.WaitMs.PooledP99 }},
	{"waited %", "%11.2f", false, func(r *drill.Report) float64 { return 100 * r.Waited }},
	{"deeds", "%11.0f", false, func(r *drill.Report) float64 { return float64(r.Deeds) }},
	{"asks", "%11.0f", false, func(r *drill.Report) float64 { return float64(r.Asks) }},
	{"violations", "%11.0f", false, func(r *drill.Report) float64 { return float64(r.Violations) }},
}

// A seedTable prints a line for each seed, and keeps each column's values for the summary.
type seedTable struct{ columns [][]float64 }

func (t *seedTable) add(out io.Writer, s simulation) {
	if t.columns == nil {
		t.columns = make([][]float64, len(seedColumns))
		fmt.Fprintf(out, "%-10s", "seed")
		for _, c := range seedColumns {
			fmt.Fprintf(out, "%11s", c.name)
		}
		fmt.Fprintln(out)
	}
	fmt.Fprintf(out, "%-10d", s.Seed)
	for i, c := range seedColumns {
		t.columns[i] = append(t.columns[i], c.of(s.Report))
		fmt.Fprintf(out, c.format, c.of(s.Report))
	}
	fmt.Fprintln(out)
}

// sumUp prints the values that half of the seeds, 19 in 20, and all are at least as good as.
func (t *seedTable) sumUp(out io.Writer) {
	if t.columns == nil {
		return
	}
	for _, row := range []struct {
		name    string
		percent int
	}{{"median", 50}, {"1 in 20", 95}, {"worst", 100}} {
		fmt.Fprintf(out, "%-10s", row.name)
		for i, c := range seedColumns {
			bestFirst := slices.Sorted(slices.Values(t.columns[i]))
			if c.moreIsBetter {
				slices.Reverse(bestFirst)
			}
			fmt.Fprintf(out, c.format, bestFirst[(len(bestFirst)*row.percent+99)/100-1])
		}
		fmt.Fprintln(out)
	}
}
