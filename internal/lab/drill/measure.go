package drill

import (
	"context"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/usage"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/wire"
)

// watchMachine records what this machine does until ctx ends. accord is nil if none of it runs here.
func (d *drill) watchMachine(ctx context.Context, accord *launch.Accord) []record.Use {
	const mostReadings = 300
	every := max(2*time.Second, d.wall(d.workload.Header.Ends)/mostReadings)
	return usage.Watch(ctx, d.began, every, func() (replicas []usage.Replica) {
		if accord == nil {
			return nil
		}
		for _, p := range accord.Processes() {
			if p.Process.Role == wire.Replica && p.PID != 0 {
				replicas = append(replicas, usage.Replica{Nation: p.Process.Nation, Index: p.Process.Index, PID: p.PID})
			}
		}
		return replicas
	})
}

// measureMachine adds the drill's own machine to the record, when ctx ends.
func (d *drill) measureMachine(ctx context.Context) {
	machine := d.machine
	machine.Name, machine.DrillOnly, machine.Uses = "the drill's", d.local == nil, d.watchMachine(ctx, d.local)
	d.note(func(r *record.Record) { r.Machines = append(r.Machines, machine) })
}

// probeDisk times a flush in the folder where the Accord's disks will go.
func probeDisk(dir string) *time.Duration {
	if os.MkdirAll(dir, 0o700) != nil {
		return nil
	}
	return usage.Flush(dir)
}

// probeHosts returns the round trip to each machine of a spread.
func probeHosts(ctx context.Context, spread launch.Spread) []*time.Duration {
	trips := make([]*time.Duration, len(spread.Hosts))
	var probing sync.WaitGroup
	for i, host := range spread.Hosts {
		probing.Go(func() { trips[i] = usage.RoundTrip(ctx, net.JoinHostPort(host, strconv.Itoa(spread.Port))) })
	}
	probing.Wait()
	return trips
}

// mostTimed is how many orders in a wall second ask where their wait went. That doubles an answer's size,
// which would slow a drill that runs flat out.
const mostTimed = 1000

// chooseTimed marks the events that ask: all, or an even sample of a second that has too many.
func (d *drill) chooseTimed(events []workload.Event) []bool {
	timed := make([]bool, len(events))
	second := func(i int) time.Duration { return d.wall(events[i].At) / time.Second }
	for from, to := 0, 0; from < len(events); from = to {
		for to < len(events) && second(to) == second(from) {
			to++
		}
		for i := from; i < to; i += (to - from + mostTimed - 1) / mostTimed {
			timed[i] = true
		}
	}
	return timed
}

func recordedTiming(t *client.Timing) *record.Timing {
	if t == nil {
		return nil
	}
	timing := &record.Timing{Joined: time.Duration(t.JoinedUS) * time.Microsecond, Spans: make([]record.Span, len(t.Spans))}
	for i, s := range t.Spans {
		timing.Spans[i] = record.Span{Phase: string(s.Phase), Step: s.Step, Took: time.Duration(s.US) * time.Microsecond, Lender: s.Lender}
	}
	return timing
}
