package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

// A breaker injects every fault but a revocation, which goes through the API.
type breaker interface {
	// prepare comes when a rollback's old disk is to be copied, and at once for
	// any other fault.
	prepare(context.Context, *workload.Fault) (strike, error)
}

// A strike injects a fault. If that names the leader, it says which replica it hit.
type strike func(context.Context) (leader int, undo func() error, err error)

// suffer injects one fault when it is due, undoes it when its time is up, and records both. It
// undoes it early if breaking ends.
func (d *drill) suffer(ctx, breaking context.Context, at float64, f *workload.Fault) {
	name, _ := json.Marshal(f)
	hit := func(context.Context) (int, func() error, error) { return 0, d.revoke(ctx, at, f), nil }
	var noted record.Fault
	if !d.sleepUntil(breaking, d.wall(at-f.Age)) {
		return
	}
	if f.Do != workload.Revoke {
		var err error
		if hit, err = d.breaker.prepare(ctx, f); err != nil {
			d.mishap("could not prepare %s: %v", name, err)
			return
		}
	}
	if f.Do == workload.Rollback {
		noted.DiskFrom = d.now()
	}
	if !d.sleepUntil(breaking, d.wall(at)) {
		return
	}
	if at >= 0 { // a cut of the history is in force already
		noted.From = d.now()
	}
	leader, undo, err := hit(ctx)
	if err != nil {
		d.mishap("could not inject %s: %v", name, err)
		return
	}
	d.say("fault   %s", name)
	d.sleepUntil(breaking, d.wall(at+f.For))
	if err := undo(); err != nil {
		d.mishap("could not undo %s: %v", name, err)
	}
	noted.To = d.now()
	d.say("undone  %s", name)
	d.describe(&noted, f, leader)
	d.note(func(r *record.Record) { r.Faults = append(r.Faults, noted) })
}

func (d *drill) describe(noted *record.Fault, f *workload.Fault, leader int) {
	noted.Do, noted.Nations = f.Do, f.Nations
	switch {
	case f.Station != nil:
		noted.Stations = []int{*f.Station}
	case f.Satellite != nil:
		noted.Satellites = []int{*f.Satellite}
	case f.Nation != nil:
		noted.Nations = []int{*f.Nation}
	}
	if f.Replica == nil {
		return
	}
	for i := range d.charter.Nations[*f.Nation].Replicas {
		if *f.Replica == workload.All || int(*f.Replica) == i || *f.Replica == workload.Leader && i == leader {
			noted.Replicas = append(noted.Replicas, i)
		}
	}
}

// labBreaker breaks an Accord that the drill started.
type labBreaker struct{ accord *launch.Accord }

func (b labBreaker) prepare(ctx context.Context, f *workload.Fault) (strike, error) {
	var old *launch.Snapshot
	if f.Do == workload.Rollback {
		var err error
		if old, err = b.accord.Snapshot(ctx, targetOf(f)); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context) (leader int, undo func() error, err error) {
		target := targetOf(f)
		if f.Replica != nil && *f.Replica == workload.Leader {
			if leader, err = b.accord.LeaderOf(ctx, *f.Nation); errors.Is(err, launch.ErrNoLeader) {
				leader = 0 // other faults have left none, so any replica will do
			} else if err != nil {
				return 0, nil, err
			}
			target = launch.Replica(*f.Nation, leader)
		}
		fault, err := b.inject(ctx, f, target, old)
		if err != nil {
			return 0, nil, err
		}
		return leader, fault.Undo, nil
	}, nil
}

func (b labBreaker) inject(ctx context.Context, f *workload.Fault, target launch.Target, old *launch.Snapshot) (*launch.Fault, error) {
	switch f.Do {
	case workload.Cut:
		return b.accord.Cut(f.Nations, links.Silent)
	case workload.CutLink:
		return b.accord.CutLink(f.Nations[0], f.Nations[1], f.OneWay, links.Silent)
	case workload.Slow:
		return b.accord.Slow(f.Nations, conditions(workload.Link{RTTMs: f.RTTMs, MbitS: f.MbitS}))
	case workload.Kill:
		return b.accord.Kill(ctx, target)
	case workload.Pause:
		return b.accord.Pause(ctx, target)
	case workload.Wipe:
		return b.accord.Wipe(ctx, target)
	case workload.Skew:
		return b.accord.Skew(ctx, target, f.By)
	}
	fault, err := b.accord.Rollback(ctx, target, old)
	return fault, errors.Join(err, old.Discard())
}

func targetOf(f *workload.Fault) launch.Target {
	switch {
	case f.Station != nil:
		return launch.Station(*f.Station)
	case f.Satellite != nil:
		return launch.Satellite(*f.Satellite)
	case f.Replica == nil:
		return launch.Target{}
	case *f.Replica == workload.Leader:
		return launch.Leader(*f.Nation)
	case *f.Replica == workload.All:
		return launch.AllReplicas(*f.Nation)
	}
	return launch.Replica(*f.Nation, int(*f.Replica))
}

// commandBreaker has an operator's command break an Accord that runs elsewhere.
// The command gets a step (copy, do or undo) and the fault as JSON.
type commandBreaker struct {
	drill   *drill
	command string
}

func (b commandBreaker) prepare(ctx context.Context, f *workload.Fault) (strike, error) {
	if f.Do == workload.Rollback {
		if err := b.run(ctx, "copy", *f); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context) (leader int, undo func() error, err error) {
		named := *f
		if f.Replica != nil && *f.Replica == workload.Leader {
			leader = b.drill.desks[*f.Nation].lastLeader()
			named.Replica = new(workload.Replica(leader))
		}
		// The Accord outlives the drill, so even an interrupted drill undoes its faults.
		return leader, func() error { return b.run(context.WithoutCancel(ctx), "undo", named) }, b.run(ctx, "do", named)
	}, nil
}

func (b commandBreaker) run(ctx context.Context, step string, f workload.Fault) error {
	text, err := json.Marshal(f)
	if err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, "sh", "-c", b.command+` "$@"`, "sh", step, string(text)).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %.500s", err, output)
	}
	return nil
}

// lastLeader is the replica that most recently said that it leads.
func (k *desk) lastLeader() int {
	var newest record.Pulse
	for i := range k.pulses {
		if p := k.pulses[i].Load(); p != nil && p.Leader && p.Sent > newest.Sent {
			newest = *p
		}
	}
	return newest.Replica
}
