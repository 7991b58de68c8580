package reference

import (
	"slices"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/antenna"
)

// close takes a blackout or an outage. The reference hears of one at once, but can't foresee it, so it loses the windows
// that a blackout meets. It keeps those that an outage strands, and knows nothing of burns, so fill is if anything understated.
func (s *scheduler) close(f *workload.Fault, closed [2]int64) {
	if f.Do == workload.Outage {
		s.contacts.outages[*f.Station] = append(s.contacts.outages[*f.Station], closed)
		return
	}
	c := s.satellites[*f.Satellite]
	c.blackouts = append(c.blackouts, closed)
	for _, b := range slices.Backward(slices.Clone(c.bookings[c.after(s.now):])) {
		if c.pastBlackouts(b.start, b.end-b.start) != b.start && !s.pastLastCutoff(c.satellite, b.order.Nation, b.start) {
			c.release(b.start)
			s.plan.Outcomes[b.order.Key()] = Outcome{}
		}
	}
	s.serveQueues(c.satellite, c.satellite+1)
}

// pastBlackouts is a slew after a blackout that meets a window's claim, or the window's start if there is none.
func (c *calendar) pastBlackouts(start, durationS int64) int64 {
	for _, closed := range c.blackouts {
		if closed[0] < start+durationS && start-c.slewS() < closed[1] {
			return closed[1] + c.slewS()
		}
	}
	return start
}

func (cs *contacts) calledOff(c antenna.Contact) bool {
	return slices.ContainsFunc(cs.outages[c.Station], func(closed [2]int64) bool { return closed[0] < c.End && c.Start < closed[1] })
}
