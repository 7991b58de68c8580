package audit

import (
	"sync"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// weighStalls judges the broken checks of deadlines anew, with the host's stalls as pauses of the whole Accord.
// A pause may cost time, and never a right answer, so no other check is told of them.
// The finding keeps the count of what the stalls explain.
//
// Stalls that cover half of a run explain nothing, since too little would be left to judge.
func (e *evidence) weighStalls(r *record.Record, findings []Finding) {
	var host outages
	host.pauseAll(r.Run.Stalls)
	var covered time.Duration
	for _, s := range intersect(host.stalled, spans{{0, r.Run.Read}}) {
		covered += s.to - s.from
	}
	if covered == 0 || 2*covered >= r.Run.Read-r.Run.Upgraded {
		return
	}
	paused := sync.OnceValue(func() *evidence { return gather(r, r.Run.Stalls...) })
	for i, c := range checks {
		if findings[i].Violations == 0 {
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

// pauseAll puts every nation and station out of order for the stalls. Satellites are left in order, since one that
// was out may cut its work short. Their checks look at the stalls themselves.
//
// An outage begins each deadline anew. So stalls count as one only where they come to a second in ten.
func (o *outages) pauseAll(stalls []record.Stall) {
	var paused spans
	for _, s := range stalls {
		var nearby time.Duration
		for _, other := range stalls {
			nearby += max(0, min(other.To, s.To+promised/2)-max(other.From, s.From-promised/2))
		}
		during := span{s.From, s.To}
		if nearby >= time.Second {
			during.to += restart
			paused = union(paused, spans{during})
		}
		o.stalled = union(o.stalled, spans{during})
	}
	for _, parts := range [][]spans{o.nationOut, o.nationUpset, o.nationShaken, o.stationOut, o.stationUpset} {
		for i := range parts {
			parts[i] = union(parts[i], paused)
		}
	}
}
