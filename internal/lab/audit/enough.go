package audit

import (
	"slices"

	"accord.example/boreal/internal/lab/record"
)

// enoughHappened fails a run that keeps its promises by doing next to nothing,
// or whose record lacks what the other checks go by. Orders that a fault stood
// in the way of don't count either way.
func enoughHappened(e *evidence, f *Finding) {
	for _, m := range e.Mishaps {
		if !m.Late || len(e.stalled) == 0 {
			f.violate("at %s, %s", moment(m.At), m.What)
		}
	}
	for _, nation := range e.Run.UnreadNations {
		if !e.lostLedger[nation] {
			f.violate("nation %d did not list its orders in the end", nation)
		}
	}
	e.requireScript(f)
	var sent, answered, granted, due, ran int
	for _, s := range e.stories {
		if s.request == nil {
			continue
		}
		f.Judged++
		if s.grantedBy != never {
			granted++
		}
		if !e.forDelay(e.Run.StillAnswering).nationOut[s.nation].touch(s.sent, s.sent+promised) {
			sent++
			if slices.ContainsFunc(s.exchanges, func(x *record.Exchange) bool { return x.Order != nil || x.Rejected() }) {
				answered++
			}
		}
		if e.wasDue(s) && e.deliverable(s) && !e.missedByOwnersTime(s) {
			due++
			if s.ran != nil {
				ran++
			}
		}
	}
	switch {
	case granted == 0:
		f.violate("nothing was granted, of %d orders", f.Judged)
	case 2*answered < sent:
		f.violate("only %d of %d orders to working nations were answered", answered, sent)
	case len(e.SatelliteLog) == 0:
		f.violate("the record has no satellite's log, so nothing shows what ran")
	case len(e.Contacts) == 0:
		f.violate("the record has no contacts")
	case 2*ran < due:
		f.violate("only %d ran of %d grants whose windows passed with no fault in their way", ran, due)
	case len(e.Charter.Nations) > 1 && len(e.losses) == 0 && len(e.Sightings)+len(e.Mirrors) == 0:
		f.violate("nobody looked for an order at a partner")
	}
}

// missedByOwnersTime reports whether a grant was missed while its satellite may have had a wrong time from its owner.
// A satellite starts no order whose window has passed by its owner's word, until a later contact corrects that.
func (e *evidence) missedByOwnersTime(s *story) bool {
	start := e.Run.Wall(s.last.Start)
	return s.ran == nil && s.last.Reason == "missed" && e.ownTimeWasWrong(s.nation, start) && slices.ContainsFunc(e.Faults, func(f record.Fault) bool {
		return f.Do == record.Skew && slices.Contains(f.Nations, s.nation) && f.From <= start && e.heardFrom(s.nation, s.last.Satellite, f.To) >= start
	})
}

// requireScript wants a request for each of the workload's events. A drill that dropped some
// would be judged, and scored, on less than it was told to send.
func (e *evidence) requireScript(f *Finding) {
	unsent := map[record.Scripted]bool{}
	for _, event := range e.Script {
		unsent[event] = true
	}
	for _, x := range e.Exchanges {
		delete(unsent, record.Scripted{Verb: x.Verb, Nation: x.Nation, ID: x.ID, Due: x.Due})
	}
	for _, event := range e.Script {
		if unsent[event] {
			f.violate("the workload says to %s order %q of nation %d at %s, but that was never sent", event.Verb, event.ID, event.Nation, moment(event.Due))
		}
	}
}
