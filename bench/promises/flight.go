package main

import (
	"fmt"
	"os"
	"slices"
)

// Announcement is a blackout, an outage or fresh elements, which a nation was told of at Sent and had taken by Got.
type Announcement struct {
	Kind            string // blackout, outage or elements
	Nation, Subject int
	Start, End      Stamp // of elements, Start is the epoch
	Sent, Got       float64
}

// Flown is what a nation says of one satellite's elements.
type Flown struct {
	Satellite int
	Epoch     Stamp
}

// flight has pilots close satellites and publish elements, and owners close stations, through a cut and the deaths of leaders.
func flight(r *Play) {
	r.load(0, 50, spread(60))
	r.fault(5, 20, cut(2))
	r.fault(8.2, 3, hit("kill", replica(0, leader)))
	r.fault(12.2, 3, hit("kill", replica(1, leader)))
	r.fault(30, 1, hit("kill", satellite(3)))
	r.until(8)
	for _, s := range []int{0, 2, 3} {
		r.close("blackout", s, r.clock()+hour/2, 9*hour)
	}
	r.publishElements(r.spare())
	r.until(12)
	for s := 1; s < r.Stations; s += r.Nations {
		r.close("outage", s, r.clock(), 8*hour)
	}
	r.until(50)
	r.eachNation(func(n int) { r.insist(get("orbits", n, "/v1/orbits"), n) })
}

// close has a satellite's pilot or a station's owner close it. Both are dealt to the nations in turn.
func (r *Play) close(kind string, subject int, start, length Stamp) {
	a := Announcement{Kind: kind, Nation: subject % r.Nations, Subject: subject, Start: start, End: start + length}
	path := fmt.Sprintf("/v1/%s/%d/close", map[string]string{"blackout": "satellites", "outage": "stations"}[kind], subject)
	r.announce(a, path, map[string]any{"start": a.Start, "end": a.End})
}

// publishElements has the pilot load the charter's elements, with an epoch that is a second later.
func (r *Play) publishElements(s int) {
	a := Announcement{Kind: "elements", Nation: s % r.Nations, Subject: s, Start: missionStart + 1}
	name := as[Page[struct{ Name string }]](r.insist(get("orbits", a.Nation, "/v1/orbits"), 0).Answer, nil).Items[s].Name
	m := elements.FindAllStringSubmatch(string(must(os.ReadFile(r.path("charter.yaml")))), -1)[s]
	r.announce(a, "/v1/orbits", map[string]any{"text": fmt.Sprintf(
		"OBJECT_NAME,EPOCH,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,MEAN_MOTION,ECCENTRICITY,BSTAR\n%s,%v,%s,%s,%s,%s,%s,0,0\n",
		name, a.Start, m[1], m[2], m[3], m[4], m[5])})
}

func (r *Play) announce(a Announcement, path string, body any) {
	a.Sent = r.now()
	c := r.insist(post("announce", a.Nation, path, body), 0)
	if !c.ok() {
		panic(fmt.Sprintf("%v: %s", c, c.Answer))
	}
	a.Got = c.Got
	r.announced = append(r.announced, a)
}

// announced finds a blackout or an outage that meets a span. A subject of -1 is any.
func (f *Facts) announced(kind string, subject int, start, end Stamp) *Announcement {
	for i, a := range f.Announced {
		if a.Kind == kind && (a.Subject == subject || subject < 0) && a.Start < end && start < a.End {
			return &f.Announced[i]
		}
	}
	return nil
}

// heard is when a nation must have had an announcement: after ten seconds of being connected.
func (f *Facts) heard(nation int, a *Announcement) float64 {
	if nation == a.Nation {
		return a.Got
	}
	from := a.Got
	for ; from < f.Ended && !(f.connected(a.Nation, nation, from, from+10) && !f.down(nation, from, from+10)); from += 0.5 {
	}
	return from + 10
}

// metBlackout says whether one that had been announced by an order's answer meets its range.
func (f *Facts) metBlackout(l *Life, t *Try) bool {
	subject := -1
	if l.Request.Satellite != nil {
		subject = *l.Request.Satellite
	}
	a := f.announced("blackout", subject, l.Request.NotBefore, l.Request.NotAfter)
	return a != nil && a.Sent <= t.Call.Got
}

// checkBlackouts: nothing is granted in one that has been heard of, nothing runs in one that its satellite can know of, and none is blamed falsely.
func checkBlackouts(f *Facts, v *Finding) {
	for _, l := range f.whole() {
		o := l.last()
		if o == nil || o.Window == nil {
			v.expect(o == nil || o.State != "refused" || o.Reason != "blackout" || f.metBlackout(l, l.answer()), "%v is refused for a blackout that nobody announced", l)
			continue
		}
		a := f.announced("blackout", *o.Satellite, o.Window.Start, o.Window.End)
		if a == nil {
			v.expect(o.Reason != "blackout", "%v blames a blackout that nobody announced", l)
			continue
		}
		v.expect(l.sent() < f.heard(l.Nation, a), "%v was granted in a blackout that its nation had heard of", l)
		told := min(f.told(a, a.Nation), f.told(a, l.Nation))
		v.expect(l.Runs == nil || l.Runs[0].At < told, "%v ran in a blackout, though its satellite had had a contact by %.2f s", l, told)
		v.expect(o.Reason != "missed" || l.Cancel < forever || f.wall(o.Window.Start) < f.heard(l.Nation, a)+grace, "%v lay in a blackout, and ended with another reason", l)
	}
}

