// Package antenna schedules one nation's antennas, an hour at a time, giving
// them first to the satellites that the nation has not seen for longest. A nation
// that is dealt pieces serves before those the satellites on which its next pieces lie.
//
// It promises that every contact lies inside a pass, that an antenna serves one
// satellite at a time, and that the nation never has two contacts with one
// satellite at once. An hour's plan is a function of the charter, the orbits and the
// hours before, so any leader can carry on where another stopped. No other
// nation is consulted, and a satellite may be in several nations' contacts.
package antenna

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const (
	longestS  int64 = 600 // a longer pass is cut, to free the antenna
	usualS    int64 = 480 // a contact is at least this long, if one can be had
	shortestS int64 = 180
	slewS     int64 = 15      // between two contacts of one antenna
	restS     int64 = 20 * 60 // between two contacts with one satellite; sooner would carry little that is new
)

// A Contact is the seconds [Start, End) in which a station talks to a satellite.
type Contact struct {
	Station, Antenna, Satellite int
	Start, End                  int64
}

// Timetable returns an hour's contacts in the form in which they are published.
func Timetable(hour int64, contacts []Contact) *msg.Timetable {
	timetable := &msg.Timetable{Hour: hour}
	for _, c := range contacts {
		timetable.Contacts = append(timetable.Contacts, &msg.Contact{
			Station: int32(c.Station), Antenna: int32(c.Antenna), Satellite: int32(c.Satellite), Start: c.Start, End: c.End,
		})
	}
	return timetable
}

// A Planner plans for one nation. It is safe for concurrent use.
type Planner struct {
	nation      int
	charter     *charter.Charter
	fleet       []charter.Satellite
	satellites  []*orbit.Propagator
	sites       []orbit.Site
	stations    []int // by site: the charter's number
	antennas    []int // by site: how many
	memoryHours int64
}

// NewPlanner prepares to schedule the stations that a nation has in the charter.
func NewPlanner(c *charter.Charter, nation int) *Planner {
	p := &Planner{nation: nation, charter: c, fleet: c.Satellites}
	for _, satellite := range c.Satellites {
		p.satellites = append(p.satellites, orbit.NewPropagator(satellite.Orbit))
	}
	antennas := 0
	for i, station := range c.StationsInService() {
		if station.Nation == nation {
			p.sites = append(p.sites, orbit.Site{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg})
			p.stations = append(p.stations, i)
			p.antennas = append(p.antennas, station.Antennas)
			antennas += station.Antennas
		}
	}
	// Long enough to go round the fleet at only three contacts an antenna an hour.
	p.memoryHours = int64(min(48, 3+len(c.Satellites)/max(1, 3*antennas)))
	return p
}

// Flying returns a planner that goes by a sky's orbits instead of the charter's.
func (p *Planner) Flying(sky *orbit.Sky) *Planner {
	flying := *p
	flying.satellites = make([]*orbit.Propagator, len(p.satellites))
	for i := range flying.satellites {
		flying.satellites[i] = sky.Propagator(i)
	}
	return &flying
}

// passes returns a satellite's over the nation's stations, unless it has long been retired.
func (p *Planner) passes(satellite int, from, to int64) []orbit.Pass {
	if p.fleet[satellite].Gone(from) {
		return nil
	}
	return p.satellites[satellite].Passes(p.sites, from, to)
}

// MemoryHours is how many earlier hours Hour looks at. With fewer its plans are
// still sound, but it can't tell who has waited longest.
func (p *Planner) MemoryHours() int64 { return p.memoryHours }

// Hour plans the contacts that start in an hour (a time divided by 3600), in
// order of their starts. Earlier holds the nation's contacts of the hours
// before, in any order.
func (p *Planner) Hour(hour int64, earlier []Contact) []Contact {
	plan := p.resume(hour, earlier)
	waiting := make([]int, len(p.satellites))
	passes := make([][]orbit.Pass, len(p.satellites))
	for i := range p.satellites {
		waiting[i] = i
		passes[i] = p.passes(i, plan.start, plan.end)
		plan.urgency[i] = p.urgency(i, hour, plan.lastSeen[i])
	}
	// Everyone has a turn before anyone has a second, which is also the order of
	// who has been unseen longest.
	for leastS := shortestS; len(waiting) > 0; leastS = usualS {
		slices.SortFunc(waiting, plan.longestUnseen)
		served := waiting[:0]
		for _, satellite := range waiting {
			if plan.book(satellite, passes[satellite], usualS) || plan.book(satellite, passes[satellite], leastS) {
				served = append(served, satellite)
			}
		}
		waiting = served
	}
	slices.SortFunc(plan.contacts, byStart)
	return plan.contacts
}

