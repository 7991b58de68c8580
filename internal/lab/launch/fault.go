package launch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/wire"
)

// A Fault is in force from when it is returned until it is undone.
type Fault struct {
	Processes []wire.Identity // those that it struck; none if it struck links
	undo      func() error
}

// Undo lifts the fault. A process that no other fault holds down is started
// again, but isn't waited for. A second call does nothing more.
func (f *Fault) Undo() error { return f.undo() }

func (a *Accord) startLinks() (err error) {
	if a.network, err = links.Start(a.Charter, a.config.Links); err != nil {
		return err
	}
	a.network.SetDistances(a.config.Distances.ReplicaRTT, a.config.Distances.StationRTT)
	if a.config.UnevenLinks == nil {
		return nil
	}
	for from := range a.Charter.Nations {
		for to := range a.Charter.Nations {
			if way := (links.Way{From: from, To: to}); from != to && err == nil {
				_, err = a.network.Slow([]links.Way{way}, a.config.UnevenLinks(way))
			}
		}
	}
	return err
}

// Cut leaves a group of nations, with their stations, reaching only each other.
func (a *Accord) Cut(nations []int, how links.Break) (*Fault, error) {
	ways, err := a.around(nations)
	if err != nil {
		return nil, err
	}
	return linkFault(a.network.Cut(ways, how))
}

// CutLink cuts the link between two nations, or only what from sends to to.
func (a *Accord) CutLink(from, to int, oneWay bool, how links.Break) (*Fault, error) {
	ways := []links.Way{{From: from, To: to}}
	if !oneWay {
		ways = append(ways, links.Way{From: to, To: from})
	}
	return linkFault(a.network.Cut(ways, how))
}

// Slow worsens the links between a group of nations and the rest, or every
// link if the group is empty.
func (a *Accord) Slow(nations []int, to links.Conditions) (*Fault, error) {
	ways, err := a.around(nations)
	if err != nil {
		return nil, err
	}
	if len(nations) == 0 {
		for nation := range a.Charter.Nations {
			ways = append(ways, links.Around([]int{nation}, len(a.Charter.Nations))...)
		}
	}
	return linkFault(a.network.Slow(ways, to))
}

func (a *Accord) around(nations []int) ([]links.Way, error) {
	for _, nation := range nations {
		if nation < 0 || nation >= len(a.Charter.Nations) {
			return nil, fmt.Errorf("the Accord has no nation %d", nation)
		}
	}
	return links.Around(nations, len(a.Charter.Nations)), nil
}

func linkFault(undo func(), err error) (*Fault, error) {
	if err != nil {
		return nil, err
	}
	return &Fault{undo: func() error { undo(); return nil }}, nil
}

// Kill sends SIGKILL, and returns when the target is dead.
func (a *Accord) Kill(ctx context.Context, t Target) (*Fault, error) {
	return a.killAnd(ctx, t, func(*process) error { return nil })
}

// Wipe kills the target and empties its disk.
func (a *Accord) Wipe(ctx context.Context, t Target) (*Fault, error) {
	return a.killAnd(ctx, t, func(p *process) error { return os.RemoveAll(p.dataDir) })
}

// Rollback kills the target and gives it the disk that it had in a snapshot.
func (a *Accord) Rollback(ctx context.Context, t Target, to *Snapshot) (*Fault, error) {
	return a.killAnd(ctx, t, to.restore)
}

func (a *Accord) killAnd(ctx context.Context, t Target, then func(*process) error) (*Fault, error) {
	return a.strike(ctx, t, func(p *process, by int) error {
		if p.kills += by; by < 0 {
			return nil
		}
		p.end(0)
		return then(p)
	})
}

// Pause sends SIGSTOP, and returns when the target has stopped. If it is down,
// it is paused as soon as it starts.
func (a *Accord) Pause(ctx context.Context, t Target) (*Fault, error) {
	return a.strike(ctx, t, func(p *process, by int) error {
		p.pauses += by
		return nil
	})
}

// Skew sets the target's mission clock off by a number of seconds, on top of
// any other skew.
func (a *Accord) Skew(ctx context.Context, t Target, byS float64) (*Fault, error) {
	const yearS = 365 * 24 * 3600
	if !(math.Abs(byS) <= yearS) {
		return nil, fmt.Errorf("the skew is %v s; it must be within a year", byS)
	}
	return a.strike(ctx, t, func(p *process, by int) error {
		p.skewS += float64(by) * byS
		return p.retime()
	})
}

// strike calls count with +1 for each process of the target, and with -1 to
// undo that. The process's lock is held.
func (a *Accord) strike(ctx context.Context, t Target, count func(p *process, by int) error) (*Fault, error) {
	targets, err := a.Resolve(ctx, t)
	if err != nil {
		return nil, err
	}
	// All at once, so that a whole nation fails together.
	apply := func(by int) error {
		errs := make([]error, len(targets))
		var striking sync.WaitGroup
		for i, t := range targets {
			p := a.hosts[t.Identity()]
			striking.Go(func() { errs[i] = p.change(func() error { return count(p, by) }) })
		}
		striking.Wait()
		return errors.Join(errs...)
	}
	fault := &Fault{undo: sync.OnceValue(func() error { return apply(-1) })}
	for _, t := range targets {
		fault.Processes = append(fault.Processes, t.Identity())
	}
	if err := apply(+1); err != nil {
		_ = fault.Undo() // the first error is the one to report
		return nil, err
	}
	return fault, nil
}
