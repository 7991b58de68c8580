package antenna

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/world/orbit"
)

// driftS is how far a pass may move before its contact is planned again. Fresh elements move
// nearly every pass by a second or so, and a link that starts so much later loses nothing.
const driftS = 10

// Conditions are what a plan depends on, apart from the charter.
type Conditions struct {
	Sky     *orbit.Sky
	Outages []Outage
}

// An Outage is the seconds [Start, End) in which a station is to have no contact.
type Outage struct {
	Station    int
	Start, End int64
}

// Revise plans an hour again, and moves as little as it can, since grants count on the contacts.
// Those that start before a time stay as they are, and so do all that can still be kept. Each of
// the others is replaced by the nearest that is free, if any. Satellites that are left with no
// contact then get what antennas can spare. Around holds the contacts of the hours before and after.
func (p *Planner) Revise(hour int64, planned, around []Contact, from int64) []Contact {
	r := &revision{Planner: p, hour: hour, from: max(from, hour*3600), free: p.antennasFree(hour), busy: map[int][]Contact{}}
	for _, c := range around {
		r.occupy(c)
	}
	var lost []Contact
	for _, c := range planned {
		if c.Start < from || p.keepable(c) {
			r.keep(c)
		} else {
			lost = append(lost, c)
		}
	}
	for _, c := range lost {
		r.replace(c, hour*3600-2*LongestS)
	}
	served := make([]bool, len(p.satellites))
	for _, c := range r.contacts {
		served[c.Satellite] = true
	}
	for satellite := range p.satellites {
		if !served[satellite] {
			r.replace(Contact{Satellite: satellite, Start: r.from, End: r.from + LongestS}, hour*3600)
		}
	}
	slices.SortFunc(r.contacts, byStart)
	return r.contacts
}

// keepable reports whether a contact is still possible. A retired satellite keeps its contacts, since it must be told
// of that and answer for its orders.
func (p *Planner) keepable(c Contact) bool {
	site, ours := slices.BinarySearch(p.stations, c.Station)
	if !ours || p.antennas[site] == 0 {
		return false
	}
	out := func(o Outage) bool { return o.Station == c.Station && o.Start < c.End && c.Start < o.End }
	return !slices.ContainsFunc(p.outages, out) && p.satellites[c.Satellite].InView(p.sites[site], c.Start+driftS, c.End-driftS)
}

// A revision is one hour while it is being planned again.
type revision struct {
	*Planner
	hour, from int64
	free       [][]span          // by site
	busy       map[int][]Contact // by satellite
	contacts   []Contact
}

func (r *revision) keep(c Contact) {
	r.contacts = append(r.contacts, c)
	r.occupy(c)
}

func (r *revision) occupy(c Contact) {
	if site, ours := slices.BinarySearch(r.stations, c.Station); ours {
		r.free[site] = without(r.free[site], span{c.Antenna, c.Start - slewS, c.End + slewS})
	}
	r.busy[c.Satellite] = append(r.busy[c.Satellite], c)
}

// replace books the contact that is most like a wanted one, in a pass that rises at some time or later.
func (r *revision) replace(wanted Contact, rises int64) {
	if r.charter.Satellites[wanted.Satellite].Retired {
		return
	}
	var best Contact
	unlikeS := func(c Contact) int64 {
		return max(c.Start-wanted.Start, wanted.Start-c.Start) + 2*(LongestS-(c.End-c.Start))
	}
	end := (r.hour + 1) * 3600
	for _, pass := range r.satellites[wanted.Satellite].Passes(r.sites, rises, end) {
		open := slices.Clone(r.free[pass.Site])
		for _, c := range r.busy[wanted.Satellite] {
			open = without(open, span{anyAntenna, c.Start - restS, c.End + restS})
		}
		for _, free := range open {
			first, last := max(pass.Start, free.start, r.from), min(pass.End, free.end)
			start := max(first, min(wanted.Start, last-LongestS))
			c := Contact{r.stations[pass.Site], free.antenna, wanted.Satellite, start, min(last, start+LongestS), r.refitted[wanted.Satellite]}
			if c.Start < end && c.End-c.Start >= shortestS && (best.End == 0 || unlikeS(c) < unlikeS(best)) {
				best = c
			}
		}
	}
	if best.End != 0 {
		r.keep(best)
	}
}

const anyAntenna = -1

// without takes some seconds of one antenna, or of all, out of a site's spans.
func without(spans []span, taken span) []span {
	for i, s := range spans {
		if taken.antenna != anyAntenna && taken.antenna != s.antenna || taken.end <= s.start || s.end <= taken.start {
			continue
		}
		if spans[i].start = taken.end; s.start < taken.start {
			spans = append(spans, span{s.antenna, s.start, taken.start})
		}
	}
	return slices.DeleteFunc(spans, func(s span) bool { return s.end <= s.start })
}

func byStart(a, b Contact) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Station, b.Station), cmp.Compare(a.Antenna, b.Antenna))
}
