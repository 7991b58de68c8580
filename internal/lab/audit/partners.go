package audit

import (
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// partnersWithin10s has three witnesses. Pulses cover every change to every
// order, but are the replicas' own count. Sightings look up real orders as the
// run goes, and the mirrors list them all at its end.
//
// After a return a replica must have shown in time that it has caught up. It is
// not enough that it was never seen to lag, since a busy replica is seldom seen.
func partnersWithin10s(e *evidence, f *Finding) {
	e.judgeChases(f, func(chase) bool { return true })
	if e.unpaused != e {
		e.unpaused.judgeChases(f, e.unpaused.neverEnded)
	}
	for _, sighting := range e.Sightings {
		if s := e.bySerial[serial{sighting.Owner, sighting.Serial}]; s != nil {
			e.judgeSight(s, sighting.Observer, sighting.Replica, sighting.Sent, sighting.Shown, f)
		}
	}
	for _, m := range e.Mirrors {
		shown := make(map[uint64]*record.Claim, len(m.Claims))
		for i := range m.Claims {
			shown[m.Claims[i].Serial] = &m.Claims[i]
		}
		for _, s := range e.stories {
			if s.nation == m.Owner && s.granted() {
				e.forDelay(m.ReadAgain).judgeSight(s, m.Observer, m.Replica, m.Sent, shown[s.last.Serial], f)
			}
		}
	}
	for owner := range e.pulses {
		published := e.published(owner)
		for observer, pulses := range e.pulses {
			if observer == owner || e.lostLedger[owner] || e.lostLedger[observer] {
				continue
			}
			furthest := map[int]uint64{} // by replica
			for _, p := range pulses {
				furthest[p.Replica] = max(furthest[p.Replica], p.Claims[owner])
			}
			for _, p := range pulses {
				at := published.reached(p.Claims[owner] + 1)
				mayHaveCome := p.Claims[owner] < furthest[p.Replica] || at > e.Run.Ended // the drill waits for no later entry
				if p.Ready && at < p.Sent && e.forDelay(mayHaveCome).overdue(owner, observer, p.Replica, at, p.Sent) {
					f.violate("nation %d had published entry %d of its claims by %s, but replica %d of nation %d lacked it at %s",
						owner, p.Claims[owner]+1, moment(at), p.Replica, observer, moment(p.Sent))
					break
				}
			}
		}
	}
}

func (e *evidence) judgeChases(f *Finding, wanted func(chase) bool) {
	for c := range e.chases() {
		if c.to-e.hasKey(c.owner, c.from, c.to) > promised && !e.lostLedger[c.owner] && !e.lostLedger[c.observer] && wanted(c) {
			f.violate("nation %d could be heard again from %s, but replica %d of nation %d had not shown that it had caught up before %s",
				c.owner, moment(c.from), c.replica, c.observer, moment(c.to))
		}
	}
}

// neverEnded reports whether a replica did not show that it had caught up, even at the final reading.
func (e *evidence) neverEnded(c chase) bool {
	position := e.published(c.owner).lengthAt(c.from)
	return !slices.ContainsFunc(e.pulses[c.observer], func(p *record.Pulse) bool {
		return p.Replica == c.replica && p.Sent >= c.from && p.Claims[c.owner] >= position
	})
}

// overdue reports whether a replica should show by now what a partner knew
// earlier. One that has been down may have to fetch everything again, so its
// 10 s start anew.
func (e *evidence) overdue(owner, observer, replica int, known, now time.Duration) bool {
	for _, out := range e.replicaOut[[2]int{observer, replica}] {
		if out.from <= now+time.Second { // a look under way may run into the fault
			known = max(known, out.to)
		}
	}
	unheard := e.apart[owner][observer]
	for _, late := range e.LateKeys {
		if late.Nation == owner {
			unheard = union(unheard, spans{{late.From, late.To}})
		}
	}
	return unheard.deadline(known, promised) < now
}

// hasKey returns from when, between two times, a nation has had the key that signs its logs.
func (e *evidence) hasKey(nation int, from, to time.Duration) time.Duration {
	for _, late := range e.LateKeys {
		if late.Nation == nation && late.From <= min(to, from+promised) {
			from = max(from, late.To)
		}
	}
	return from
}

func (e *evidence) judgeSight(s *story, observer, replica int, at time.Duration, shown *record.Claim, f *Finding) {
	if e.lostLedger[s.nation] || e.lostLedger[observer] {
		return
	}
	f.Judged++
	if shown != nil && shown.Grant != s.last.Grant {
		f.violate("%v is shown by nation %d as %s", e.tell(s), observer, e.window(shown.Grant))
		return
	}
	if shown != nil && shown.State == record.Expired && shown.Reason == "" && (s.ran != nil || s.last.State.Ended() && !s.freed()) {
		f.violate("%v may have run, but nation %d shows it as expired, with no doubt", e.tell(s), observer)
		return
	}
	if shown != nil {
		if lie := untrueRan(s, shown.State, shown.Reason, shown.Ran); lie != "" {
			f.violate("%v, as nation %d shows it, %s", e.tell(s), observer, lie)
			return
		}
	}
	for l := range e.looks(s) {
		lagging := l.Granted() && (shown == nil || l.State.Ended() && !shown.State.Ended())
		if lagging && e.overdue(s.nation, observer, replica, l.answered, at) {
			f.violate("%v was %s at %s, but replica %d of nation %d did not show that at %s", e.tell(s), l.State, moment(l.answered), replica, observer, moment(at))
			return
		}
	}
}

// growth is when a nation's claims log was first seen at each length.
type growth []struct {
	position uint64
	at       time.Duration
}

func (e *evidence) published(nation int) growth {
	g := growth{{}}
	for _, p := range e.pulses[nation] {
		if next := g[len(g)-1]; p.Claims[nation] > next.position {
			next.position, next.at = p.Claims[nation], p.Answered
			g = append(g, next)
		}
	}
	return g
}

func (g growth) reached(position uint64) time.Duration {
	if i := sort.Search(len(g), func(i int) bool { return g[i].position >= position }); i < len(g) {
		return g[i].at
	}
	return never
}

func (g growth) lengthAt(t time.Duration) uint64 {
	return g[max(1, sort.Search(len(g), func(i int) bool { return g[i].at > t }))-1].position
}
