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
	"accord.example/boreal/internal/world/truth"
)

// equip gives satellite 0 a sensor, and so a slew of 3 s and a least cost. Its pilot is nation 0.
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

// burn leaves satellite 0 some 900 km ahead by t=3000.
func (sc *scene) burn() *scene {
	sc.Run.Truth.Burns = []truth.Burn{{At: sc.Run.Began, MS: -100}}
	return sc
}

func (sc *scene) track(at time.Duration) *scene {
	fit := sc.Run.Truth.Flight(sc.Charter, 0).Fit(sc.Run.Mission(at))
	sc.Notices = append(sc.Notices, record.Notice{Sent: at, Answered: at + milli, Elements: &fit})
	return sc
}

func (sc *scene) blackOut(start, end int64, at time.Duration) [2]int64 {
	sc.Notices = append(sc.Notices, record.Notice{Sent: at, Answered: at + milli, Closed: &[2]int64{start, end}})
	return [2]int64{start, end}
}

func (a *actor) endsOnBoard(reason string) *actor {
	return a.logs(onboard.Expired, reason, a.sc.Run.Wall(a.Start)).becomes(record.Expired, reason)
}

var againstPhysics = []violation{
	{"targets_in_view", "within the imager's reach, but not the order's angle", "out of view: 2", func(sc *scene) {
		sc.equip(charter.Radar).overhead(9000, 40, sec).request.MaxOffNadirDeg = new(15.0)
	}},
	{"targets_in_view", "it runs by the published orbit, after a burn", "was truly", func(sc *scene) {
		sc.equip(charter.Radar).burn().overhead(byDay, 0, sec).run()
	}},
	{"targets_in_view", "it is granted by an orbit that was replaced long ago", "out of view", func(sc *scene) {
		sc.equip(charter.Radar).burn().track(2*sec).overhead(9000, 0, 30*sec)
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
	{"costs_are_met", "a joule too few", "claims less", func(sc *scene) { sc.equip(charter.Radar).slewed(0, 9000).with(energy(599)).submit(sec) }},

	{"blackouts_hold", "a satellite slews in a blackout that it knows of", "its satellite knew of", func(sc *scene) {
		a := sc.equip(charter.Radar).slewed(0, 700).submit(sec)
		closed := sc.blackOut(a.Start-602, a.Start-2, 2*sec)
		sc.log(0, 9*sec, onboard.Entry{Event: onboard.NoticeTaken, Notice: &onboard.LoggedNotice{Closed: [][2]int64{closed}}})
		a.run()
	}},
	{"blackouts_hold", "no contact brings it up", "should have been on board", func(sc *scene) {
		a := sc.own(5000, sec).run()
		sc.blackOut(a.Start, a.Start+600, 2*sec)
	}},
	{"blackouts_hold", "a partner grants long after", "must have heard", func(sc *scene) {
		a := sc.slewed(1, 9000).submit(13 * sec)
		sc.blackOut(a.Start, a.Start+600, 2*sec)
	}},
	{"blackouts_hold", "a nation that is cut off grants after passes of its own", "must have heard", func(sc *scene) {
		sc.cut(1, sec, 99*sec)
		a := sc.slewed(1, 9000).submit(90 * sec)
		sc.blackOut(a.Start, a.Start+600, 2*sec)
	}},

	{"endings_are_true", "a blackout that only comes near", "none had been announced", func(sc *scene) {
		a := sc.own(3000, sec).endsOnBoard("blackout")
		sc.blackOut(a.End(), a.End()+600, 2*sec)
	}},
	{"endings_are_true", "straight down is called out of view", "but was not", func(sc *scene) {
		sc.equip(charter.Radar).overhead(byDay, 0, sec).endsOnBoard("out_of_view")
	}},
	{"endings_are_true", "day is called dark, in a receipt that is not down yet", "but was not", func(sc *scene) {
		sc.equip(charter.Optical).overhead(byDay, 0, sec).endsOnBoard("too_dark").becomes(record.OnBoard, "")
	}},
	{"endings_are_true", "a harmless new orbit is blamed", "has its target in view", func(sc *scene) {
		sc.equip(charter.Radar).track(2*sec).overhead(9000, 0, sec).becomes(record.Expired, "new_orbit")
	}},
	{"grants_run", "truly out of view, but with no burn to excuse it", "did not run", func(sc *scene) {
		sc.Run.Truth.Drifts = true
		sc.equip(charter.Radar).overhead(byDay, 200, sec).endsOnBoard("out_of_view")
	}},
}

var withinPhysics = map[string]func(*scene){
	"a picture by day":         func(sc *scene) { sc.equip(charter.Optical).overhead(byDay, 0, sec).run() },
	"a radar's image by night": func(sc *scene) { sc.equip(charter.Radar).overhead(byNight, 0, sec).run() },
	"just time to slew": func(sc *scene) {
		sc.order(0, 0, sc.equip(charter.Radar).slewed(0, 9000).submit(sec).End()+3, 2*sec)
	},
	"the cost is left to the node": func(sc *scene) {
		a := sc.equip(charter.Radar).slewed(0, 9000).with(energy(600)).submit(sec)
		a.request.EnergyJ = 0
	},
	"a burn spoils an order on board": func(sc *scene) { sc.equip(charter.Radar).burn().overhead(byDay, 0, sec).endsOnBoard("out_of_view") },
	"a new orbit spoils one on the ground": func(sc *scene) {
		sc.equip(charter.Radar).burn().track(2*sec).overhead(byDay, 0, sec).becomes(record.Expired, "new_orbit")
	},
	"a nation that is cut off grants in a blackout, and loses the order": func(sc *scene) {
		sc.cut(1, sec, 99*sec)
		a := sc.slewed(1, 5000).submit(13 * sec).endsOnBoard("blackout")
		sc.blackOut(a.Start, a.Start+600, 2*sec)
	},
	"a blackout comes too late to be sent up": func(sc *scene) {
		a := sc.own(3000, sec).run()
		sc.blackOut(a.Start, a.Start+600, 49*sec)
	},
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
		{"cost", day, func(r refusal) { later(r, 3); r.EnergyJ = 599 }, func(r refusal) { later(r, 3); r.EnergyJ = 0 }},
		{"light", night, func(r refusal) { aim(r, charter.Optical, 0) }, func(r refusal) { aim(r, charter.Radar, 0) }},
		{"sensor", day, func(r refusal) { aim(r, charter.Optical, 0); r.Sensor = "radar" }, func(r refusal) { aim(r, charter.Optical, 0); r.Sensor = "optical" }},
		{"angle", day, func(r refusal) { aim(r, charter.Radar, 40); r.MaxOffNadirDeg = new(15.0) }, func(r refusal) { aim(r, charter.Radar, 40); r.MaxOffNadirDeg = new(30.0) }},
		{"blackout", day, func(r refusal) { later(r, 3); r.blackOut(r.start-599, r.start+1, sec) }, func(r refusal) { later(r, 3); r.blackOut(r.start-600, r.start, sec) }},
		{"a later blackout", day, func(r refusal) { r.blackOut(r.start, r.start+600, 19*sec) }, func(r refusal) { r.blackOut(r.start, r.start+600, 21*sec) }},
		{"an untold burn", day, func(r refusal) { r.burn() }, func(r refusal) { r.burn().track(sec) }},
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
