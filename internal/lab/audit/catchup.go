package audit

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// CatchUp is about the slowest return of a link or a nation.
type CatchUp struct {
	// CatchUpS ends when every working replica on each side has all that the
	// other side had published at the return.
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

// A Return is one moment at which a link or a nation came back, and its slowest catch-up.
type Return struct {
	AtS      float64 `json:"at_s"` // wall time since the run began
	CatchUpS float64 `json:"catch_up_s"`
	// Laggard was the last nation to have all of a partner's claims, and Partner that partner.
	Laggard int `json:"laggard"`
	Partner int `json:"partner"`
}

// A catchUpSpan is one replica's catching up with one partner's claims.
type catchUpSpan struct {
	span
	observer, replica, owner int
}

// catchUpSpans yields one for each working replica, every time that it can hear from a partner again.
func (e *evidence) catchUpSpans() iter.Seq[catchUpSpan] {
	return func(yield func(catchUpSpan) bool) {
		for owner := range e.pulses {
			published := e.published(owner)
			for observer := range e.pulses {
				for _, from := range e.reunions(owner, observer) {
					for replica := range e.Charter.Nations[observer].Replicas {
						c := catchUpSpan{span{from, from}, observer, replica, owner}
						if c.to = e.caughtUp(c, published.lengthAt(from)); !yield(c) {
							return
						}
					}
				}
			}
		}
	}
}

// reunions returns when news could travel between two nations again, or travel directly again.
func (e *evidence) reunions(a, b int) (times []time.Duration) {
	for _, out := range slices.Concat(cutBetween(e.Faults, a, b), e.apart[a][b]) {
		if a != b && out.to != never && !e.apart[a][b].touch(out.to, out.to) && !slices.Contains(times, out.to) {
			times = append(times, out.to)
		}
	}
	return times
}

// caughtUp returns when a replica first showed that it had a partner's claims up to a position.
// If it never showed that, the result is how long it is known to have failed to: until a new
// fault struck or the final reading began, whichever came first, or until its last undisturbed
// pulse if that was later.
func (e *evidence) caughtUp(c catchUpSpan, position uint64) time.Duration {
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

func (e *evidence) slowestCatchUp() (slowest catchUpSpan) {
	for c := range e.catchUpSpans() {
		if c.to-c.from > slowest.to-slowest.from {
			slowest = c
		}
	}
	return slowest
}

func (e *evidence) catchUp(fates []Fate) CatchUp {
	slowest := e.slowestCatchUp()
	if slowest == (catchUpSpan{}) {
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

// A Reunion says more of the return that CatchUp is about.
type Reunion struct {
	// LocalDuring leaves out the orders that waited for a lender, whose round trip hides the rest.
	LocalDuring Local `json:"local_during_catch_up"`
	// FirstLoanS is until a deed that was made since the return had reached a nation from which
	// its giver had been cut off. It is 0 if none did, and means little unless one was wanted.
	FirstLoanS float64 `json:"first_loan_s"`
}

func (h *holdings) reunion(fates []Fate) Reunion {
	slowest := h.slowestCatchUp()
	if slowest == (catchUpSpan{}) {
		return Reunion{}
	}
	var meanwhile []Fate
	for _, fate := range fates {
		if fate.Scored = true; fate.Due < slowest.to && fate.Due+fate.Wait >= slowest.from {
			meanwhile = append(meanwhile, fate)
		}
	}
	return Reunion{h.local(meanwhile), inSeconds(h.firstLoan(slowest.from))}
}

func (e *evidence) firstLoan(back time.Duration) (after time.Duration) {
	idOf := func(d record.Deed) record.DeedID {
		return record.DeedID{Giver: d.Giver, Mandate: d.Mandate, Number: d.Number}
	}
	reunited, madeSince := map[[2]int]bool{}, map[record.DeedID]bool{}
	for c := range e.catchUpSpans() {
		if c.from == back {
			reunited[[2]int{c.owner, c.observer}] = true
		}
	}
	for _, d := range e.Deeds {
		if d.ListedBy == d.Giver && d.Taken > back && reunited[[2]int{d.Giver, d.Receiver}] {
			madeSince[idOf(d)] = true
		}
	}
	for _, d := range e.Deeds {
		if d.ListedBy == d.Receiver && d.Taken > back && madeSince[idOf(d)] && (after == 0 || d.Taken-back < after) {
			after = d.Taken - back
		}
	}
	return after
}

// returns measures the catch-up after every return of a link or a nation, in order.
func (e *evidence) returns() (returns []Return) {
	slowest := map[time.Duration]catchUpSpan{}
	for c := range e.catchUpSpans() {
		if other, ok := slowest[c.from]; !ok || c.to > other.to {
			slowest[c.from] = c
		}
	}
	for _, at := range slices.Sorted(maps.Keys(slowest)) {
		c := slowest[at]
		returns = append(returns, Return{AtS: inSeconds(at), CatchUpS: inSeconds(c.to - at), Laggard: c.observer, Partner: c.owner})
	}
	return returns
}

// inSeconds is to the millisecond.
func inSeconds(d time.Duration) float64 { return math.Round(d.Seconds()*1e3) / 1e3 }
