package reference

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/lab/workload"
)

// A fault is a cut or a revocation that is in force.
type fault struct {
	*workload.Fault
	until float64
}

// A side says, by nation, who belongs to it.
type side []bool

// advance moves the clock on, undoing on the way the faults whose time is up.
func (s *scheduler) advance(at float64) {
	for len(s.faults) > 0 && s.faults[0].until <= at {
		s.setClock(s.faults[0].until)
		s.faults = s.faults[1:]
		s.redivide()
		s.serveQueues(0, len(s.queues))
	}
	s.setClock(at)
}

// setClock rounds down, so that a cutoff is ahead exactly if it is after s.now. It stands still during a history.
func (s *scheduler) setClock(at float64) { s.now = s.charter.Start.Unix() + int64(max(0, at)) }

func (s *scheduler) begin(at float64, f *workload.Fault) {
	if f.Do == workload.Blackout || f.Do == workload.Outage {
		s.close(f, f.Closed(at, s.charter.Start.Unix()))
	}
	if f.Do != workload.Cut && f.Do != workload.CutLink && f.Do != workload.Revoke {
		return
	}
	s.faults = append(s.faults, fault{f, at + f.For})
	slices.SortStableFunc(s.faults, func(a, b fault) int { return cmp.Compare(a.until, b.until) })
	s.redivide()
	if f.Do == workload.Revoke {
		s.revoke(*f.Nation)
	}
}

// redivide works out anew which nations can reach each other.
//
// It first acknowledges the held orders whose last cutoff has passed. While the sides stay the
// same that can be put off, because any later order has missed the same contacts. Once more
// stations are in reach, a later order could otherwise go before them.
func (s *scheduler) redivide() {
	for satellite, calendar := range s.satellites {
		for _, b := range calendar.bookings[calendar.after(s.now):] {
			if s.pastLastCutoff(satellite, b.order.Nation, b.start) {
				calendar.acknowledge(b)
			}
		}
	}
	s.sides = divide(len(s.sides), s.faults)
}

// divide finds each nation's side. One broken link parts nobody who has a way round it.
func divide(nations int, faults []fault) []side {
	linked := func(a, b int) bool {
		return !slices.ContainsFunc(faults, func(f fault) bool {
			hasA, hasB := slices.Contains(f.Nations, a), slices.Contains(f.Nations, b)
			return f.Do == workload.Cut && hasA != hasB || f.Do == workload.CutLink && hasA && hasB
		})
	}
	sides := make([]side, nations)
	var join func(nation int, members side)
	join = func(nation int, members side) {
		sides[nation], members[nation] = members, true
		for other := range nations {
			if sides[other] == nil && linked(nation, other) {
				join(other, members)
			}
		}
	}
	for nation := range nations {
		if sides[nation] == nil {
			join(nation, make(side, nations))
		}
	}
	return sides
}

func (s *scheduler) revoked(nation int) bool {
	return slices.ContainsFunc(s.faults, func(f fault) bool { return f.Do == workload.Revoke && *f.Nation == nation })
}

// revoke withdraws all that a nation has waiting.
func (s *scheduler) revoke(nation int) {
	for _, calendar := range s.satellites {
		for _, b := range slices.Backward(slices.Clone(calendar.bookings[calendar.after(s.now):])) {
			if b.order.Nation == nation && b.start > s.now {
				calendar.release(b.start)
				s.plan.Outcomes[b.order.Key()] = Outcome{Withdrawn: true}
			}
		}
	}
	for _, w := range slices.Concat(s.queues...) {
		if w.order.Nation == nation && !s.lapsed(w.order) {
			s.plan.Outcomes[w.order.Key()] = Outcome{Withdrawn: true}
		}
	}
}
