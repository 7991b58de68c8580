package month

import (
	"context"
	"errors"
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
}

func (c Config) sites() (sites [2]site) {
	for i, days := range c.Days {
		sites[i] = site{filepath.Join(c.Dir, fmt.Sprint("days-", days)), days}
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
	fmt.Fprintf(out, "%-30s %8s %8s ratio\n", "", fmt.Sprint("day ", config.Days[0]), fmt.Sprint("day ", config.Days[1]))
	row := func(name string, young, old float64) {
		fmt.Fprintf(out, "%-30s %8.2f %8.2f %5.2f\n", name, young, old, old/young)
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
		if figures[i], err = n.suffer(ctx); err != nil {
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

// suffer empties one replica while orders go on, and then crashes all three.
func (n *nation) suffer(ctx context.Context) ([]figure, error) {
	status, err := n.desks[0].Status(ctx)
	if err != nil {
		return nil, err
	}
	leader := max(status.Raft.Leader, 0)
	victim := (leader + 1) % len(n.replicas)
	calm, endCalm := context.WithTimeout(ctx, 3*time.Second)
	defer endCalm()
	before, err := n.keepOrdering(ctx, leader, calm.Done())
	if err != nil {
		return nil, err
	}

	n.kill(n.replicas[victim])
	if err := os.RemoveAll(n.own(replicaName(victim))); err != nil {
		return nil, err
	}
	began, caughtUp := time.Now(), make(chan struct{})
	var catchingUp error
	go func() {
		defer close(caughtUp)
		if catchingUp = n.startReplica(victim); catchingUp == nil {
			catchingUp = n.awaitGrant(ctx, victim)
		}
	}()
	meanwhile, err := n.keepOrdering(ctx, leader, caughtUp)
	<-caughtUp
	catchUp := time.Since(began)
	if err := errors.Join(err, catchingUp); err != nil {
		return nil, err
	}

	for _, process := range n.replicas {
		n.kill(process)
	}
	began = time.Now()
	for i := range n.replicas {
		err = errors.Join(err, n.startReplica(i))
	}
	for i := 0; err == nil && i < len(n.replicas); i++ {
		err = n.awaitGrant(ctx, i)
	}
	return []figure{
		{"an empty replica grants, s", catchUp.Seconds()},
		{"  orders before, p99 ms", quantileMs(before, 0.99)},
		{"  orders meanwhile, p99 ms", quantileMs(meanwhile, 0.99)},
		{"  orders meanwhile, worst ms", quantileMs(meanwhile, 1)},
		{"all grant after a crash, s", time.Since(began).Seconds()},
	}, err
}

// keepOrdering sends 200 orders a second, and counts each wait from when the order
// was due, so that a stall shows in all that it held up.
func (n *nation) keepOrdering(ctx context.Context, replica int, until <-chan struct{}) ([]time.Duration, error) {
	const gap = 5 * time.Millisecond
	var waits []*time.Duration
	var sending errgroup.Group
	for due := time.Now(); ; due = due.Add(gap) {
		wait := new(time.Duration)
		waits = append(waits, wait)
		sending.Go(func() error {
			defer func() { *wait = time.Since(due) }()
			return n.order(ctx, replica)
		})
		select {
		case <-time.After(time.Until(due.Add(gap))):
		case <-until:
			err, all := sending.Wait(), make([]time.Duration, len(waits))
			for i, wait := range waits {
				all[i] = *wait
			}
			return all, err
		}
	}
}
