package audit

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/orbit"
	"accord.example/boreal/internal/world/truth"
)

// A flight is where one satellite truly was, and what was announced of it.
type flight struct {
	*orbit.Flight
	burns     []int64
	orbits    []publication // the charter's first, and then by when they were sent
	blackouts []record.Notice
}

// A publication is elements that a nation may have planned by.
type publication struct {
	record.Notice
	*orbit.Propagator
}

func (e *evidence) gatherFlights() {
	for satellite, model := range e.Charter.Satellites {
		e.flights = append(e.flights, flight{
			Flight: e.Run.Truth.Flight(e.Charter, satellite),
			orbits: []publication{{record.Notice{Sent: -never, Elements: &model.Orbit}, orbit.NewPropagator(model.Orbit)}},
		})
	}
	for _, burn := range e.Run.Truth.Burns {
		e.flights[burn.Satellite].burns = append(e.flights[burn.Satellite].burns, burn.At)
	}
	for _, n := range slices.SortedStableFunc(slices.Values(e.Notices), func(a, b record.Notice) int { return cmp.Compare(a.Sent, b.Sent) }) {
		switch n.Kind {
		case record.Elements:
			e.flights[n.Subject].orbits = append(e.flights[n.Subject].orbits, publication{n, orbit.NewPropagator(*n.Elements)})
		case record.Blackout:
			e.flights[n.Subject].blackouts = append(e.flights[n.Subject].blackouts, n)
		case record.Outage:
			e.stationClosures = append(e.stationClosures, n)
		}
	}
}

func (r run) meets(closed [2]int64) bool { return r.start < closed[1] && closed[0] < r.end }

// heardOf is when a nation must have had a notice, over any links. A ruling on its sender may have changed the pilot, or held up that log.
func (e *evidence) heardOf(nation int, n record.Notice) time.Duration {
	pilot := n.Nation
	if n.Kind != record.Outage {
		pilot = e.Charter.Pilot(n.Subject)
	}
	switch {
	case n.Answered == 0 || e.lostLedger[n.Nation] || e.lostLedger[nation] || pilot != n.Nation || slices.ContainsFunc(e.Votes, func(v record.Vote) bool { return v.Nation == pilot }):
		return never
	case nation == n.Nation:
		return n.Answered
	}
	return union(e.apart[n.Nation][nation], e.nationUpset[n.Nation], e.nationUpset[nation]).deadline(n.Answered, promised)
}

// believable returns the orbits by which a nation may have planned for a satellite, at some moment of a span.
func (e *evidence) believable(nation, satellite int, during span) (orbits []publication) {
	for _, p := range e.flights[satellite].orbits {
		if p.Sent > during.to {
			break
		}
		if len(orbits) > 0 && e.heardOf(nation, p.Notice) < during.from {
			orbits = nil
		}
		orbits = append(orbits, p)
	}
	return orbits
}

// astray reports whether a nation may have been wrong about a satellite's orbit, by more than drift, at some moment of a span.
func (e *evidence) astray(nation, satellite int, during span) bool {
	f := &e.flights[satellite]
	if len(f.burns) == 0 && !slices.ContainsFunc(f.orbits, func(p publication) bool { return p.False }) {
		return false
	}
	return slices.ContainsFunc(e.believable(nation, satellite, during), func(p publication) bool {
		return p.False || slices.ContainsFunc(f.burns, func(at int64) bool { return e.Run.Wall(at) <= during.to && p.Elements.Epoch.Unix() <= at })
	})
}

// closed reports whether a blackout that had been announced by some time meets a grant.
func (e *evidence) closed(g record.Grant, by time.Duration) bool {
	return slices.ContainsFunc(e.flights[g.Satellite].blackouts, func(n record.Notice) bool { return n.Sent <= by && e.claimed(g).meets(n.Closed) })
}

// dependable reports whether no outage met a contact, and its satellite was truly above its station throughout.
func (e *evidence) dependable(c record.Contact) bool {
	if slices.ContainsFunc(e.stationClosures, func(n record.Notice) bool { return n.Subject == c.Station && run{c.Start, c.End}.meets(n.Closed) }) {
		return false
	}
	station := e.Charter.Stations[c.Station]
	if !e.astray(station.Nation, c.Satellite, span{-never, e.Run.Wall(c.End)}) {
		return true
	}
	from, to := truth.Audible(e.flights[c.Satellite].At(c.Start), station, c.Start, c.End)
	return from == c.Start && to == c.End
}

// spoiled reports whether a blackout, an outage, a burn or a lie stood in a grant's way. Drift never
// counts, since the ground must leave a margin for it.
func (e *evidence) spoiled(s *story) bool {
	g, start := s.last.Grant, e.Run.Wall(s.last.Start)
	if s.ran != nil {
		return false
	}
	if e.Run.InventedSky && s.aimedRequest() != nil && cmp.Or(s.last.Spoiled, s.last.Reason) == "new_orbit" {
		return true // no true orbit bears out a sighting that was made up
	}
	return e.closed(g, start) || s.last.Reason == "station_outage" || s.last.Spoiled == "station_outage" || e.astray(s.nation, g.Satellite, span{s.sent, start})
}

// untrueSpoilage says what is false about a reason that blames a blackout, an outage or an orbit.
func (e *evidence) untrueSpoilage(s *story, l look) string {
	sent := func(n record.Notice) bool { return n.Sent <= l.answered }
	switch reason := cmp.Or(l.Spoiled, l.Reason); {
	case e.Run.Shared:
	case reason == "blackout" && l.Granted() && !e.closed(l.Grant, l.answered),
		reason == "blackout" && !slices.ContainsFunc(e.Notices, func(n record.Notice) bool { return n.Kind == record.Blackout && sent(n) }):
		return "blames a blackout, but none had been announced for its time"
	case reason == "station_outage" && !slices.ContainsFunc(e.stationClosures, func(n record.Notice) bool { return sent(n) && (!l.Granted() || n.Closed[0] < l.Start+3600) }):
		return "blames an outage, but none had been announced for its time"
	case reason == "new_orbit" && len(e.believable(s.nation, l.Satellite, span{-never, l.answered})) == 1:
		return "blames a new orbit, but none had been published"
	}
	return ""
}

// agreeOn reports whether a nation and a contact's owner both had the satellite's true orbit throughout a span, and had had time to replan by it.
func (e *evidence) agreeOn(nation int, c record.Contact, during span) bool {
	during.from -= promised
	return !e.astray(nation, c.Satellite, during) && !e.astray(e.Charter.Stations[c.Station].Nation, c.Satellite, during)
}

// anyAstray reports whether either of two nations may have been wrong about any orbit in a span.
func (e *evidence) anyAstray(a, b int, during span) bool {
	for satellite := range e.flights {
		if e.astray(a, satellite, during) || e.astray(b, satellite, during) {
			return true
		}
	}
	return false
}

// grantedBy returns, of the orbits that an order's nation may have believed, the one that has its target best in view.
func (e *evidence) grantedBy(s *story, target [2]float64) *orbit.Propagator {
	widest := func(p publication) float64 {
		return max(offNadirDeg(p.Propagator, s.last.Start, target), offNadirDeg(p.Propagator, s.last.End(), target))
	}
	orbits := e.believable(s.nation, s.last.Satellite, span{min(s.sent, s.grantedAfter), s.grantedBy})
	return slices.MinFunc(orbits, func(a, b publication) int { return cmp.Compare(widest(a), widest(b)) }).Propagator
}
