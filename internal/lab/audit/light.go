package audit

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// sunRoundingDeg is how far two honest reckonings of the sun may differ.
const sunRoundingDeg = 0.03

// targetsAreLit wants the sun high enough for every window of an optical imager's that has a target.
func targetsAreLit(e *evidence, f *Finding) {
	for satellite, grants := range e.grants {
		for _, s := range grants {
			if r := s.aimedRequest(); r != nil && e.optical(satellite) {
				if f.Judged++; lowestSunDeg(s.last.Grant, r) < minSunDeg(r)-sunRoundingDeg {
					f.violate("%v is for %v, where the sun is then at %.2f degrees", e.tell(s), *r.Target, lowestSunDeg(s.last.Grant, r))
				}
			}
		}
	}
}

func (e *evidence) optical(satellite int) bool {
	return e.Charter.Satellites[satellite].Sensor == charter.Optical
}

func minSunDeg(r *record.Request) float64 { return *cmp.Or(r.MinSunDeg, new(10.0)) }

func lowestSunDeg(g record.Grant, r *record.Request) float64 {
	return min(sunDeg(g.Start, *r.Target), sunDeg(g.End(), *r.Target))
}

// sunDeg is the sun's elevation, without refraction. The system turns a vector with the stars. This
// goes as a sundial does, by the declination and the equation of time, so that they share no mistake.
func sunDeg(t int64, place [2]float64) float64 {
	const rad, epoch2000, dayS = math.Pi / 180, 946_728_000, 86_400
	centuries := float64(t-epoch2000) / dayS / 36525
	mean, anomaly := (280.46646+36000.76983*centuries)*rad, (357.52911+35999.05029*centuries)*rad
	e, tilt := 0.016708634-0.000042037*centuries, (23.439291-0.0130042*centuries)*rad
	const aberration = 0.00569 * rad
	centre := 2*e*math.Sin(anomaly) + 1.25*e*e*math.Sin(2*anomaly)
	longitude := mean + centre - aberration
	declination := math.Asin(math.Sin(tilt) * math.Sin(longitude))

	y := math.Pow(math.Tan(tilt/2), 2)
	ahead := -centre + y*math.Sin(2*longitude) - y*y/2*math.Sin(4*longitude) // of the mean sun
	hourAngle := (float64(t%dayS)/dayS*360-180+place[0])*rad + ahead
	latitude := place[1] * rad
	return math.Asin(math.Sin(latitude)*math.Sin(declination)+math.Cos(latitude)*math.Cos(declination)*math.Cos(hourAngle)) / rad
}

// darknessIsTrue wants an order that is refused no_light to have had no lit sighting, and its satellite to end no order as too_dark.
func darknessIsTrue(e *evidence, f *Finding) {
	sky := e.Charter.NewSky()
	for _, s := range e.stories {
		r := s.aimedRequest()
		if r == nil || s.last == nil {
			continue
		}
		if ending := s.endingOnBoard(); ending != nil && ending.Reason == "too_dark" {
			f.violate("%v was granted, and its satellite found it too dark", e.tell(s))
		}
		i := slices.IndexFunc(s.exchanges, func(x *record.Exchange) bool { return x.Order != nil && x.Order.Reason == "no_light" })
		if i < 0 {
			continue
		}
		f.Judged++
		// A clock may be wrong by minutes, and an orbit by seconds.
		const soonS, briefS = 900, 60
		from, to := max(r.NotBefore, e.Run.Mission(s.exchanges[i].Answered)+soonS), min(r.NotAfter, e.Run.Mission(s.sent)+e.Charter.HorizonS-soonS)
		for _, skew := range e.Faults { // a nation can't use a sighting that has passed by all its clocks
			if answered := s.exchanges[i].Answered; slices.Contains(skew.Nations, s.nation) && skew.From <= answered && s.sent <= skew.To {
				from = max(from, e.Run.Mission(answered)+skew.AheadS)
			}
		}
		for seen := range e.usefulSightings(sky, r, from, to) {
			if seen.End-seen.Start >= r.DurationS+briefS && e.surelyServes(s.nation, seen.Satellite, seen.End, s.sent, s.exchanges[i].Answered) &&
				!e.astray(s.nation, seen.Satellite, span{-never, s.exchanges[i].Answered}) {
				f.violate("%v was refused for want of light, though satellite %d could image it at t=%d", e.tell(s), seen.Satellite, seen.Start-e.Run.Began)
				break
			}
		}
	}
}

// The manual says by how much a window on a satellite with a sensor keeps inside its pass and its limits.
const marginS, marginDeg = 2, 0.1

// usefulSightings yields the times when an imager that suits a request sees its target within its limits, less the margins.
func (e *evidence) usefulSightings(sky *orbit.Sky, r *record.Request, from, to int64) iter.Seq[orbit.Opportunity] {
	return func(yield func(orbit.Opportunity) bool) {
		suits := func(satellite int, _ int64) bool { return e.suits(r, satellite) }
		for o := range sky.SightingsBy(suits, r.Target[0], r.Target[1], from-marginS, to+marginS) {
			if e.Charter.Satellites[o.Satellite].Sensor != charter.NoSensor {
				o = sky.Narrow(o, r.Target[0], r.Target[1], maxOffNadirDeg(r)-marginDeg)
				o.Start, o.End = o.Start+marginS, o.End-marginS
			} else if r.MaxOffNadirDeg != nil {
				o = sky.Narrow(o, r.Target[0], r.Target[1], maxOffNadirDeg(r))
			}
			if e.optical(o.Satellite) && o.Start < o.End {
				o = orbit.Sunlit(o, r.Target[0], r.Target[1], minSunDeg(r)+marginDeg)
			}
			if o.Start, o.End = max(o.Start, from), min(o.End, to); o.Start < o.End && !yield(o) {
				return
			}
		}
	}
}

// suits reports whether a satellite is the one, and has the sensor, that a request names, and can work for what it offers.
func (e *evidence) suits(r *record.Request, satellite int) bool {
	model := &e.Charter.Satellites[satellite]
	return (r.Satellite == nil || *r.Satellite == satellite) && (r.Sensor == "" || r.Sensor == model.Sensor.Word()) &&
		!exceeds(model.LeastCost(r.DurationS), charter.Budget{EnergyJ: r.EnergyJ, StorageMB: r.StorageMB})
}
