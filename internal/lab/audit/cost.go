package audit

import (
	"cmp"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// costsAreMet wants each grant to claim at least the energy and storage that its work takes.
func costsAreMet(e *evidence, f *Finding) {
	for satellite, grants := range e.grants {
		if e.Charter.Satellites[satellite].LeastRate == (charter.Budget{}) {
			continue
		}
		for _, s := range grants {
			if f.Judged++; exceeds(e.leastCost(satellite, s.last.DurationS), budgetOf(s.last.Grant)) {
				f.violate("%v claims less than the %+v that its work takes", e.tell(s), e.leastCost(satellite, s.last.DurationS))
			}
		}
	}
}

func (e *evidence) leastCost(satellite int, durationS int64) charter.Budget {
	return plus(charter.Budget{}, e.Charter.Satellites[satellite].LeastRate, durationS)
}

// cost is what a request would claim on a satellite: what it names, and the least for what it
// leaves out. It reports false if that satellite can't do the work, or not for so little.
func (e *evidence) cost(r *record.Request, satellite int) (charter.Budget, bool) {
	least := e.leastCost(satellite, r.DurationS)
	cost := charter.Budget{EnergyJ: cmp.Or(r.EnergyJ, least.EnergyJ), StorageMB: cmp.Or(r.StorageMB, least.StorageMB)}
	return cost, !exceeds(least, cost) && (r.Sensor == "" || r.Sensor == e.Charter.Satellites[satellite].Sensor.String())
}
