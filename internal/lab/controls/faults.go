package controls

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
)

const maxFaults = 1024

type kind string

const (
	cut    kind = "cut"
	slowed kind = "slowed"
	killed kind = "killed"
	paused kind = "paused"
)

// A fault is one that the panel holds, to undo when it is asked to.
type fault struct {
	*launch.Fault
	kind    kind
	what    string        // in words, which also tell it from every other
	nations []int         // if it struck links; none means all
	process launch.Target // if it didn't
}

// The functions of this file are called with the panel's lock held.

func (p *Panel) hold(f fault, strike func() (*launch.Fault, error)) (err error) {
	if slices.ContainsFunc(p.faults, func(held *fault) bool { return held.what == f.what }) {
		return nil
	}
	if len(p.faults) == maxFaults {
		return fmt.Errorf("there are %d faults already; undo some", maxFaults)
	}
	if f.Fault, err = strike(); err == nil {
		p.faults = append(p.faults, &f)
	}
	return err
}

// release undoes the faults that match, and returns them.
func (p *Panel) release(matches func(*fault) bool) (undone []*fault, err error) {
	p.faults = slices.DeleteFunc(p.faults, func(f *fault) bool {
		if !matches(f) {
			return false
		}
		undone, err = append(undone, f), errors.Join(err, f.Undo())
		return true
	})
	return undone, err
}

func (p *Panel) cut(_ context.Context, r Request) (string, error) {
	nations, err := r.nations(p.accord.Edition())
	if err != nil {
		return "", err
	}
	how, manner := links.Silent, ""
	if r.Reset {
		how, manner = links.Reset, ", with resets"
	}
	f := fault{kind: cut, nations: nations}
	switch {
	case (r.Link || r.OneWay) && len(nations) != 2:
		return "", errors.New("a link has two nations")
	case len(nations) == 0:
		return "", errors.New("name the nations to cut off")
	case r.OneWay:
		f.what = fmt.Sprintf("cut the link from %s to %s%s", p.names(nations[:1]), p.names(nations[1:]), manner)
	case r.Link:
		f.what = fmt.Sprintf("cut the link between %s%s", p.names(nations), manner)
	default:
		f.what = fmt.Sprintf("cut off %s%s", p.names(nations), manner)
		return f.what, p.hold(f, func() (*launch.Fault, error) { return p.accord.Cut(nations, how) })
	}
	return f.what, p.hold(f, func() (*launch.Fault, error) { return p.accord.CutLink(nations[0], nations[1], r.OneWay, how) })
}

func (p *Panel) slow(_ context.Context, r Request) (string, error) {
	nations, err := r.nations(p.accord.Edition())
	if err != nil {
		return "", err
	}
	var limits []string
	if r.RTTMs != 0 {
		limits = append(limits, fmt.Sprintf("a round trip of %g ms", r.RTTMs))
	}
	if r.MbitS != 0 {
		limits = append(limits, fmt.Sprintf("%g Mbit/s", r.MbitS))
	}
	if limits == nil {
		return "", errors.New("give a round trip, a cap in Mbit/s, or both")
	}
	which := "every link"
	if len(nations) > 0 {
		which = "the links of " + p.names(nations)
	}
	f := fault{kind: slowed, nations: nations, what: fmt.Sprintf("slowed %s to %s", which, list(limits))}
	to := links.Conditions{RTT: time.Duration(max(-1, min(1e9, r.RTTMs)) * float64(time.Millisecond)), MbitS: r.MbitS}
	return f.what, p.hold(f, func() (*launch.Fault, error) { return p.accord.Slow(nations, to) })
}

