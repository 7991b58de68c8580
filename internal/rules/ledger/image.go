package ledger

import (
	"cmp"
	"iter"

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
	if (r.Target == nil || r.Pinned) && satellite != int(r.Satellite) {
		return false
	}
	return r.Target == nil || model.Kind == charter.Imaging && (sensor == charter.NoSensor || sensor == model.Sensor)
}

// allowed yields the satellites that the request allows.
func (r *Request) allowed(c *charter.Charter) iter.Seq[*charter.Satellite] {
	first, end := 0, len(c.Satellites)
	if r.Target == nil || r.Pinned {
		first, end = int(r.Satellite), int(r.Satellite)+1
	}
	return func(yield func(*charter.Satellite) bool) {
		for satellite := first; satellite < end; satellite++ {
			if r.allows(c, satellite) && !yield(&c.Satellites[satellite]) {
				return
			}
		}
	}
}

// Cost is the energy and storage that a request takes on a satellite. What it leaves out is the
// least that the work needs there.
func (r *Request) Cost(model *charter.Satellite) charter.Budget {
	least := model.LeastCost(r.DurationS)
	return charter.Budget{EnergyJ: cmp.Or(r.EnergyJ, least.EnergyJ), StorageMB: cmp.Or(r.StorageMb, least.StorageMB)}
}

func (l *Ledger) cost(r *Request, satellite int) charter.Budget {
	return r.Cost(&l.charter.Satellites[satellite])
}

func (r *Request) affords(model *charter.Satellite) bool {
	return lacking(r.Cost(model), model.LeastCost(r.DurationS)) == msg.Reason_NO_REASON
}

// priced is the request with its cost on a satellite spelled out.
func (r *Request) priced(model *charter.Satellite) *Request {
	cost := r.Cost(model)
	if cost == r.Budget() {
		return r
	}
	spelled := decode(msg.Encode(r), new(Request))
	spelled.EnergyJ, spelled.StorageMb = cost.EnergyJ, cost.StorageMB
	return spelled
}

// LeastCost is the request's cost on the cheapest satellite that it allows, and whether it allows any.
func (r *Request) LeastCost(c *charter.Charter) (least charter.Budget, ok bool) {
	for model := range r.allowed(c) {
		if cost := model.LeastCost(r.DurationS); !ok || cmp.Or(cmp.Compare(cost.EnergyJ, least.EnergyJ), cmp.Compare(cost.StorageMB, least.StorageMB)) < 0 {
			least, ok = cost, true
		}
	}
	return least, ok
}

// UnderCost is the error for a request that names less than its least cost.
func (r *Request) UnderCost(least charter.Budget, ofEnergy bool) error {
	if ofEnergy {
		return invalid("energy_j", "%d s of work takes at least %d J; give that much, or leave it out", r.DurationS, least.EnergyJ)
	}
	return invalid("storage_mb", "%d s of work takes at least %d MB; give that much, or leave it out", r.DurationS, least.StorageMB)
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
	for model := range r.allowed(c) {
		if r.affords(model) {
			return nil
		}
	}
	least, allowsAny := r.LeastCost(c)
	switch sensor := charter.Sensor(r.Image.GetSensor()); {
	case allowsAny:
		return r.UnderCost(least, r.EnergyJ != 0 && r.EnergyJ < least.EnergyJ)
	case r.Pinned:
		return invalid("sensor", "satellite %d has no %v sensor", r.Satellite, sensor)
	case sensor != charter.NoSensor:
		return invalid("sensor", "the fleet has no %v imager", sensor)
	}
	return nil // a fleet of relays sees no target, and the order is refused for that
}
