package ledger

import (
	"cmp"
	"iter"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// Aim is the target and the limits of a request that has a target.
func (r *Request) Aim() imaging.Aim {
	aim := imaging.Aim{LonDeg: r.Target.LonDeg, LatDeg: r.Target.LatDeg, MinSunDeg: imaging.DefaultMinSunDeg, MaxOffNadirDeg: imaging.DefaultMaxOffNadirDeg}
	if image := r.Image; image != nil {
		aim.MinSunDeg, aim.MaxOffNadirDeg = *cmp.Or(image.MinSunDeg, &aim.MinSunDeg), *cmp.Or(image.MaxOffNadirDeg, &aim.MaxOffNadirDeg)
	}
	return aim
}

// aim returns the target and limits of a booking that has a target.
func (b booking) aim() imaging.Aim {
	return imaging.Aim{LonDeg: b.lonDeg, LatDeg: b.latDeg, MinSunDeg: float64(b.minSunDeg), MaxOffNadirDeg: float64(b.maxOffNadirDeg)}
}

// Search looks for the target among the imagers that could take the request. It is for the
// proposer: the ledger is handed the result.
func (r *Request) Search(c *charter.Charter, sky *orbit.Sky) imaging.Search {
	return imaging.Search{Aim: r.Aim(), Charter: c, Sky: sky, Suits: func(satellite int) bool {
		return r.allows(c, satellite) && r.affords(&c.Satellites[satellite])
	}}
}

// allows reports whether a satellite is the one, or of the sort, that the request asks for.
func (r *Request) allows(c *charter.Charter, satellite int) bool {
	model, sensor := &c.Satellites[satellite], charter.Sensor(r.Image.GetSensor())
	if (r.Target == nil || r.OnSatellite) && satellite != int(r.Satellite) {
		return false
	}
	return r.Target == nil || model.Kind == charter.Imaging && (sensor == charter.NoSensor || sensor == model.Sensor)
}

// allowed yields the satellites that the request allows.
func (r *Request) allowed(c *charter.Charter) iter.Seq[*charter.Satellite] {
	return func(yield func(*charter.Satellite) bool) {
		first, end := 0, len(c.Satellites)
		if r.Target == nil || r.OnSatellite {
			first, end = int(r.Satellite), int(r.Satellite)+1
		}
		for satellite := first; satellite < end; satellite++ {
			if r.allows(c, satellite) && !yield(&c.Satellites[satellite]) {
				return
			}
		}
	}
}

func (r *Request) affords(model *charter.Satellite) bool {
	return escrow.Covers(r.Budget(), model.LeastCost(r.DurationS))
}

// SafeCost is the least energy and storage with which every satellite that the request allows could take it.
func (r *Request) SafeCost(c *charter.Charter) (cost charter.Budget) {
	for model := range r.allowed(c) {
		cost = escrow.Most(cost, model.LeastCost(r.DurationS))
	}
	return cost
}

// checkImage says what is wrong with a request's limits.
func (r *Request) checkImage() error {
	switch {
	case r.Image == nil:
		return nil
	case r.Target == nil:
		return invalid("target", "sensor, min_sun_deg, max_off_nadir_deg and prefer need a target")
	}
	switch aim := r.Aim(); {
	case !(0 <= aim.MinSunDeg && aim.MinSunDeg <= 90):
		return invalid("min_sun_deg", "give 0 to 90 degrees")
	case !(1 <= aim.MaxOffNadirDeg && aim.MaxOffNadirDeg <= orbit.OffNadirDeg):
		return invalid("max_off_nadir_deg", "give 1 to %d degrees", orbit.OffNadirDeg)
	}
	return nil
}

// checkFleet says why no satellite could ever take a request, if none could.
func (r *Request) checkFleet(c *charter.Charter) error {
	var cheapest *charter.Satellite
	for model := range r.allowed(c) {
		if r.affords(model) {
			return nil
		}
		if cheapest == nil || model.LeastRate.EnergyJ < cheapest.LeastRate.EnergyJ {
			cheapest = model
		}
	}
	const advice = "%d s of work takes at least %d %s; give that much, or leave it out"
	switch sensor := charter.Sensor(r.Image.GetSensor()); {
	case cheapest != nil:
		least := cheapest.LeastCost(r.DurationS)
		if r.EnergyJ < least.EnergyJ {
			return invalid("energy_j", advice, r.DurationS, least.EnergyJ, "J")
		}
		return invalid("storage_mb", advice, r.DurationS, least.StorageMB, "MB")
	case sensor == charter.NoSensor:
		return nil // a fleet of relays sees no target, and the order is refused for that
	case r.OnSatellite:
		return invalid("sensor", "satellite %d has no %v sensor", r.Satellite, sensor)
	default:
		return invalid("sensor", "the fleet has no %v imager", sensor)
	}
}

// withDarkness blames darkness, if there is any, for a placement that has no sighting.
func (p Placement) withDarkness(dark *Darkness) Placement {
	if dark != nil && p.Reason == msg.Reason_NOT_VISIBLE {
		p.Reason, p.nextLight = msg.Reason_NO_LIGHT, dark.NextLight
	}
	return p
}

// hasAllSightings reports whether an order for a place has no sightings but those that it is admitted with. The
// replica that searched went by its own clock, and may have lacked the newest orbits, so the ledger checks both.
func (l *Ledger) hasAllSightings(a *Admit) bool {
	allowed := a.Request.Range(l.Now(), l.charter.HorizonS)
	return a.Searched != nil && a.Searched.Earliest <= allowed.Start && allowed.End <= a.Searched.Latest && a.Sky == l.orbits.Sky().Digest()
}