// heal undoes the cuts and slowdowns that name any of the nations, or all.
func (p *Panel) heal(_ context.Context, r Request) (string, error) {
	nations, err := r.nations(p.accord.Edition())
	if err != nil {
		return "", err
	}
	undone, err := p.release(func(f *fault) bool {
		named := slices.ContainsFunc(nations, func(n int) bool { return slices.Contains(f.nations, n) })
		return (f.kind == cut || f.kind == slowed) && (named || len(nations) == 0)
	})
	if len(undone) == 0 {
		return "found nothing to heal", nil
	}
	var whats []string
	for _, f := range undone {
		whats = append(whats, f.what)
	}
	return "healed: " + strings.Join(whats, "; "), err
}

func (p *Panel) kill(ctx context.Context, r Request) (string, error) {
	targets, err := p.strike(ctx, r, killed, p.accord.Kill)
	return "killed " + p.describe(targets...), err
}

func (p *Panel) pause(ctx context.Context, r Request) (string, error) {
	targets, err := p.strike(ctx, r, paused, p.accord.Pause)
	return "paused " + p.describe(targets...), err
}

func (p *Panel) resume(ctx context.Context, r Request) (string, error) {
	targets, err := p.revive(ctx, r, paused)
	if len(targets) == 0 {
		return "found nothing paused", err
	}
	return "resumed " + p.describe(targets...), err
}

// restart starts what was killed. If the request names only running processes,
// it stops them first.
func (p *Panel) restart(ctx context.Context, r Request) (string, error) {
	targets, err := p.revive(ctx, r, killed)
	if err == nil && len(targets) == 0 {
		if !r.namesProcess() {
			return "found nothing killed", nil
		}
		if r.Cleanly {
			targets, err = p.resolve(ctx, r, "leader")
			for _, t := range targets {
				err = errors.Join(err, p.accord.Replace(ctx, t, ""))
			}
		} else if targets, err = p.strike(ctx, r, killed, p.accord.Kill); err == nil {
			_, err = p.release(func(f *fault) bool { return f.kind == killed && slices.Contains(targets, f.process) })
		}
	}
	return "restarted " + p.describe(targets...), err
}

// strike holds a fault for each process, so that each can be undone alone.
func (p *Panel) strike(ctx context.Context, r Request, k kind, do func(context.Context, launch.Target) (*launch.Fault, error)) ([]launch.Target, error) {
	targets, err := p.resolve(ctx, r, "leader")
	for _, t := range targets {
		f := fault{kind: k, process: t, what: string(k) + " " + p.describe(t)}
		err = errors.Join(err, p.hold(f, func() (*launch.Fault, error) { return do(ctx, t) }))
	}
	return targets, err
}

// revive undoes one kind of fault on the processes named, or on all.
func (p *Panel) revive(ctx context.Context, r Request, k kind) (revived []launch.Target, err error) {
	var named []launch.Target
	if r.namesProcess() {
		if r.Replica == "leader" {
			r.Replica = "all" // whoever is meant has stopped leading since
		}
		if named, err = p.resolve(ctx, r, "all"); err != nil {
			return nil, err
		}
	}
	undone, err := p.release(func(f *fault) bool { return f.kind == k && (named == nil || slices.Contains(named, f.process)) })
	for _, f := range undone {
		revived = append(revived, f.process)
	}
	return revived, err
}

func (p *Panel) resolve(ctx context.Context, r Request, usual Name) ([]launch.Target, error) {
	target, err := r.target(p.accord.Edition(), usual)
	if err != nil {
		return nil, err
	}
	return p.accord.Resolve(ctx, target)
}

func (p *Panel) describe(targets ...launch.Target) string {
	var names []string
	for _, t := range targets {
		names = append(names, p.accord.Describe(t.Identity()))
	}
	return list(names)
}

func (p *Panel) names(nations []int) string {
	var names []string
	for _, nation := range nations {
		names = append(names, p.accord.Edition().Nations[nation].Name)
	}
	return list(names)
}

func list(items []string) string {
	if len(items) < 2 {
		return strings.Join(items, "")
	}
	return strings.Join(items[:len(items)-1], ", ") + " and " + items[len(items)-1]
}
