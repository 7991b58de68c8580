package audit

import (
	"cmp"
	"math"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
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
