package workload

import (
	"errors"
	"slices"
)

// A Scale is the size of a workload like `large` or `large-mixed`, for seeing how costs grow.
type Scale struct {
	Nations, Satellites, Stations int
	PerHour                       float64 // orders
	Ends                          float64
	Mixed                         bool
}

// The scales of the built-in workloads of these names.
var (
	Large      = Scale{Nations: 32, Satellites: 5000, Stations: 500, PerHour: 1_000_000, Ends: 6 * hour}
	LargeMixed = Scale{Nations: 32, Satellites: 5000, Stations: 500, PerHour: 1_000_000, Ends: 80 * minute, Mixed: true}
)

// Generate makes the workload. A tenth of the nations are hungry at a time, and as
// many are cut off for half of it.
func (s Scale) Generate(seed uint64) (*Workload, error) {
	const mostOrders = 50e6
	switch {
	case s.Nations < 3 || s.Nations > 1000 || s.Satellites < 20 || s.Satellites > 1e5 || s.Stations < s.Nations || s.Stations > 1e4:
		return nil, errors.New("a crisis needs 3 to 1,000 nations, 20 to 100,000 satellites, and from one station a nation to 10,000 in all")
	case !(s.PerHour > 0 && s.Ends > 0 && s.PerHour*s.Ends/hour <= mostOrders):
		return nil, errors.New("a crisis needs a length and a load above 0, and may have 50 million orders at most")
	}
	return s.script(seed).finish(), nil
}

func (s Scale) script(seed uint64) *script {
	header := Header{Nations: s.Nations, Satellites: s.Satellites, Stations: s.Stations, Speed: 10, RTTMs: 80, MbitS: 100, Ends: s.Ends}
	tenth := max(1, s.Nations/10)
	if s.Mixed {
		return mixed(header, s.PerHour, tenth, seed)
	}
	return crisis{header: &header, perHour: s.PerHour, hungry: tenth, cutOff: tenth}.script(seed)
}

// mixed is traffic of `random`'s kind, with one fixed mix: half of it comes from the hungry nations, half is for the
// hot satellites, both change four times, and a third of the ranges are exact. Eight leaders and sixteen stations are
// killed on the way. Near the end, a nation that has suffered no fault sends forty orders for each satellite in ten
// wall seconds.
func mixed(header Header, perHour float64, tenth int, seed uint64) *script {
	const (
		fullLoad          = 205 // of these orders, for each satellite and hour
		leaders, stations = 8, 16
		downS             = 2 * minute
	)
	last := 0.9 * header.Ends
	header.Score = []float64{0, last}
	s := trafficMix{
		seed: seed, lastOrder: last, shares: slices.Repeat([]int{1}, header.Nations),
		load:   perHour / float64(fullLoad*header.Satellites),
		hungry: tenth, hungerPart: 0.5, spells: 4, gradual: 0.25,
		focusPart: 0.5, hotPart: 0.05, areaKm: 2000, focusMoves: true,
		image: typicalImage, longBy: 4,
		relay: 0.04, long: 0.01, now: 0.3, far: 0.02, cancelled: 0.02, byPlace: 0.02, exact: 1.0 / 3,
	}.scriptFor(header)

	nations := s.random.Perm(header.Nations)
	bursting, others := nations[0], nations[1:]
	s.fault(last/4, Fault{Do: Cut, Nations: others[:tenth], For: last / 2})
	for i := range leaders {
		s.fault(last*float64(i+1)/(leaders+2), Fault{Do: Kill, Nation: &others[s.random.IntN(len(others))], Replica: new(Leader), For: min(downS, last/20)})
	}
	for range stations {
		s.fault(s.draw(span{0, last}), Fault{Do: Kill, Station: new(s.random.IntN(header.Stations)), For: downS})
	}
	s.burst(bursting, 0.9*last, 40*header.Satellites)
	return s
}
