package audit

import (
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// savedOrdersSurvive wants every order that was ever shown to be in the final
// list, and all words on it to agree on what can't change.
func savedOrdersSurvive(e *evidence, f *Finding) {
	for _, s := range e.stories {
		if s.last == nil || e.lostLedger[s.nation] && !e.keptCopy(s.nation) {
			continue
		}
		f.Judged++
		if s.final == nil && !e.unread(s.nation) {
			f.violate("%v was saved, but is not in its nation's final list", e.tell(s))
		} else if e.lostLedger[s.nation] {
			continue // its copy doesn't say how far an order had got on its way up
		} else if other := e.bySerial[serial{s.nation, s.last.Serial}]; other != s {
			f.violate("%v has the serial of %v", e.tell(s), e.tell(other))
		} else if l, what := e.takenBack(s); what != "" {
			f.violate("%v: %s, from %s with serial %d and %s", e.tell(s), what, standing(l.Order), l.Serial, e.window(l.Grant))
		}
	}
}

// keptCopy reports whether a nation has stations, and none has lost its disk. Simulated ones keep no copy.
func (e *evidence) keptCopy(nation int) bool {
	owns := func(station int) bool { return e.Charter.Station(station).Nation == nation }
	return !e.Run.Simulated && slices.ContainsFunc(e.Charter.Stations, func(s charter.Station) bool { return s.Nation == nation }) &&
		!slices.ContainsFunc(e.Faults, func(f record.Fault) bool { return losesDisk(f) && slices.ContainsFunc(f.Stations, owns) })
}

func (e *evidence) takenBack(s *story) (look, string) {
	last := s.last
	for l := range e.looks(s) {
		switch corrected := l.Reason == "no_record" || l.Reason == "cut_short" && last.State == record.Executed; {
		case l.Serial != last.Serial:
			return l, "its serial changed"
		case l.Granted() && (l.Grant != last.Grant || l.Mandate != last.Mandate):
			return l, "its grant changed"
		case l.LaneNumber != 0 && l.LaneNumber != last.LaneNumber && (last.PassedBy == "" || last.LaneNumber < l.LaneNumber):
			return l, "its lane number changed"
		case l.State.Ended() && l.State != last.State && !(corrected && last.State.Ended()):
			return l, "its ending changed"
		case last.State == record.Refused && l.State != record.Refused:
			return l, "it was refused after it was saved"
		case s.final != nil && progress(l.State) > progress(last.State):
			return l, "it went back"
		}
	}
	return look{}, ""
}

// progress ranks states. On board is no further than sealed, since a satellite
// that restarts voids its confirmations.
func progress(s record.State) int {
	switch s {
	case record.Queued:
		return 0
	case record.Held:
		return 1
	case record.Accepted:
		return 2
	case record.Sealed, record.OnBoard:
		return 3
	}
	return 4
}
