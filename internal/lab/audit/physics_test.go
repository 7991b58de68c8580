package audit

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// equip gives satellite 0 a sensor, and so a slew of 3 s and a least cost.
func (sc *scene) equip(sensor charter.Sensor) *scene {
	sc.Charter.Satellites[0].Equip(sensor)
	return sc
}

// slewed is an unsent order of a nation's for satellite 0, with room for its slew in its block.
func (sc *scene) slewed(nation int, from int64) *actor {
	return sc.draft(nation, 0, sc.dealt(0, nation, from)+3)
}

// Satellite 0 sets off from the north pole, in its winter, and is over the south half an orbit later.
const byNight, byDay = 100, 3000

// overhead sends an order of nation 0 for the point that satellite 0 is above so long after the
// window's start, by the charter.
func (sc *scene) overhead(from, laterS int64, at time.Duration) *actor {
	a := sc.slewed(0, from).submit(at)
	below, _ := orbit.NewPropagator(sc.Charter.Satellites[0].Orbit).Position(a.Start + laterS)
	a.request.Satellite, a.request.Target = nil, &[2]float64{below.LonDeg, below.LatDeg}
	return a
}

func (a *actor) endsOnBoard(reason string) *actor {
	return a.logs(onboard.Expired, reason, a.sc.Run.Wall(a.Start)).becomes(record.Expired, reason)
}

var againstPhysics = []violation{
	{"targets_in_view", "within the imager's reach, but not the order's angle", "out of view: 2", func(sc *scene) {
		sc.equip(charter.Radar).overhead(9000, 40, sec).request.MaxOffNadirDeg = new(15.0)
	}},
	{"targets_are_lit", "a picture by night", "the sun is then at -", func(sc *scene) { sc.equip(charter.Optical).overhead(byNight, 0, sec) }},
	{"targets_are_lit", "day, but less sun than was asked for", "the sun is then at", func(sc *scene) {
		sc.equip(charter.Optical).overhead(byDay, 0, sec).request.MinSunDeg = new(89.0)
	}},
	{"grants_match_requests", "the wrong sensor", "not what its client asked", func(sc *scene) {
		sc.equip(charter.Radar).overhead(9000, 0, sec).request.Sensor = "optical"
	}},
	{"time_to_slew", "a second too little", "leaves 2 s", func(sc *scene) {
		first := sc.equip(charter.Radar).slewed(0, 9000).submit(sec)
		sc.order(0, 0, first.End()+2, 2*sec)
	}},
	{"time_to_slew", "it comes on board as the window opens", "too late to slew", func(sc *scene) {
		a := sc.equip(charter.Radar).slewed(0, 3000).submit(sec)
		a.logs(onboard.Loaded, "", sc.Run.Wall(a.Start-1)).run()
	}},
	{"within_quota", "it slews on a partner's seconds", "claims second", func(sc *scene) { sc.equip(charter.Radar).own(9000, sec) }},
	{"stale_never_runs", "it has slewed on a partner's seconds", "which is nation", func(sc *scene) { sc.equip(charter.Radar).own(3000, sec).run() }},
	{"grants_match_requests", "a joule too few", "not what its client asked", func(sc *scene) { sc.equip(charter.Radar).slewed(0, 9000).with(energy(599)).submit(sec) }},
	{"darkness_is_true", "day is called dark on board", "found it too dark", func(sc *scene) { sc.equip(charter.Optical).overhead(byDay, 0, sec).endsOnBoard("too_dark") }},
	{"darkness_is_true", "day is called dark at the desk", "could image it", func(sc *scene) { sc.refusedAsDark(byDay) }},
}

func (sc *scene) refusedAsDark(from int64) {
	a := sc.equip(charter.Optical).slewed(0, from)
	below, _ := orbit.NewPropagator(sc.Charter.Satellites[0].Orbit).Position(a.Start)
	a.refuse(sec).request.Target = &[2]float64{below.LonDeg, below.LatDeg}
	*a.answer().Order = a.becomes(record.Refused, "no_light").Order
}

