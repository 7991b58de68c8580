package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

// Every machine reads the same faults from the workload, and by its own clock does its part of
// each: all of them cut their links, and each strikes the processes that it runs. Afterwards it
// tells the drill what it struck, so the record has what happened and not what was planned.

// An injectedFault is one machine's report of a fault that it injected into one process.
type injectedFault struct {
	Number int          `json:"number"` // of the fault, among hostFaults
	Fault  record.Fault `json:"fault"`
}

// hostFaults lists those that the machines inject. The rest go through the API.
func (d *drill) hostFaults() (events []workload.Event) {
	for _, e := range d.workload.Events {
		if e.Fault != nil && e.Fault.Do != workload.Revoke && !e.Fault.OfFlight() && d.played(e) {
			events = append(events, e)
		}
	}
	return events
}

func strikesProcesses(f *workload.Fault) bool { return targetOf(f) != launch.Target{} }

// partsHere returns a fault of links as it is, and any other as one for each process here that it may strike.
func partsHere(accord *launch.Accord, f *workload.Fault) (parts []*workload.Fault) {
	if f.Replica == nil || *f.Replica >= 0 {
		parts = []*workload.Fault{f}
	} else {
		for replica := range accord.Charter.Nations[*f.Nation].Replicas {
			part := *f
			part.Replica = new(workload.Replica(replica))
			parts = append(parts, &part)
		}
	}
	return slices.DeleteFunc(parts, func(f *workload.Fault) bool { return strikesProcesses(f) && !accord.Runs(targetOf(f)) })
}

// injectHere injects one part of an event's fault, and undoes it. It returns nil if it struck nothing.
func (d *drill) injectHere(ctx context.Context, accord *launch.Accord, e workload.Event, part *workload.Fault) (*record.Fault, error) {
	from, to := d.wall(e.At), d.wall(min(e.At+part.For, d.workload.Header.Ends))
	if e.At < 0 {
		from = historyWall(e.At) - 2*clockSlack
	}
	if to < d.now() || !d.sleepUntil(ctx, from-d.wall(part.Age)-clockSlack) {
		return nil, nil
	}
	hit, err := labBreaker{accord}.prepare(ctx, part)
	if err != nil {
		return nil, err
	}
	var noted record.Fault
	if part.Do == workload.Rollback {
		noted.DiskFrom = d.now()
	}
	// Every machine asks who leads before any strikes, or the successor would be struck too.
	d.sleepUntil(ctx, from-clockSlack)
	if r := e.Fault.Replica; r != nil && *r == workload.Leader && !d.desks[*part.Nation].standsForLeader(ctx, int(*part.Replica)) {
		return nil, nil
	}
	if !d.sleepUntil(ctx, from+clockSlack) {
		return nil, nil
	}
	noted.From = d.now()
	_, undo, err := hit(ctx)
	if err != nil {
		return nil, err
	}
	d.sleepUntil(ctx, to)
	err = undo()
	noted.To = d.now()
	d.describe(&noted, part, 0)
	return &noted, err
}

// standsForLeader reports whether a replica says that it leads. As on one machine, the first stands in if it knows of no leader.
func (k *desk) standsForLeader(ctx context.Context, replica int) bool {
	ctx, cancel := context.WithTimeout(ctx, glance)
	defer cancel()
	status, err := k.replicas[replica].Status(ctx)
	return err == nil && max(status.Raft.Leader, 0) == replica
}

// noteInjected merges all the machines' reports of each fault of processes into one entry of the record.
func (d *drill) noteInjected(r *record.Record, accounts []account) {
	r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return len(f.Replicas)+len(f.Stations)+len(f.Satellites) > 0 })
	whole := map[int]record.Fault{}
	for _, a := range accounts {
		for _, struck := range a.Struck {
			f := struck.Fault
			if other, ok := whole[struck.Number]; ok {
				f.From, f.To, f.DiskFrom = min(f.From, other.From), max(f.To, other.To), max(f.DiskFrom, other.DiskFrom)
				f.Replicas = slices.Sorted(slices.Values(slices.Concat(f.Replicas, other.Replicas)))
			}
			whole[struck.Number] = f
		}
	}
	for number, e := range d.hostFaults() {
		if f, ok := whole[number]; ok {
			f.From, f.To = max(0, f.From-clockSlack), f.To+clockSlack
			r.Faults = append(r.Faults, f)
		} else if strikesProcesses(e.Fault) {
			r.Mishaps = append(r.Mishaps, record.Mishap{At: d.wall(e.At), What: fmt.Sprintf("no machine injected the %s at t=%v", e.Fault.Do, time.Duration(e.At)*time.Second)})
		}
	}
}
