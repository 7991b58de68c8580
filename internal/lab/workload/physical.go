package workload

import (
	"math"
	"slices"

	"accord.example/boreal/internal/world/charter"
)

// physical is the crisis by place on the physical fleet. Its region may lie in either hemisphere, so
// the seed decides whether it is day there, and optical imagers are of use.
func physical(seed uint64) *script {
	s := regionIn(seed, func(s *script, sideKm float64) area {
		return s.square(math.Copysign(s.draw(span{30, 60}), s.draw(span{-1, 1})), sideKm)
	})
	return s.madePhysical(0, s.Header.Satellites/10)
}

// madePhysical moves a script to the physical fleet. A part of the orders for an imager come to name a
// place near its track instead, and some of all those that name a place limit their image. The
// busiest satellites then get so many burns, and as many blackouts.
func (s *script) madePhysical(aimedPart float64, struck int) *script {
	s.Header.Fleet = Physical
	c, err := charter.Draft(s.Header.Size())
	if err != nil {
		panic(err) // every built-in size is a valid one
	}
	sky, asked, seen := c.NewSky(), make([]float64, s.Header.Satellites), map[*Order]bool{}
	for _, event := range s.Events {
		o := event.Order
		if o == nil || seen[o] {
			continue
		}
		seen[o] = true
		model := &c.Satellites[0]
		if o.Satellite != nil {
			model = &c.Satellites[*o.Satellite]
			asked[*o.Satellite]++
		}
		least := model.LeastCost(o.DurationS)
		o.EnergyJ, o.StorageMB = max(o.EnergyJ, least.EnergyJ), max(o.StorageMB, least.StorageMB)
		if o.Satellite != nil && model.Kind == charter.Imaging && s.chance(aimedPart) {
			below, _ := sky.Position(*o.Satellite, c.Start.Unix()+int64(s.draw(span{float64(o.NotBefore), float64(o.NotAfter)})))
			near := func(deg, most float64) span { return span{max(deg-3, -most), min(deg+3, most)} }
			o.Satellite, o.Target = nil, s.point(area{near(below.LonDeg, 180), near(below.LatDeg, 90)})
		}
		if o.Target != nil {
			o.Image = s.limits()
		}
		const sample = 50 // since sightings are costly
		if o.Target != nil && len(seen)%sample == 0 {
			sightings := sky.Opportunities(o.Target[0], o.Target[1], c.Start.Unix()+o.NotBefore, c.Start.Unix()+o.NotAfter, 100)
			for _, sighting := range sightings {
				asked[sighting.Satellite] += sample / float64(len(sightings))
			}
		}
	}
	s.manoeuvre(newWeightedChoice(asked), struck)
	return s
}

func (s *script) limits() (i Image) {
	among := func(values ...float64) *float64 { return &values[s.random.IntN(len(values))] }
	i.Sensor = []string{"", "", "optical", "radar"}[s.random.IntN(4)]
	if i.Sensor != "radar" && s.chance(0.2) {
		i.MinSunDeg = among(5, 20, 30)
	}
	if s.chance(0.25) {
		i.MaxOffNadirDeg = among(15, 25, 35)
	}
	return i
}

// manoeuvre adds burns, from keeping station to dodging debris, and blackouts. Half of the burns are
// planned, and so lie in a blackout. The other blackouts are for anomalies, and give little notice.
func (s *script) manoeuvre(satellites weightedChoice, count int) {
	draw := func(from span) float64 { return math.Round(s.draw(from)) }
	longest := max(10*minute, s.Header.Ends/8)
	last := min(0.6*s.Header.Ends, s.Header.Ends-10*s.Header.Speed-longest-1)
	var struck []int
	for i := range count {
		satellite := satellites.draw(s.random)
		for tries := 0; slices.Contains(struck, satellite) && tries < 100; tries++ {
			satellite = satellites.draw(s.random)
		}
		struck = append(struck, satellite)
		at := draw(span{0.05 * s.Header.Ends, last})
		ms := math.Copysign(math.Round(20*math.Pow(50, s.random.Float64()))/100, s.draw(span{-1, 1})) // 0.2 to 10
		s.fault(at, Fault{Do: Burn, Satellite: &satellite, MS: ms, For: draw(span{5 * minute, longest})})
		if i%2 == 0 {
			announced := draw(span{0, at})
			s.fault(announced, Fault{Do: Blackout, Satellite: &satellite, Notice: max(0, at-announced-5*minute), For: draw(span{10 * minute, longest})})
		} else {
			s.fault(at, Fault{Do: Blackout, Satellite: new(satellites.draw(s.random)), Notice: draw(span{0, 20 * minute}), For: draw(span{10 * minute, longest})})
		}
	}
}
