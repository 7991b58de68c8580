package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/client"
)

// drainWithin bounds what Drain adds to a stop.
const drainWithin = 5 * time.Second

// Drain begins an upgrade of every nation with no program installed, so that the replicas exit with their logs drained.
// A later release can then resume the folder, as well as this one. Only Stop may follow.
func (a *Accord) Drain() error {
	if !a.config.Upgradable {
		return errNotUpgradable
	}
	a.draining.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), drainWithin)
	defer cancel()
	failures := make([]error, len(a.Charter.Nations))
	var nations sync.WaitGroup
	for nation := range failures {
		nations.Go(func() {
			if err := a.drain(ctx, nation); err != nil {
				failures[nation] = fmt.Errorf("nation %d: %w", nation, err)
			}
		})
	}
	nations.Wait()
	return errors.Join(append(failures, os.RemoveAll(a.folder.path(programsDir)))...)
}

func (a *Accord) drain(ctx context.Context, nation int) error {
	var replicas []*process
	for replica, state := range a.Readiness(ctx, nation) {
		if !state.Ready {
			return fmt.Errorf("replica %d is not ready", replica)
		}
		replicas = append(replicas, a.hosts[Replica(nation, replica).Identity()])
	}
	for _, p := range replicas {
		if err := os.Remove(p.program()); err != nil {
			return err
		}
	}
	desk, err := client.New(client.Config{Endpoints: a.APIs(nation), Token: a.Token(nation)})
	if err != nil {
		return err
	}
	defer desk.Close()
	ctx, cancel := context.WithCancel(ctx)
	var call sync.WaitGroup
	call.Go(func() { _, _ = desk.Upgrade(ctx) }) // if it works, no replica is left to answer
	defer call.Wait()
	defer cancel()
	if poll(ctx, func() bool {
		return !slices.ContainsFunc(replicas, func(p *process) bool { return p.status().PID != 0 })
	}) != nil {
		return fmt.Errorf("its replicas did not stop within %v", drainWithin)
	}
	return nil
}
