package reference

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// The reference knows each true orbit, so it keeps no margin, and it hears of a burn or a blackout
// in the same instant. It can't foresee either, so it loses the windows that they spoil.

// useful cuts a sighting down to an order's angle and light.
func (s *scheduler) useful(order *workload.Order, sighting orbit.Opportunity) orbit.Opportunity {
	minSunDeg, maxOffNadirDeg := order.Limits()
	if maxOffNadirDeg < orbit.OffNadirDeg {
		sighting = s.sky.Narrow(sighting, order.Target[0], order.Target[1], maxOffNadirDeg)
	}
	if s.charter.Satellites[sighting.Satellite].Sensor == charter.Optical && sighting.Start < sighting.End {
		sighting = orbit.Sunlit(sighting, order.Target[0], order.Target[1], minSunDeg)
	}
	return sighting
}

// cost is what an order names, and the least for what it leaves out. It reports false if the
// satellite has the wrong sensor, or can't do the work for so little.
func (c *calendar) cost(order *workload.Order) (charter.Budget, bool) {
	model := &c.charter.Satellites[c.satellite]
	least := model.LeastCost(order.DurationS)
	cost := charter.Budget{EnergyJ: cmp.Or(order.EnergyJ, least.EnergyJ), StorageMB: cmp.Or(order.StorageMB, least.StorageMB)}
	return cost, cost.EnergyJ >= least.EnergyJ && cost.StorageMB >= least.StorageMB && (order.Sensor == "" || order.Sensor == model.Sensor.String())
}

// burn leaves the contacts as they are: within a run's hours they move by less than their length.
func (s *scheduler) burn(satellite int) {
	s.sky = s.truth.Sky(s.charter, s.now)
	s.spoil(satellite, func(b booking) bool {
		if b.order.Target == nil || s.charter.Satellites[satellite].Sensor == charter.NoSensor {
			return false
		}
		_, limit := b.order.Limits()
		angle := func(t int64) float64 { return s.sky.OffNadirDeg(satellite, b.order.Target[0], b.order.Target[1], t) }
		return max(angle(b.start), angle(b.end)) > min(limit, orbit.OffNadirDeg)
	})
}

// blackOut spares the orders that run before any contact could tell the satellite. The news brings earlier blackouts too.
func (s *scheduler) blackOut(satellite int, start, end int64) {
	c, pilot := s.satellites[satellite], s.charter.Satellites[satellite].Pilot
	c.closed = append(c.closed, [2]int64{start, end})
	s.spoil(satellite, func(b booking) bool {
		claimed := b.start - c.slewS
		return c.pastBlackouts(claimed, b.end-claimed) != claimed && !s.pastLastCutoff(satellite, pilot, b.start)
	})
}

func (s *scheduler) spoil(satellite int, spoiled func(booking) bool) {
	c := s.satellites[satellite]
	for _, b := range slices.Backward(slices.Clone(c.bookings[c.after(s.now):])) {
		if b.start > s.now && spoiled(b) {
			c.release(b.start)
			s.plan.Outcomes[b.order.Key()] = Outcome{}
		}
	}
	s.serveQueues(satellite, satellite+1)
}

// pastBlackouts is the end of a blackout that touches some seconds, or their start if none does.
func (c *calendar) pastBlackouts(start, lengthS int64) int64 {
	for _, closed := range c.closed {
		if closed[0] < start+lengthS && start < closed[1] {
			return closed[1]
		}
	}
	return start
}
