package antenna

import (
	"cmp"
	"maps"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// driftS is how far a pass may move before its contact is planned again. Fresh elements move
// nearly every pass by a second or so, and a link that starts so much later loses nothing.
const driftS = 10

// Contacts undoes Timetable.
func Contacts(published []*msg.Contact) (contacts []Contact) {
	for _, c := range published {
		contacts = append(contacts, Contact{int(c.Station), int(c.Antenna), int(c.Satellite), c.Start, c.End})
	}
	return contacts
}

// A visit is one satellite's part of one hour.
type visit struct {
	hour      int64
	satellite int
}

func (c Contact) visit() visit { return visit{c.Start / 3600, c.Satellite} }

// Replan repairs the contacts of some satellites whose orbits have changed, and returns what differs. It moves as
// little as it can, since grants count on the contacts. Those that start before from stay, and so do all that are still in
// sight. Each of the rest gives way to the nearest free antenna time in its hour, if there is any.
//
// planned has all the nation's contacts as they stand, and published has them as its timetables first had them. Those reach up to toHour.
func (p *Planner) Replan(moved map[int]bool, planned, published []Contact, from, toHour int64) (replans []*msg.Replan) {
	d := &diary{Planner: p, from: from, byAntenna: map[antennaHour][]Contact{}, byVisit: map[visit][]Contact{}}
	before, first, wanted := map[visit][]Contact{}, map[visit][]Contact{}, map[visit][]Contact{}
	served, lost := map[int]bool{}, map[int]bool{}
	for _, c := range planned {
		site, ours := slices.BinarySearch(p.stations, c.Station)
		if !ours {
			continue
		}
		before[c.visit()] = append(before[c.visit()], c)
		if !moved[c.Satellite] || c.Start < from || p.satellites[c.Satellite].InView(p.sites[site], c.Start+driftS, (c.Start+c.End)/2, c.End-driftS) {
			d.add(c)
			served[c.Satellite] = served[c.Satellite] || c.Start >= from
		} else {
			wanted[c.visit()], lost[c.Satellite] = append(wanted[c.visit()], c), true
		}
	}
	// What an earlier replan gave up may be possible again, as when false elements are corrected.
	for _, c := range published {
		if moved[c.Satellite] && c.Start >= from {
			first[c.visit()], wanted[c.visit()] = append(first[c.visit()], c), append(wanted[c.visit()], c)
		}
	}
	// A satellite that has moved far may now pass in hours that had no contact, and so may one that has none at all.
	for satellite := range moved {
		for hour := from / 3600; hour < toHour && (lost[satellite] || !served[satellite]); hour++ {
			if v := (visit{hour, satellite}); wanted[v] == nil {
				wanted[v] = []Contact{{Satellite: satellite, Start: hour * 3600}}
			}
		}
	}
	for _, v := range slices.SortedFunc(maps.Keys(wanted), func(a, b visit) int { return cmp.Or(cmp.Compare(a.hour, b.hour), a.satellite-b.satellite) }) {
		for _, c := range wanted[v] {
			if len(d.byVisit[v]) >= max(len(before[v]), len(first[v]), 1) || !d.bookNear(c) {
				break
			}
		}
		if after := slices.SortedFunc(slices.Values(d.byVisit[v]), byStart); !slices.Equal(after, slices.SortedFunc(slices.Values(before[v]), byStart)) {
			replans = append(replans, &msg.Replan{Hour: v.hour, Satellite: int32(v.satellite), Contacts: Timetable(v.hour, after).Contacts})
		}
	}
	return replans
}

// A diary has the contacts that stand, while others are being planned again.
type diary struct {
	*Planner
	from      int64
	byAntenna map[antennaHour][]Contact
	byVisit   map[visit][]Contact
}

type antennaHour struct {
	station, antenna int
	hour             int64
}

func (d *diary) add(c Contact) {
	at := antennaHour{c.Station, c.Antenna, c.Start / 3600}
	d.byAntenna[at], d.byVisit[c.visit()] = append(d.byAntenna[at], c), append(d.byVisit[c.visit()], c)
}

// bookNear books the contact in a wanted one's hour that is nearest to it and longest, if there is any.
func (d *diary) bookNear(wanted Contact) bool {
	var best Contact
	cost := func(c Contact) int64 { return max(c.Start-wanted.Start, wanted.Start-c.Start) - 2*(c.End-c.Start) }
	hour := wanted.visit().hour
	for _, pass := range d.passes(wanted.Satellite, hour*3600-2*longestS, (hour+1)*3600) {
		for antenna := range d.antennas[pass.Site] {
			station, open := d.stations[pass.Site], []span{{antenna, max(pass.Start, d.from, hour*3600), pass.End}}
			for near := hour - 1; near <= hour+1; near++ {
				open = without(open, d.byVisit[visit{near, wanted.Satellite}], restS)
				open = without(open, d.byAntenna[antennaHour{station, antenna, near}], slewS)
			}
			for _, free := range open {
				start := max(free.start, min(wanted.Start, free.end-longestS))
				c := Contact{station, antenna, wanted.Satellite, start, min(free.end, start+longestS)}
				if c.visit().hour == hour && c.End-c.Start >= shortestS && (best.End == 0 || cost(c) < cost(best)) {
					best = c
				}
			}
		}
	}
	if best.End != 0 {
		d.add(best)
	}
	return best.End != 0
}

// without takes some contacts out of spans, with a margin on each side.
func without(spans []span, contacts []Contact, marginS int64) []span {
	for _, c := range contacts {
		for i, s := range spans {
			if start, end := c.Start-marginS, c.End+marginS; start < s.end && s.start < end {
				spans[i].start = end
				spans = append(spans, span{s.antenna, s.start, start})
			}
		}
		spans = slices.DeleteFunc(spans, func(s span) bool { return s.end <= s.start })
	}
	return spans
}

func byStart(a, b Contact) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Station, b.Station), cmp.Compare(a.Antenna, b.Antenna))
}
