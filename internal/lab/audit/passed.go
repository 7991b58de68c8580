package audit

// An acknowledgment ends only when an urgent order is granted before that order in its lane, and another is then given at once.
// All orders must run in the order of the acknowledgments that stand, and the routine ones also in the order of their first.

import "time"

func (e *evidence) mayBeUrgent(s *story) bool {
	return s.request == nil && e.Run.Shared || s.request != nil && s.request.Priority == "urgent"
}

// passers returns the urgent order that last passed each of a satellite's grants. It blames any that was
// acknowledged again without such a cause, and leaves that out.
func (e *evidence) passers(grants []*story, f *Finding) map[*story]*story {
	type key struct {
		nation int
		id     string
	}
	urgent, passers := map[key]*story{}, map[*story]*story{}
	for _, s := range grants {
		if e.mayBeUrgent(s) {
			urgent[key{s.nation, s.id}] = s
		}
	}
	for _, s := range grants {
		if s.last.PassedBy == "" {
			continue
		}
		passer := urgent[key{s.nation, s.last.PassedBy}]
		if passer == nil || passer.last.Start >= s.last.Start {
			f.violate("%v was passed by %q, which is no urgent order before it in its lane", e.tell(s), s.last.PassedBy)
		} else if after, by := e.lastAcknowledged(s, passer); by < after {
			f.violate("%v was not acknowledged again at the moment when %v was granted", e.tell(s), e.tell(passer))
		} else {
			passers[s] = passer
		}
	}
	return passers
}

// lastAcknowledged brackets the moment at which an order got the lane number that stands. passer is nil if that is its first.
func (e *evidence) lastAcknowledged(s, passer *story) (after, by time.Duration) {
	if passer == nil {
		return e.acknowledged(s)
	}
	after, by = max(s.grantedAfter, passer.grantedAfter), passer.grantedBy
	for l := range e.looks(s) {
		if l.LaneNumber < s.last.LaneNumber {
			after = max(after, l.sent)
		} else {
			by = min(by, l.answered)
		}
	}
	return after, by
}