// A plan is one hour while it is being filled.
type plan struct {
	start, end int64
	stations   []int
	lots       []uint64 // by satellite: who goes first of those unseen equally long
	free       [][]span // by site: when each of its antennas is free
	lastSeen   []int64  // by satellite: the end of its latest contact, or 0
	urgency    []int64  // by satellite: see Planner.urgency
	contacts   []Contact
}

type span struct {
	antenna    int
	start, end int64
}

// resume starts an hour from where the earlier ones left antennas and satellites.
func (p *Planner) resume(hour int64, earlier []Contact) *plan {
	pl := &plan{
		start: hour * 3600, end: (hour + 1) * 3600, stations: p.stations,
		free: make([][]span, len(p.sites)), lastSeen: make([]int64, len(p.satellites)),
		lots: drawLots(p.nation, hour, len(p.satellites)), urgency: make([]int64, len(p.satellites)),
	}
	for site, antennas := range p.antennas {
		for antenna := range antennas {
			pl.free[site] = append(pl.free[site], span{antenna, pl.start, pl.end + longestS})
		}
	}
	for _, c := range earlier {
		site, ours := slices.BinarySearch(p.stations, c.Station)
		if !ours || c.Antenna >= p.antennas[site] || c.Start >= pl.start || c.Start < pl.start-p.memoryHours*3600 {
			continue
		}
		pl.lastSeen[c.Satellite] = max(pl.lastSeen[c.Satellite], c.End)
		free := &pl.free[site][c.Antenna]
		free.start = max(free.start, c.End+slewS)
	}
	return pl
}

// drawLots gives the same lots on every replica. It scrambles as SplitMix64 does.
func drawLots(nation int, hour int64, satellites int) []uint64 {
	lots := make([]uint64, satellites)
	for satellite := range lots {
		x := (uint64(hour)<<36 ^ uint64(nation)<<24 ^ uint64(satellite)) * 0x9E3779B97F4A7C15
		x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
		x = (x ^ x>>27) * 0x94D049BB133111EB
		lots[satellite] = x ^ x>>31
	}
	return lots
}

// longestUnseen yields only to urgency. It breaks ties differently each hour, so that no satellite is always
// last, and in each nation. Nations that have too few antennas to see the whole
// fleet in an hour would otherwise all go round it in step.
func (pl *plan) longestUnseen(a, b int) int {
	return cmp.Or(cmp.Compare(pl.urgency[b], pl.urgency[a]), cmp.Compare(pl.lastSeen[a], pl.lastSeen[b]), cmp.Compare(pl.lots[a], pl.lots[b]))
}

// book gives a satellite its earliest contact of at least leastS, if it can.
func (pl *plan) book(satellite int, passes []orbit.Pass, leastS int64) bool {
	best := Contact{Start: pl.end}
	var bestSite, bestSpan int
	var bestIdleS int64
	for _, pass := range passes {
		for i, free := range pl.free[pass.Site] {
			start := max(pass.Start, free.start, pl.lastSeen[satellite]+restS)
			end := min(pass.End, free.end, start+longestS)
			// Of antennas that are as early, take the one that has idled least.
			idleS := start - free.start
			if end-start >= leastS && (start < best.Start || start == best.Start && idleS < bestIdleS) {
				best = Contact{pl.stations[pass.Site], free.antenna, satellite, start, end}
				bestSite, bestSpan, bestIdleS = pass.Site, i, idleS
			}
		}
	}
	if best.Start == pl.end {
		return false
	}
	free := &pl.free[bestSite][bestSpan]
	rest := span{free.antenna, best.End + slewS, free.end}
	free.end = best.Start - slewS
	// In a large fleet most satellites find no room, and each would look at every scrap.
	pl.free[bestSite] = slices.DeleteFunc(append(pl.free[bestSite], rest), func(s span) bool { return s.end-s.start < shortestS })
	pl.lastSeen[satellite], pl.urgency[satellite] = best.End, 0
	pl.contacts = append(pl.contacts, best)
	return true
}
