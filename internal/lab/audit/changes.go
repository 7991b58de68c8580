package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// gatherTies links each order to those that it replaces, and to its batch. A granted one counts as the cancellation of the former.
func (e *evidence) gatherTies(find func(nation int, id string) *story) {
	batches := map[[2]uint64][]*story{}
	for _, s := range e.stories {
		if s.request == nil {
			continue
		}
		if key := [2]uint64{uint64(s.nation), s.request.Batch}; s.request.Batch != 0 {
			batches[key] = append(batches[key], s)
		}
		for _, id := range s.request.Replaces {
			old := find(s.nation, id)
			if s.replaced = append(s.replaced, old); old != nil && s.granted() {
				old.cancelSent = min(old.cancelSent, s.sent)
			}
		}
	}
	for _, batch := range batches {
		for _, s := range batch {
			s.batch = batch
		}
	}
}

// tied reports whether an order may have been refused for another's sake.
func (s *story) tied() bool {
	return s.batch != nil || s.last != nil && s.last.Reason == "not_replaceable"
}

// plainlyFits is fitsAlone, but an all-or-nothing batch plainly fits only if all its orders do, each on a satellite of its own.
func (e *evidence) plainlyFits(s *story, answer *record.Exchange, lanes laneUses) (start int64, fits bool) {
	var satellites []int
	for _, other := range s.batch {
		x := other.firstAnswer()
		if x == nil {
			return 0, false
		}
		if _, fits := e.fitsAlone(other, x, lanes); !fits || slices.Contains(satellites, *x.Request.Satellite) {
			return 0, false
		}
		satellites = append(satellites, *x.Request.Satellite)
	}
	return e.fitsAlone(s, answer, lanes)
}

// changesAreWhole wants a replacement to grant and cancel at one moment or do neither, and an all-or-nothing batch to be just that.
func changesAreWhole(e *evidence, f *Finding) {
	replacers := map[*story]*story{}
	for _, s := range e.stories {
		if s.last == nil || s.request == nil || e.lostLedger[s.nation] {
			continue
		}
		if s.last.Reason == "batch_refused" && !slices.ContainsFunc(s.batch, func(other *story) bool { return other.last == nil || other.last.Reason != s.last.Reason }) {
			f.violate("%v was refused for its batch, in which no order has a reason", e.tell(s))
		}
		for _, other := range s.batch {
			if s.granted() && !(other.granted() && e.happenedWith(s, other, look.Granted)) {
				f.violate("%v and %v are of one all-or-nothing batch, and were not granted together", e.tell(s), e.tell(other))
			}
		}
		if s.last.Reason == "not_replaceable" && !slices.ContainsFunc(s.replaced, func(old *story) bool { return !e.plainlyOpen(old, s) }) {
			f.violate("%v was refused, though all that it replaces was open", e.tell(s))
		}
		for i, old := range s.replaced {
			if !s.granted() {
				break
			}
			if replacers[old] = s; old == nil || old.last == nil {
				f.violate("%v was granted in place of %q, which there never was", e.tell(s), s.request.Replaces[i])
			} else if !e.happenedWith(s, old, func(l look) bool { return l.ReplacedBy == s.id && progress(l.State) >= progress(record.Sealed) }) {
				f.violate("%v was not cancelled at the moment when %v was granted", e.tell(old), e.tell(s))
			}
		}
	}
	for _, s := range e.stories {
		if s.request == nil || e.lostLedger[s.nation] {
			continue
		}
		if s.last != nil && s.last.ReplacedBy != "" && replacers[s] == nil && !e.Run.Shared {
			f.violate("%v was cancelled for %q, which was not granted in its place", e.tell(s), s.last.ReplacedBy)
		}
	}
}

// happenedWith reports whether something can have become true of an order, for good, at the moment when another was granted.
func (e *evidence) happenedWith(granted, s *story, happened func(look) bool) bool {
	after, by := granted.grantedAfter, granted.grantedBy
	for l := range e.looks(s) {
		if happened(l) {
			by = min(by, l.answered)
		} else {
			after = max(after, l.sent)
		}
	}
	return after <= by
}

// plainlyOpen reports whether an order was granted, and neither sealed nor cancelled, all the while that a request was being decided.
func (e *evidence) plainlyOpen(old, request *story) bool {
	answered := never
	for l := range e.looks(request) {
		answered = min(answered, l.answered)
	}
	if old == nil || old.grantedBy > request.sent || old.cancelSent <= answered {
		return false
	}
	var openAt time.Duration
	for l := range e.looks(old) {
		if progress(l.State) < progress(record.Sealed) {
			openAt = max(openAt, l.sent)
		}
	}
	return openAt > answered
}
