package month

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Config says what to compare.
type Config struct {
	Dir     string // keeps the histories, so that they are made only once
	Program string // boreal
	Days    [2]int // the ages of the young nation and the old
	// RetentionDays is how long ended orders are kept. They begin to go a horizon after that.
	RetentionDays int
}

func (c Config) sites() (sites [2]site) {
	for i, days := range c.Days {
		sites[i] = site{filepath.Join(c.Dir, fmt.Sprint("days-", days)), days, c.RetentionDays}
	}
	return sites
}

// Build makes the histories that are not there yet.
func Build(ctx context.Context, config Config) error {
	building, ctx := errgroup.WithContext(ctx)
	for _, s := range config.sites() {
		building.Go(func() error { return s.build(ctx) })
	}
	return building.Wait()
}

// Compare measures copies of the histories, and prints a table.
func Compare(ctx context.Context, config Config, out io.Writer) (err error) {
	var nations [2]*nation
	for i, s := range config.sites() {
		nations[i], err = s.start(ctx, config.Program)
		defer nations[i].stop()
		if err != nil {
			return err
		}
		summary, _ := os.ReadFile(s.path(summaryFile))
		fmt.Fprintf(out, "day %d: %s\n", s.days, summary)
	}
	growth, _ := os.ReadFile(nations[1].path(growthFile))
	fmt.Fprintf(out, "\n%s\n", growth)
	fmt.Fprintf(out, "%-38s %8s %8s ratio\n", "", fmt.Sprint("day ", config.Days[0]), fmt.Sprint("day ", config.Days[1]))
	row := func(name string, young, old float64) {
		fmt.Fprintf(out, "%-38s %8.2f %8.2f %5.2f\n", name, young, old, old/young)
	}

	for _, p := range probes {
		var waits [2][]time.Duration
		for turn := range 2 * p.times {
			began := time.Now()
			// Each replica in turn, since which of them leads is chance.
			if err := p.ask(ctx, nations[turn%2], turn%3); err != nil {
				return fmt.Errorf("%s, on day %d: %w", p.name, config.Days[turn%2], err)
			}
			waits[turn%2] = append(waits[turn%2], time.Since(began))
		}
		row(p.name, quantileMs(waits[0], 0.5), quantileMs(waits[1], 0.5))
	}

	var figures [2][]figure
	for i, n := range nations {
		if figures[i], err = n.measureFaults(ctx); err != nil {
			return err
		}
		n.stop()
		figures[i] = append(figures[i], figure{"peak memory, MiB", float64(n.peakKiB) / 1024},
			figure{"ledger on disk, MiB", n.diskMiB("raft")}, figure{"mirror on disk, MiB", n.diskMiB(mirrorDir)})
		if err := os.RemoveAll(n.run); err != nil {
			return err
		}
	}
	for i, young := range figures[0] {
		row(young.name, young.value, figures[1][i].value)
	}
	_, err = fmt.Fprintf(out, "Figures without a unit are medians in ms. A listing fetches %d items.\n", pageLength)
	return err
}

type figure struct {
	name  string
	value float64
}

func quantileMs(waits []time.Duration, part float64) float64 {
	slices.Sort(waits)
	return waits[int(part*float64(len(waits)-1))].Seconds() * 1000
}