// told is the end of the first contact over a nation's own stations for which it knew of a blackout.
func (f *Facts) told(a *Announcement, nation int) float64 {
	first := float64(forever)
	for _, e := range f.Stations {
		if e.Satellite == a.Subject && e.Station%f.Nations == nation && e.complete() && f.wall(Stamp(e.Start)) > f.heard(nation, a)+2*grace {
			first = min(first, e.At)
		}
	}
	return first
}

// checkOutages: a closed station flies nothing, a grant has some other contact, and no outage is blamed falsely.
func checkOutages(f *Facts, v *Finding) {
	for _, e := range f.Stations {
		if a := f.announced("outage", e.Station, Stamp(e.Start), Stamp(e.End)); e.Event == "passed" {
			v.expect(a == nil || f.wall(Stamp(e.Start)) < a.Got+2*grace, "station %d flew a contact at t=%d, in its outage", e.Station, Stamp(e.Start)-missionStart)
		}
	}
	for _, g := range slices.Concat(f.Grants...) {
		l := g.Life
		a := f.announced("outage", -1, f.mission(l.sent()), g.Window.Start+hour/4)
		v.expect(a != nil || l.last().Reason != "station_outage", "%v blames an outage that nobody announced", l)
		if a != nil && l.last().Reason == "station_outage" {
			v.expect(!f.contactLeft(g), "%v blames an outage, though an open station within reach could still take it up", l)
		}
		if a != nil && l.sent() > f.heard(l.Nation, &f.Announced[len(f.Announced)-1]) {
			v.expect(slices.ContainsFunc(f.Passes[*g.Satellite], func(p Pass) bool { return f.wall(p.Start) > l.sent() && p.End <= g.Window.Start }),
				"%v was granted with no contact but those that an outage had called off", l)
		}
	}
}

// contactLeft says whether a grant had a contact to come, at an open station within reach, when its nation had heard of every outage.
func (f *Facts) contactLeft(g *Grant) bool {
	heard := max(g.From, f.heard(g.Nation, &f.Announced[len(f.Announced)-1]))
	return slices.ContainsFunc(f.Passes[*g.Satellite], func(p Pass) bool {
		return f.wall(p.Cutoff) > heard+grace && p.End <= g.Window.Start-g.Slew &&
			f.linked(g.Nation, p.Nation, g.Life.sent()-5, f.wall(p.End)) && !f.stopped(station(p.Station), 0, f.wall(p.End))
	})
}

// checkFreshOrbits: every nation plans by a pilot's elements once it has heard of them, and no order blames an orbit that is as it was.
func checkFreshOrbits(f *Facts, v *Finding) {
	for _, a := range f.Announced {
		for _, c := range f.ByOp["orbits"] {
			if a.Kind == "elements" && c.ok() && c.Sent > f.heard(c.Nation, &a) {
				v.expect(c.Orbits[a.Subject].Epoch >= a.Start, "%v still has the old elements of satellite %d", c, a.Subject)
			}
		}
	}
	for _, l := range f.Lives {
		if o := l.last(); o != nil {
			v.expect(o.Reason != "new_orbit", "%v blames a new orbit, though no elements here move a satellite by over a second", l)
		}
	}
}

func (f *Facts) closeOver(l *Life, at float64) {
	w := l.Final.Window
	f.Announced = []Announcement{{Kind: "blackout", Nation: l.Nation, Subject: *l.Final.Satellite, Start: w.Start, End: w.End, Sent: at, Got: at}}
}

var flightPlants = []Plant{
	{"blackouts", "an order is granted in a blackout", func(f *Facts) {
		l := f.unrun(f.plain())
		end(l, "expired", "blackout")
		f.closeOver(l, l.sent()-1)
	}},
	{"blackouts", "an order runs in a blackout", func(f *Facts) {
		for _, l := range f.Lives {
			if plain(l) {
				if f.closeOver(l, l.sent()+0.1); f.told(&f.Announced[0], l.Nation) < l.Runs[0].At {
					return
				}
			}
		}
	}},
	{"blackouts", "a blackout is made up", func(f *Facts) { end(f.unrun(f.plain()), "expired", "blackout") }},
	{"outages", "a closed station flies", func(f *Facts) { f.Announced = []Announcement{{Kind: "outage", End: missionStart + 99*hour}} }},
	{"outages", "an outage is made up", func(f *Facts) { end(f.unrun(f.plain()), "expired", "station_outage") }},
	{"outages", "an order blames the outage of a station that it didn't need", func(f *Facts) {
		f.Announced = []Announcement{{Kind: "outage", Subject: f.Size.Stations, End: missionStart + 99*hour}}
		end(f.unrun(first(f.Lives, func(l *Life) bool { return plain(l) && f.contactLeft(l.Grants[0]) })), "expired", "station_outage")
	}},
	{"true_refusals", "an order is refused for a blackout that leaves it room", func(f *Facts) {
		l := f.easy()
		f.Announced = []Announcement{{Kind: "blackout", Subject: *l.Request.Satellite, Start: l.Request.NotAfter - 1, End: l.Request.NotAfter + hour}}
		f.refuse(l, "blackout")
	}},
	{"fresh_orbits", "a partner keeps old elements", func(f *Facts) {
		f.Announced = []Announcement{{Kind: "elements", Start: missionStart + 1}}
		f.Calls = append(f.Calls, &Call{Op: "orbits", Nation: 1, Sent: 20, Status: 200, Decoded: Decoded{Orbits: []Flown{{Epoch: missionStart}}}})
	}},
}
