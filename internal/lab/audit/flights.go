package audit

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/orbit"
	"accord.example/boreal/internal/world/truth"
)

// refitS is how long a nation may go on planning by a satellite's last elements when it has newer ones.
const refitS = 600

// A flight is where one satellite truly was, and what its pilots said of it.
type flight struct {
	*orbit.Flight
	burns     []int64
	orbits    []publication // the charter's first, and then by when they were sent
	blackouts []record.Notice
	lied      bool // so nobody can be blamed for what they believed of it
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
			orbits: []publication{{record.Notice{Sent: -never}, orbit.NewPropagator(model.Orbit)}},
		})
	}
	for _, burn := range e.Run.Truth.Burns {
		e.flights[burn.Satellite].burns = append(e.flights[burn.Satellite].burns, burn.At)
	}
	for _, n := range slices.SortedStableFunc(slices.Values(e.Notices), func(a, b record.Notice) int { return cmp.Compare(a.Sent, b.Sent) }) {
		f := &e.flights[n.Satellite]
		if f.lied = f.lied || n.Lie; n.Elements != nil {
			// Partners that refused forced elements find all later ones just as far from theirs.
			n.Forced = n.Forced || f.orbits[len(f.orbits)-1].Forced
			f.orbits = append(f.orbits, publication{n, orbit.NewPropagator(*n.Elements)})
		}
		if n.Closed != nil {
			f.blackouts = append(f.blackouts, n)
		}
	}
}

// slewS is how many seconds an order claims before its work.
func (e *evidence) slewS(satellite int) int64 { return e.Charter.Satellites[satellite].SlewS }

// claimed is a grant's seconds, with those of its slew.
func (e *evidence) claimed(g record.Grant) run { return run{g.Start - e.slewS(g.Satellite), g.End()} }

func (r run) touches(closed [2]int64) bool { return r.start < closed[1] && closed[0] < r.end }

// heardOf is when a nation must have had a notice from its pilot, over any links.
func (e *evidence) heardOf(nation int, n record.Notice) time.Duration {
	switch {
	case n.Answered == 0 || n.Forced || e.flights[n.Satellite].lied || e.lostLedger[n.Pilot]:
		return never
	case nation == n.Pilot:
		return n.Answered
	}
	return union(e.apart[n.Pilot][nation], e.nationUpset[n.Pilot], e.nationUpset[nation]).deadline(n.Answered, promised)
}

// adopted is when a nation must have been planning by some elements, or by later ones.
func (e *evidence) adopted(nation int, p publication) time.Duration {
	return e.nationUpset[nation].deadline(e.heardOf(nation, p.Notice), e.lasting(refitS)+time.Second)
}

// believable returns the orbits that a nation may have planned a satellite by at some moment of a span.
func (e *evidence) believable(nation, satellite int, during span) (orbits []publication) {
	for _, p := range e.flights[satellite].orbits {
		if p.Sent > during.to {
			break
		}
		if len(orbits) > 0 && e.adopted(nation, p) < during.from {
			orbits = nil
		}
		orbits = append(orbits, p)
	}
	return orbits
}

// astray reports whether a nation may have been wrong about a satellite's orbit, by more than
// drift, at some moment of a span.
func (e *evidence) astray(nation, satellite int, during span) bool {
	f := &e.flights[satellite]
	if len(f.burns) == 0 || f.lied {
		return f.lied
	}
	oldest := e.believable(nation, satellite, during)[0]
	return slices.ContainsFunc(f.burns, func(at int64) bool {
		return e.Run.Wall(at) <= during.to && (oldest.Elements == nil || oldest.Elements.Epoch.Unix() < at)
	})
}

// closed reports whether a blackout that had been announced by some time touches any of a satellite's seconds.
func (e *evidence) closed(satellite int, seconds run, by time.Duration) bool {
	return slices.ContainsFunc(e.flights[satellite].blackouts, func(n record.Notice) bool { return n.Sent <= by && seconds.touches(*n.Closed) })
}

// audible reports whether the satellite was truly above the station for the whole of a contact.
func (e *evidence) audible(c record.Contact) bool {
	if f := &e.flights[c.Satellite]; len(f.burns) > 0 || f.lied {
		from, to := truth.Audible(f.At(c.Start), &e.Charter.Stations[c.Station], c.Start, c.End)
		return from == c.Start && to == c.End
	}
	return true
}

// spoiled reports whether a blackout, a burn, a lie or a retirement truly stood in a grant's way. Drift never
// counts: the ground must leave a margin for it.
func (e *evidence) spoiled(s *orderHistory) bool {
	g, f := s.last.Grant, &e.flights[s.last.Satellite]
	if e.closed(g.Satellite, e.claimed(g), e.Run.Wall(g.Start)) || e.retiring(g.Satellite, e.Run.Wall(g.Start)+toBegin) {
		return true
	}
	r, misled := s.aimedRequest(), e.astray(s.nation, g.Satellite, span{s.grantedAfter, e.Run.Wall(g.Start)})
	return misled && r != nil && (s.last.Reason == "new_orbit" || widestDeg(f.At(g.Start), g, r) > maxOffNadirDeg(r)-roundingDeg)
}

// untrueSpoilage says what is false about an ending that blames physics.
func (e *evidence) untrueSpoilage(s *orderHistory, reason string, by time.Duration) string {
	g, r := s.last.Grant, s.aimedRequest()
	if !g.Granted() {
		return ""
	}
	f := &e.flights[g.Satellite]
	switch reason {
	case "blackout":
		if !e.closed(g.Satellite, e.claimed(g), by) {
			return "was lost to a blackout, but none had been announced for its window"
		}
	case "out_of_view":
		if r == nil || widestDeg(f.At(g.Start), g, r) < maxOffNadirDeg(r)-roundingDeg {
			return "was said to be out of view, but was not"
		}
	case "too_dark":
		if r == nil || !e.optical(g.Satellite) || lowestSunDeg(g, r) > minSunDeg(r)+sunRoundingDeg {
			return "was said to be too dark, but was not"
		}
	case "new_orbit":
		if r == nil || !slices.ContainsFunc(f.orbits[1:], func(p publication) bool {
			return p.Sent <= by && widestDeg(p.Propagator, g, r) > maxOffNadirDeg(r)-roundingDeg
		}) {
			return "was lost to a new orbit, but every one that was published has its target in view"
		}
	}
	return ""
}
