package main

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// The promises of docs/imaging.md: light, angle, slew and least cost.

// View is how the sun and the satellite are said to stand over a target.
type View struct {
	Sun      float64 `json:"sun_elevation_deg"`
	OffNadir float64 `json:"off_nadir_deg"`
}

// By so many degrees, this checker's simpler orbits and sun may be off.
const orbitSlack, sunSlack = 2.5, 0.05

func images(r *Play) {
	m := everyday(60)
	m.Place, m.Limits = 0.6, true
	r.load(0, 32, m)
	r.load(4, 24, only(m, 0))
	r.fault(8, 14, cut(2))
	r.at(16, func() { r.fault(16, 4, hit("kill", r.leader(0))) })
	for field, less := range map[string]int{"energy_j": 599, "storage_mb": 239} {
		r.once(post("bad_order", 1, "/v1/orders", map[string]any{"id": r.id("cheap"), "satellite": 0, field: less}).tagged(field), 0)
	}
}

// limit moves a place to any latitude, and may narrow what will do.
func (r *Request) limit(dice *rand.Rand) {
	r.Target[1] = float64(dice.IntN(1600)-800) / 10
	r.Energy, r.Storage = 200*r.Duration, 100*r.Duration // it may have been drawn for a relay
	r.Sensor, r.Prefer = []string{"", "optical", "radar"}[dice.IntN(3)], []string{"", "", "best_angle"}[dice.IntN(3)]
	r.MinSun, r.MaxOffNadir = []float64{0, 0, 5, 30}[dice.IntN(4)], []float64{0, 0, 20, 35}[dice.IntN(4)]
}

func (r *Request) widest() float64   { return cmp.Or(r.MaxOffNadir, 45) }
func (r *Request) leastSun() float64 { return cmp.Or(r.MinSun, 10) }

// seenWell says whether a satellite could take the image between two times, with plenty to spare.
func (r *Request) seenWell(s Satellite, o Orbit, from, to Stamp) bool {
	return (r.Sensor == "" || r.Sensor == s.Sensor) && max(o.offNadir(from, r.Target), o.offNadir(to, r.Target)) < r.widest()-2*orbitSlack &&
		(s.Sensor != "optical" || min(sun(from, r.Target), sun(to, r.Target)) > r.leastSun()+1)
}

// sun gives the sun's elevation over a point, in degrees, from its right ascension and declination.
func sun(at Stamp, point []float64) float64 {
	days := (float64(at) - 946728000) / 86400
	anomaly, tilt := (357.529+0.98560028*days)*degree, 23.436*degree
	longitude := (280.459 + 0.98564736*days + 1.915*math.Sin(anomaly) + 0.02*math.Sin(2*anomaly)) * degree
	ascension, declination := math.Atan2(math.Cos(tilt)*math.Sin(longitude), math.Cos(longitude)), math.Asin(math.Sin(tilt)*math.Sin(longitude))
	hourAngle, lat := (280.46061837+360.98564736629*days+point[0])*degree-ascension, point[1]*degree
	return math.Asin(math.Sin(lat)*math.Sin(declination)+math.Cos(lat)*math.Cos(declination)*math.Cos(hourAngle)) / degree
}

func (f *Facts) aimedGrants() []*Grant {
	return slices.DeleteFunc(slices.Concat(f.Grants...), func(g *Grant) bool { return g.Target == nil })
}

func checkLit(f *Facts, v *Finding) {
	for _, g := range f.aimedGrants() {
		asked, sensor, low := g.Life.Request, f.Fleet[*g.Satellite].Sensor, min(sun(g.Window.Start, g.Target), sun(g.Window.End, g.Target))
		v.expect(asked.Sensor == "" || asked.Sensor == sensor, "%v asked for %s, and got a satellite with %q", g.Life, asked.Sensor, sensor)
		v.expect(asked.widest() == g.widest(), "%v asked for %v degrees off nadir, and shows %v", g.Life, asked.widest(), g.widest())
		v.expect(sensor != "optical" || low > asked.leastSun()-sunSlack, "%v is an optical image with the sun at %.1f degrees", g.Life, low)
	}
}

