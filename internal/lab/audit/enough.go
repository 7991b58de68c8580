package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/onboard"
)

// enoughHappened fails a run that keeps its promises by doing next to nothing,
// or whose record lacks what the other checks go by. Orders that a fault stood
// in the way of don't count either way.
func enoughHappened(e *evidence, f *Finding) {
	for _, m := range e.Mishaps {
		f.violate("at %s, %s", moment(m.At), m.What)
	}
	for _, nation := range e.Run.UnreadNations {
		if !e.lostLedger[nation] {
			f.violate("nation %d did not list its orders in the end", nation)
		}
	}
	var sent, answered, granted, due, ran int
	for _, s := range e.stories {
		if s.request == nil {
			continue
		}
		f.Judged++
		if s.grantedBy != never {
			granted++
		}
		if !e.nationOut[s.nation].touch(s.sent, s.sent+promised) {
			sent++
			if slices.ContainsFunc(s.exchanges, func(x *record.Exchange) bool { return x.Order != nil || x.Rejected() }) {
				answered++
			}
		}
		if e.wasDue(s) && e.deliverable(s) && !e.fell(s) {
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

// wasDue reports whether a grant should have run by the end.
func (e *evidence) wasDue(s *story) bool {
	if !s.granted() || e.lostLedger[s.nation] || e.Run.Wall(s.last.Start) >= e.Run.Ended {
		return false
	}
	return s.ran != nil || !e.withdrawn(s)
}

// withdrawn reports whether an order was cancelled or revoked, or will be as
// soon as its satellite says so. The satellite may have cancelled it, and lost its disk before saying so.
func (e *evidence) withdrawn(s *story) bool {
	if s.last == nil || s.ran != nil {
		return false
	}
	ending := s.endingOnBoard()
	obeyed := ending != nil && ending.Event == onboard.Cancelled
	return s.last.State == record.Cancelled || s.cancelSent != never && (obeyed || !s.last.State.Ended()) || e.doomed(s)
}

// fell reports whether a grant ended for want of quota that a revocation may have
// taken. Its owner may never learn why, if the satellite then loses its disk.
func (e *evidence) fell(s *story) bool {
	forQuota := func(reason string) bool {
		return slices.Contains([]string{"quota_fell", "not_holder", "stale_epoch", "over_budget"}, reason)
	}
	logged := slices.ContainsFunc(s.onBoard, func(entry *onboard.Entry) bool { return forQuota(entry.Reason) })
	return e.exposed(s) && (forQuota(s.last.Reason) || s.last.Reason == "no_record" && logged)
}

// deliverable reports whether a grant had an undisturbed contact, and a satellite that was left
// alone from the grant until it had had a moment to begin. One that was struck before must since
// have had a contact with every nation.
func (e *evidence) deliverable(s *story) bool {
	const toBegin = 500 * time.Millisecond
	start, satellite := e.Run.Wall(s.last.Start), s.last.Satellite
	for _, out := range e.satelliteOut[satellite] {
		if out.from > start+toBegin {
			break
		}
		for nation := range e.Charter.Nations {
			if e.heardFrom(nation, satellite, out.to) >= s.sent {
				return false
			}
		}
	}
	return s.grantedBy < start && e.heardFrom(s.nation, satellite, s.grantedBy) < start
}
