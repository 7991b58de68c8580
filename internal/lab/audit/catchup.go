package audit

import (
	"iter"
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// CatchUp is about the slowest return of a link.
type CatchUp struct {
	// CatchUpS ends when every working replica on each side has all that the
	// other side had published at the link's return.
	CatchUpS float64 `json:"catch_up_s"`
	// These compare orders' waits before and during that catch-up. They cover all nations'
	// orders, scored or not, except those that were queued. Before has the orders that were due
	// in the 10 s before the return, and answered by then. During has those of them that were
	// answered later, and all that were due from the return until the catch-up was over.
	BeforeP99Ms float64 `json:"before_catch_up_p99_ms"`
	BeforeN     int     `json:"before_catch_up_n"`
	DuringP99Ms float64 `json:"during_catch_up_p99_ms"`
	DuringN     int     `json:"during_catch_up_n"`
	// LaggardMs is During at the nation that was slowest to catch up. Its orders
	// may be too few to move the p99 of all.
	LaggardMs Waits `json:"laggard_during_catch_up_ms"`
}

// A chase is one replica's catching up with one partner's claims.
type chase struct {
	span
	observer, replica, owner int
	afterCut                 bool // it began at a link's return, and not at a nation's
}

// chases yields one for each working replica, every time that it can hear from a partner again.
func (e *evidence) chases() iter.Seq[chase] {
	return func(yield func(chase) bool) {
		for owner := range e.pulses {
			published := e.published(owner)
			for observer := range e.pulses {
				for from, afterCut := range e.reunions(owner, observer) {
					for replica := range e.Charter.Nations[observer].Replicas {
						c := chase{span{from, from}, observer, replica, owner, afterCut}
						if c.to = e.caughtUp(c, published.lengthAt(from)); !yield(c) {
							return
						}
					}
				}
			}
		}
	}
}

// reunions yields when news could travel between two nations again, and whether a cut ended then.
func (e *evidence) reunions(a, b int) iter.Seq2[time.Duration, bool] {
	return func(yield func(time.Duration, bool) bool) {
		cuts, apart := cutBetween(e.Faults, a, b), e.apart[a][b]
		for _, cut := range cuts {
			if !apart.touch(cut.to, cut.to) && !yield(cut.to, true) {
				return
			}
		}
		for _, out := range apart {
			if a != b && !slices.ContainsFunc(cuts, func(cut span) bool { return cut.to == out.to }) && !yield(out.to, false) {
				return
			}
		}
	}
}

// caughtUp returns when a replica first showed that it had a partner's claims up to a position.
// If it never showed that, the result is how long it is known to have failed to: until a new
// fault struck or the final reading began, whichever came first, or until its last undisturbed
// pulse if that was later.
func (e *evidence) caughtUp(c chase, position uint64) time.Duration {
	pulses := e.pulses[c.observer]
	if !slices.ContainsFunc(pulses, func(p *record.Pulse) bool { return p.Replica == c.replica }) {
		return c.from // nobody watched it
	}
	struck := never
	if later := union(e.apart[c.owner][c.observer], e.replicaOut[[2]int{c.observer, c.replica}]).after(c.from); len(later) > 0 {
		struck = later[0].from
	}
	// A look under way may run into the fault.
	waited := max(c.from, min(struck-time.Second, e.Run.Read))
	for _, p := range pulses[sort.Search(len(pulses), func(i int) bool { return pulses[i].Answered >= c.from }):] {
		switch {
		case p.Answered >= struck:
			return waited
		case p.Replica != c.replica || p.Sent < c.from:
		case p.Claims[c.owner] >= position:
			return p.Answered
		default:
			waited = max(waited, p.Answered)
		}
	}
	return waited
}

func (e *evidence) catchUp(fates []Fate) CatchUp {
	var slowest chase
	for c := range e.chases() {
		if c.afterCut && c.to-c.from > slowest.to-slowest.from {
			slowest = c
		}
	}
	if slowest == (chase{}) {
		return CatchUp{}
	}
	var before, during, laggard []time.Duration
	for _, fate := range fates {
		switch {
		case fate.Class == Queued || fate.Due < slowest.from-promised || fate.Due >= slowest.to:
		case fate.Due+fate.Wait < slowest.from:
			before = append(before, fate.Wait)
		default:
			if during = append(during, fate.Wait); fate.Nation == slowest.observer {
				laggard = append(laggard, fate.Wait)
			}
		}
	}
	return CatchUp{
		CatchUpS:    inSeconds(slowest.to - slowest.from),
		BeforeP99Ms: SumUp(before).P99, BeforeN: len(before),
		DuringP99Ms: SumUp(during).P99, DuringN: len(during), LaggardMs: SumUp(laggard),
	}
}