var withinPhysics = map[string]func(*scene){
	"a picture by day":         func(sc *scene) { sc.equip(charter.Optical).overhead(byDay, 0, sec).run() },
	"a radar's image by night": func(sc *scene) { sc.equip(charter.Radar).overhead(byNight, 0, sec).run() },
	"just time to slew": func(sc *scene) {
		sc.order(0, 0, sc.equip(charter.Radar).slewed(0, 9000).submit(sec).End()+3, 2*sec)
	},
	"night is called dark": func(sc *scene) { sc.refusedAsDark(6300) },
}

func TestNeedlessKnowsPhysics(t *testing.T) {
	later := func(r refusal, s int64) { r.equip(charter.Radar); r.NotBefore, r.NotAfter = r.start+s, r.start+s+4 }
	aim := func(r refusal, sensor charter.Sensor, laterS int64) {
		later(r, 3)
		below, _ := orbit.NewPropagator(r.equip(sensor).Charter.Satellites[0].Orbit).Position(r.NotBefore + laterS)
		r.Target = &[2]float64{below.LonDeg, below.LatDeg}
	}
	const night, day = 6300, 8900
	for _, c := range []struct {
		name               string
		from               int64
		innocent, needless func(refusal)
	}{
		{"slew", day, func(r refusal) { r.order(1, 0, r.start+3, sec); later(r, 9) }, func(r refusal) { r.order(1, 0, r.start+3, sec); later(r, 10) }},
		{"the next order's slew", day, func(r refusal) { r.order(1, 0, r.start+9, sec); later(r, 3) }, func(r refusal) { r.order(1, 0, r.start+10, sec); later(r, 3) }},
		{"cost", day, func(r refusal) { later(r, 3); r.EnergyJ = 599 }, func(r refusal) { later(r, 3); r.EnergyJ = 600 }},
		{"light", night, func(r refusal) { aim(r, charter.Optical, 0) }, func(r refusal) { aim(r, charter.Radar, 0) }},
		{"sensor", day, func(r refusal) { aim(r, charter.Optical, 0); r.Sensor = "radar" }, func(r refusal) { aim(r, charter.Optical, 0); r.Sensor = "optical" }},
		{"angle", day, func(r refusal) { aim(r, charter.Radar, 40); r.MaxOffNadirDeg = new(15.0) }, func(r refusal) { aim(r, charter.Radar, 40); r.MaxOffNadirDeg = new(30.0) }},
	} {
		for want, plant := range []func(refusal){c.innocent, c.needless} {
			r := newRefusal(t, c.from)
			plant(r)
			if got := r.audit(t).Figures.Needless; got.NeedlessOrders != want {
				t.Errorf("%s: want %d needless, got %+v", c.name, want, got)
			}
		}
	}
}

func TestASlewOnAPartnersSecondsIsBorrowed(t *testing.T) {
	sc := newScene(t).equip(charter.Radar)
	sc.own(9000, sec)
	sc.slewed(0, 9500).submit(2 * sec)
	if w := sc.audit(t).Figures.WaitMs; w.Borrowed.N != 1 {
		t.Errorf("%d grants count as borrowed", w.Borrowed.N)
	}
}

func TestTheAuditorsSunAgreesWithTheSystems(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		at, lon, lat := 1_700_000_000+random.Int64N(20*365*86400), 360*random.Float64()-180, 180*random.Float64()-90
		if ours, theirs := sunDeg(at, [2]float64{lon, lat}), orbit.SunElevationDeg(lon, lat, at); math.Abs(ours-theirs) > sunRoundingDeg {
			t.Fatalf("at %d over %.1f, %.1f the sun is at %.3f or at %.3f degrees", at, lon, lat, ours, theirs)
		}
	}
}
