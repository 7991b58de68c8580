package sim

import (
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// physical reports whether the run has the physical fleet, and true sightings. One seed in four does, except
// among the small ones that tests name.
func (w *world) physical() bool { return w.Seed >= 1_000_000 && w.Seed%4 == 2 }

// makePhysical has most requests name at least their cost. One that is aimed gets a place that its satellite will pass near.
func (w *world) makePhysical(r *ledger.Request, aimed bool) {
	model := &w.charter.Satellites[r.Satellite]
	if aimed && model.Kind == charter.Imaging {
		below, err := w.sky.Position(int(r.Satellite), w.number(r.NotBefore, r.NotAfter))
		must(err)
		r.Target = &msg.Point{LonDeg: below.LonDeg, LatDeg: max(-90, below.LatDeg-float64(w.number(0, 4)))}
		r.OnSatellite, r.DurationS = w.chance(0.2), min(r.DurationS, w.number(1, 30))
		if r.Image = (&ledger.Image{Sensor: int32(pick(w, charter.NoSensor, model.Sensor)), BestAngle: w.chance(0.3)}); w.chance(0.5) {
			r.Image.MinSunDeg, r.Image.MaxOffNadirDeg = new(pick(w, 0, 30.0)), new(pick(w, 20.0, orbit.OffNadirDeg))
		}
		if !r.OnSatellite {
			r.Satellite = 0
		}
	}
	if least := model.LeastCost(r.DurationS); w.chance(0.95) {
		r.EnergyJ, r.StorageMb = max(r.EnergyJ, least.EnergyJ), max(r.StorageMb, least.StorageMB)
	}
}

// sight does a controller's Sight. On the reference fleet the sightings are made up: see drawRequest.
func (n *nation) sight(s control.Sight) control.Sighted {
	if n.physical() {
		return s.Find(n.ledger.Charter(), n.ledger.Orbits().Sky())
	}
	all := n.sightings[s.Request.Id]
	return control.Sighted{ID: s.ID, Sightings: all[:min(len(all), s.Limit)]}
}
