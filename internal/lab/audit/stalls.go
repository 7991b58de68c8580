package audit

import (
	"sync"

	"accord.example/boreal/internal/lab/record"
)

// weighStalls judges the broken checks of deadlines anew, with the host's stalls as pauses of the whole Accord.
// A pause may cost time, and never a right answer, so no other check is told of them.
// The finding keeps the count of what the stalls explain.
func (e *evidence) weighStalls(r *record.Record, findings []Finding) {
	paused := sync.OnceValue(func() *evidence { return gather(r, r.Run.Stalls...) })
	for i, c := range checks {
		if len(e.Run.Stalls) == 0 || findings[i].Violations == 0 {
			continue
		}
		f := Finding{Check: c.name, Promise: c.promise}
		switch c.name {
		case "orders_end", "data_is_true", "partners_within_10s", "grants_run", "enough_happened":
			c.run(paused(), &f)
		case "endings_are_true": // where they explain only a doubt about a start's time
			e.stalled = paused().stalled
			c.run(e, &f)
		default:
			continue
		}
		if f.Stalled = findings[i].Violations - f.Violations; f.Stalled > 0 {
			findings[i] = f
		}
	}
}

// pauseAll puts every replica and station out of order for the stalls. Satellites are left in order, since one that
// was out may cut its work short. Their checks look at the stalls themselves.
func (o *outages) pauseAll(r *record.Record, stalls []record.Stall) {
	for _, s := range stalls {
		o.stalled = union(o.stalled, spans{{s.From, s.To + restart}})
	}
	for _, parts := range [][]spans{o.nationOut, o.nationUpset, o.nationShaken, o.stationOut, o.stationUpset} {
		for i := range parts {
			parts[i] = union(parts[i], o.stalled)
		}
	}
	for i, nation := range r.Charter.Nations {
		for replica := range nation.Replicas {
			o.replicaOut[[2]int{i, replica}] = union(o.replicaOut[[2]int{i, replica}], o.stalled)
		}
	}
}
