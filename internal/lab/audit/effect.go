package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// toChange is how long a change may take while no fault is in force anywhere.
const toChange = 3 * promised

// changesTakeEffect wants each change of the workload's to have been seen in effect, in good time,
// and to have left its trace in the charter or in what the processes said.
func changesTakeEffect(e *evidence, f *Finding) {
	for _, due := range e.ChangesDue {
		if !slices.ContainsFunc(e.Changes, func(c record.Change) bool { return c.Number == due.Number && c.Do == due.Do }) {
			f.violate("%s was never begun", changeName(&due))
		}
	}
	var disturbed spans
	for _, fault := range e.accidents {
		disturbed = union(disturbed, spans{{fault.From, fault.To + restart}})
	}
	for i := range e.Changes {
		c := &e.Changes[i]
		f.Judged++
		switch {
		case c.Do == record.GiveShare && e.pledgeInDoubt(c):
		case c.Done == 0:
			f.violate("%s never took effect: %s", changeName(c), c.Error)
		case c.Done > disturbed.deadline(c.Sent, toChange):
			f.violate("%s took from %s until %s, with no fault in its way", changeName(c), moment(c.Sent), moment(c.Done))
		default:
			if lack := cmp.Or(e.notInCharter(c), e.notBack(c), e.notUpgraded(c)); lack != "" {
				f.violate("%s was done at %s, but %s", changeName(c), moment(c.Done), lack)
			}
		}
	}
}

func changeName(c *record.Change) string {
	name := fmt.Sprintf("change %d (%s", c.Number, c.Do)
	for i, number := range []*int{c.Nation, c.Replica, c.Station, c.Satellite} {
		if number != nil {
			name += fmt.Sprintf(", %s %d", []string{"nation", "replica", "station", "satellite"}[i], *number)
		}
	}
	return name + ", due at " + moment(c.Due) + ")"
}

func (e *evidence) notInCharter(c *record.Change) string {
	last, shown := e.Charter, true
	switch {
	case c.Station != nil && !has(last.Stations, *c.Station), c.Satellite != nil && !has(last.Satellites, *c.Satellite), c.Nation != nil && !has(last.Nations, *c.Nation):
		shown = false
	case c.Do == record.AddStation:
		shown = !last.Stations[*c.Station].Vacant()
	case c.Do == record.RetireStation:
		shown = last.Stations[*c.Station].Retired
	case c.Do == record.RetireSatellite:
		shown = last.Satellites[*c.Satellite].Retired
	case c.Do == record.AddSatellite && e.launched(*c.Satellite) == never:
		return "the satellite never started"
	case c.Do == record.Recover:
		shown = last.Nations[*c.Nation].Life > 0
	case c.Do == record.ReplaceKey && c.Replica == nil && c.Station == nil:
		shown = last.Nations[*c.Nation].Generation() > 0
	case c.Do == record.ReplaceKey:
		shown = last.Nations[*c.Nation].Roster.Rank > 0
	}
	if !shown {
		return "the charter doesn't show it in the end"
	}
	return ""
}

// notBack wants a process that was stopped cleanly to work again within 10 s, unless something else
// struck it. A replica needs enough siblings for a majority, and no more: one may be dead.
func (e *evidence) notBack(c *record.Change) string {
	by := c.Done + promised
	if !c.Restarts() || c.Station != nil || by > e.Run.Read {
		return ""
	}
	struck := map[int]bool{}
	for _, f := range e.Faults {
		if f.From > by || f.To+promised < c.Sent || f.Do == c.Do && f.From == c.Sent {
			continue
		}
		if c.Satellite != nil && slices.Contains(f.Satellites, *c.Satellite) {
			return ""
		}
		for _, replica := range f.Replicas {
			if c.Replica != nil && f.Nations[0] == *c.Nation {
				struck[replica] = true
			}
		}
	}
	if c.Satellite != nil {
		if !slices.ContainsFunc(e.logs[*c.Satellite], func(entry *onboard.Entry) bool {
			return entry.Event == onboard.Booted && entry.Disk == "kept" && c.Sent <= e.logged(entry) && e.logged(entry) <= by
		}) {
			return "the satellite did not start again with its disk"
		}
		return ""
	}
	if struck[*c.Replica] || 2*len(struck) >= len(e.Charter.Nations[*c.Nation].Replicas) || slices.ContainsFunc(e.pulses[*c.Nation], func(p *record.Pulse) bool {
		return p.Replica == *c.Replica && p.Ready && c.Done <= p.Sent && p.Answered <= by
	}) {
		return ""
	}
	return fmt.Sprint("the replica was not ready within ", promised)
}

func (e *evidence) notUpgraded(c *record.Change) string {
	if c.Do == record.FinishUpgrade && c.Rules <= e.Run.Release && slices.ContainsFunc(e.Changes, func(earlier record.Change) bool {
		return earlier.NextProgram && earlier.Replica != nil && *earlier.Nation == *c.Nation && earlier.Due < c.Due
	}) {
		return fmt.Sprint("the nation still goes by the rules of version ", c.Rules)
	}
	return ""
}

// oneCharter wants every nation to hear of each ruling within 10 s of being connected, and all to
// end with the same charter, which has no ruling that nobody asked for.
func oneCharter(e *evidence, f *Finding) {
	const toLook = 2 * time.Second
	asked, quietFrom := 0, time.Duration(0)
	for i := range e.Changes {
		c := &e.Changes[i]
		quietFrom = max(quietFrom, cmp.Or(c.Done, never))
		if c.Edition == 0 {
			continue
		}
		asked++
		for nation := range e.Charter.Nations {
			// A newcomer starts from an export, and nobody asks it for the rulings before.
			if later := slices.ContainsFunc(e.admissions, func(a *record.Change) bool { return *a.Nation == nation && a.Edition >= c.Edition }); later {
				continue
			}
			f.Judged++
			if due := e.toldBy(nation, c) + toLook; due < min(shownAt(nation, c), e.Run.Read) {
				f.violate("nation %d could have heard of %s by %s, but first showed it at %s", nation, changeName(c), moment(due), moment(shownAt(nation, c)))
			}
		}
	}
	if len(e.Editions) > 0 && asked != e.Charter.Edition() {
		f.violate("the charter has %d rulings, but %d amendments were seen to carry", e.Charter.Edition(), asked)
	}
	last := record.EditionOf(0, e.Charter)
	for _, own := range e.Editions {
		f.Judged++
		inTouch := !slices.ContainsFunc(e.apart[own.Nation], func(apart spans) bool { return apart.touch(e.Run.Read-promised, e.Run.Read) })
		switch {
		case len(own.Rulings) > len(last.Rulings) || !slices.Equal(own.Rulings, last.Rulings[:len(own.Rulings)]):
			f.violate("nation %d has the rulings %.8q, and others have %.8q", own.Nation, own.Rulings, last.Rulings)
		case inTouch && quietFrom+promised < e.Run.Read && (len(own.Rulings) < len(last.Rulings) || !slices.Equal(own.Rosters, last.Rosters)):
			f.violate("nation %d ended with %d rulings and the rosters %v, and others with %d and %v", own.Nation, len(own.Rulings), own.Rosters, len(last.Rulings), last.Rosters)
		}
	}
}
