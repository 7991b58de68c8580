package breakdown

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/world/charter"
)

// howCounted is printed with the table. Change it with the code below.
const howCounted = "An answer needs a round trip from the desk, and one save. A save is a flush and a round trip to the farther of another replica and " +
	"the nearest majority of the keepers that a leader would choose, as if both went side by side. A grant that awaited a loan also needs, for the farthest of its lenders: " +
	"the way there and its save, and the quickest quorum of witnesses, each with the way to it, its save and the way back. " +
	"A refusal needs no lender. Computing, bandwidth and faults count as nothing. A loan that was already on its way can beat the limit."

// limits counts the least time that an order's links and flushes allow.
type limits struct {
	flush, roundTrip *time.Duration    // nil if no machine was measured
	save             []time.Duration   // by nation
	loan             [][]time.Duration // by borrower, then lender
}

func (l *limits) known() bool { return l.flush != nil && l.roundTrip != nil }

func newLimits(h workload.Header, r *record.Record) *limits {
	l := &limits{
		flush:     medianOf(r.Machines, func(m record.Machine) *time.Duration { return m.Flush }),
		roundTrip: medianOf(r.Machines, func(m record.Machine) *time.Duration { return m.RoundTrip }),
	}
	if !l.known() {
		return l
	}
	c := r.Charter
	for nation := range c.Nations {
		l.save = append(l.save, *l.flush+h.FlushDelay()+l.farthestCopy(h, c, nation))
	}
	l.loan = make([][]time.Duration, len(c.Nations))
	for borrower := range c.Nations {
		for lender := range c.Nations {
			l.loan[borrower] = append(l.loan[borrower], l.countLoan(h, c, borrower, lender))
		}
	}
	return l
}

func (l *limits) farthestCopy(h workload.Header, c *charter.Charter, nation int) (trip time.Duration) {
	if len(c.Nations[nation].Replicas) > 1 {
		trip = *l.roundTrip + h.ReplicaRoundTrip()
	}
	var own []int32
	for i, station := range c.Sites() {
		if station.Nation == nation {
			own = append(own, int32(i))
		}
	}
	nearer := func(a, b int32) int { return cmp.Compare(h.StationRoundTrip(int(a)), h.StationRoundTrip(int(b))) }
	slices.SortFunc(own, nearer)
	keepers, size := (*keeperset.Set)(nil).Preferred(c, own)
	others := slices.DeleteFunc(own, func(station int32) bool { return slices.Contains(keepers, station) })
	if keepers = append(keepers, others...)[:size]; size > 0 {
		slices.SortFunc(keepers, nearer)
		trip = max(trip, *l.roundTrip+h.StationRoundTrip(int(keepers[size/2])))
	}
	return trip
}

func (l *limits) countLoan(h workload.Header, c *charter.Charter, borrower, lender int) time.Duration {
	if borrower == lender {
		return 0
	}
	way := func(from, to int) time.Duration { return (h.RoundTrip(from, to) + *l.roundTrip) / 2 }
	var signatures []time.Duration
	for _, witness := range c.Witnesses(lender) {
		took := way(lender, witness)
		if witness != borrower { // which could save its own signature with the grant
			took += l.save[witness] + way(witness, borrower)
		}
		signatures = append(signatures, took)
	}
	slices.Sort(signatures)
	return way(borrower, lender) + l.save[lender] + signatures[c.Quorum()-1]
}

func (l *limits) of(o *order) time.Duration {
	if !l.known() {
		return 0
	}
	var loan time.Duration
	for _, lender := range o.lenders() {
		if 0 <= lender && lender < len(l.loan) {
			loan = max(loan, l.loan[o.Nation][lender])
		}
	}
	return *l.roundTrip + loan + l.save[o.Nation]
}

// lenders are those that the auditor names. It dates deeds only to the mission second, and so may find none
// for a grant that needed a loan. The last that the replica waited for then stands in.
func (o *order) lenders() []int {
	if answer, _ := o.answer(); o.Lenders == nil && o.class() == borrowed && answer != nil && answer.Timing != nil {
		for _, span := range slices.Backward(answer.Timing.Spans) {
			if span.Lender != nil {
				return []int{*span.Lender}
			}
		}
	}
	return o.Lenders
}

func medianOf(machines []record.Machine, figure func(record.Machine) *time.Duration) *time.Duration {
	var measured []time.Duration
	for _, m := range machines {
		if d := figure(m); d != nil && !m.DrillOnly {
			measured = append(measured, *d)
		}
	}
	if len(measured) == 0 {
		return nil
	}
	slices.Sort(measured)
	return new(rank(measured, 50))
}
