package reference

import (
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// Useful cuts a sighting down to an order's angle and light. Unlike the Accord, it keeps no margin.
func Useful(c *charter.Charter, sky *orbit.Sky, order *workload.Order, sighting orbit.Opportunity) orbit.Opportunity {
	minSunDeg, maxOffNadirDeg := order.Limits()
	if maxOffNadirDeg < orbit.OffNadirDeg {
		sighting = sky.Narrow(sighting, order.Target[0], order.Target[1], maxOffNadirDeg)
	}
	if c.Satellites[sighting.Satellite].Sensor == charter.Optical && sighting.Start < sighting.End {
		sighting = orbit.Sunlit(sighting, order.Target[0], order.Target[1], minSunDeg)
	}
	return sighting
}

// Suits reports whether a satellite has an order's sensor, and can do its work for what it names.
func Suits(model *charter.Satellite, order *workload.Order) bool {
	least := model.LeastCost(order.DurationS)
	return order.EnergyJ >= least.EnergyJ && order.StorageMB >= least.StorageMB && (order.Sensor == "" || order.Sensor == model.Sensor.Word())
}

func (c *calendar) slewS() int64 { return c.charter.Satellites[c.satellite].SlewS }
