package audit

import (
	"sync"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// weighStalls judges the broken checks of deadlines anew, with the host's stalls as pauses of the whole Accord.
// A pause may cost time, and never a right answer, so no other check is told of them.
// Nor do they explain what never came: after a stall the drill waits longer and reads again, and what it still lacks is lost.
// The finding keeps the count of what the stalls explain, and has then neither held nor broken.
func (e *evidence) weighStalls(r *record.Record, findings []Finding) {
	if len(r.Run.Stalls) == 0 {
		return
	}
	paused := sync.OnceValue(func() *evidence {
		paused := gather(r, r.Run.Stalls...)
		paused.unpaused = e
		return paused
	})
	for i, c := range checks {
		if findings[i].Violations == 0 {
			continue
		}
		f := Finding{Check: c.name, Promise: c.promise}
		switch c.name {
		case "orders_end", "data_is_true", "partners_within_10s", "grants_run", "enough_happened", "transfers_are_whole":
			c.run(paused(), &f)
		case "endings_are_true", "cut_off_keeps_granting", "working_nations_grant", "refusals_name_the_missing":
			// Here they explain only a late answer, a refusal that may be tried again, and a doubt about a start's time.
			e.stalled, e.paused = paused().stalled, paused().paused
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
// It lasts a quarter longer than the stall, since the load has piled up meanwhile.
func (o *outages) pauseAll(stalls []record.Stall) {
	run := record.Run{Stalls: stalls}
	for _, s := range stalls {
		during := span{s.From, s.To}
		if run.Stalled(s.From-promised/2, s.To+promised/2) >= time.Second {
			during.to += restart + (s.To-s.From)/4
			o.paused = union(o.paused, spans{during})
		}
		o.stalled = union(o.stalled, spans{during})
	}
	for _, parts := range [][]spans{o.nationOut, o.nationUpset, o.nationShaken, o.stationOut, o.stationUpset} {
		for i := range parts {
			parts[i] = union(parts[i], o.paused)
		}
	}
}

// mayComeYet reports whether an order's answer was only late: it came, or others were still coming when the drill hung up.
func (e *evidence) mayComeYet(s *story) bool { return s.firstAnswer() != nil || e.Run.StillAnswering }

// forDelay is the evidence to judge a missed deadline by. It has the stalls only if the thing may have come later.
func (e *evidence) forDelay(cameLater bool) *evidence {
	if cameLater {
		return e
	}
	return e.unpaused
}

// putOffInAStall reports whether an order was told to wait or to try again while the host may have silenced whom it needed.
func (e *evidence) putOffInAStall(s *story, answer *record.Exchange) bool {
	o := answer.Order
	return o != nil && awaitsSomeone(o) && e.paused.touch(s.sent-promised, answer.Answered)
}