func checkTrueView(f *Facts, v *Finding) {
	sky := orbits(f.Charter)
	for _, g := range f.aimedGrants() {
		middle := g.Window.Start + Stamp(g.Duration/2)
		truly := View{sun(middle, g.Target), sky[*g.Satellite].offNadir(middle, g.Target)}
		v.expect(g.View != nil && math.Abs(g.View.Sun-truly.Sun) < sunSlack && math.Abs(g.View.OffNadir-truly.OffNadir) < orbitSlack,
			"%v shows the view %+v, which is %+v", g.Life, g.View, truly)
	}
}

// checkTrueDarkness judges the advice. That there was no lit sighting is for true_refusals.
func checkTrueDarkness(f *Facts, v *Finding) {
	for _, l := range f.whole() {
		if t := l.answer(); t != nil && t.Order.Reason == "no_light" {
			o := t.Order
			v.expect(strings.Contains(strings.ToLower(o.Advice), "radar"), "%v is not told of radar: %s", l, o.Advice)
			highest := 90 - max(math.Abs(o.Target[1])-23.4, 0)
			v.expect(o.NextLight == 0 && highest < o.leastSun()+1 || o.NextLight >= o.NotAfter-Stamp(o.Duration) && sun(o.NextLight, o.Target) > o.leastSun()-sunSlack,
				"%v is told of light at %v", l, o.NextLight)
		}
	}
}

func checkSlew(f *Facts, v *Finding) {
	for s, grants := range f.Grants {
		grants = slices.SortedFunc(slices.Values(grants), func(a, b *Grant) int { return int(a.Window.Start - b.Window.Start) })
		for i, a := range grants {
			v.Examined += int(min(f.Fleet[s].Slew, 1))
			for _, b := range grants[i+1:] {
				gap := b.Window.Start - a.Window.End
				if gap >= f.Fleet[s].Slew {
					break
				}
				if gap >= 0 && a.Life != b.Life && (a.From <= b.Until && b.From <= a.Until || a.Life.Runs != nil && b.Life.Runs != nil) {
					v.expect(false, "%v leaves %d s to slew after %v", b.Life, int(gap), a.Life)
				}
			}
		}
	}
}

// underCost says whether a request names a satellite, and less than that takes.
func (f *Facts) underCost(r Request) bool {
	return r.Satellite != nil && (r.Energy < f.Fleet[*r.Satellite].LeastEnergy*r.Duration || r.Storage < f.Fleet[*r.Satellite].LeastStorage*r.Duration)
}

func checkLeastCost(f *Facts, v *Finding) {
	for _, g := range slices.Concat(f.Grants...) {
		if s := f.Fleet[*g.Satellite]; s.LeastEnergy+s.LeastStorage > 0 {
			v.expect(!f.underCost(g.Request), "%v is charged less than its work takes", g.Life)
		}
	}
}

// equip spoils a record by giving its imagers a property that their grants took no heed of.
func equip(change func(*Satellite)) func(*Facts) {
	return func(f *Facts) {
		for s := range f.imagers() {
			change(&f.Fleet[s])
		}
	}
}

func ranOnAPlace(l *Life) bool { return l.Runs != nil && l.Request.Target != nil && l.answer() != nil }

var imagePlants = []Plant{
	{"lit", "optical images are granted in the polar night", equip(func(s *Satellite) { s.Sensor = "optical" })},
	{"slew", "orders run back to back on a satellite that must turn", equip(func(s *Satellite) { s.Slew = 3 })},
	{"within_quota", "an order slews on a partner's seconds", equip(func(s *Satellite) { s.Slew = 3 })},
	{"least_cost", "images are charged a joule a second too little", equip(func(s *Satellite) { s.LeastEnergy = 201 })},
	{"in_view", "an image is wider than its order allows", func(f *Facts) {
		for _, g := range f.aimedGrants() {
			rewrite(g.Life, func(o *Order) { o.MaxOffNadir = 30 })
		}
	}},
	{"true_view", "the sun is shown a fifth of a degree too high", func(f *Facts) {
		rewrite(first(f.Lives, ranOnAPlace), func(o *Order) {
			if o.View != nil {
				o.View.Sun += 0.2
			}
		})
	}},
	{"true_darkness", "a refusal for darkness gives no first light", func(f *Facts) { f.refuse(first(f.Lives, ranOnAPlace), "no_light") }},
}
