package ledger

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
)

// A stride takes a search past windows whose proofs are too large. Each try costs a walk over the hour's
// deeds, so it doubles. But it passes only windows that are like those that failed: in the same hour, after the
// same contact, and on seconds from the same givers.
type stride struct {
	// A short one passes only windows that begin on the same deed's seconds, whose proofs are no smaller.
	short   bool
	lengthS int64
	end     int64 // of the stretch that has one hour and one last contact
	untried []int // the givers on whose seconds no window has failed in that stretch
}

const firstStrideS = 150

// strideFrom returns where the search goes on after a window that could not be proved. The next contact ends at until.
func (l *Ledger) strideFrom(s *stride, ln *lane, window escrow.Run, until int64, q quota, inVain effort) int64 {
	slot := escrow.Slot{Satellite: ln.satellite, Hour: window.Start / escrow.HourS}
	hourEnd := escrow.Hour(slot.Hour).End
	if end := min(until, hourEnd); end != s.end {
		s.end, s.untried = end, nil
		for nation := range l.charter.Nations {
			s.untried = append(s.untried, nation)
		}
	}
	s.lengthS = min(max(2*s.lengthS, firstStrideS), escrow.HourS)
	next := min(window.Start+s.lengthS, s.end)
	givers := l.book.Givers(ln.satellite, ln.claim(window))
	if givers == nil || inVain >= proofsEffort { // it is not the seconds that are too hard to prove
		return next
	}
	if s.short {
		for t := range l.book.Tenures(ln.satellite, escrow.Run{Start: window.Start - ln.slewS, End: s.end - ln.slewS}) {
			return t.End + ln.slewS
		}
	}
	s.untried = slices.DeleteFunc(s.untried, func(nation int) bool { return slices.Contains(givers, nation) })
	whole := escrow.Hour(slot.Hour)
	for _, run := range l.timeOf(q, ln, slot.Hour, whole).Minus(l.book.Moved(slot, whole, s.untried)) {
		if run.Start = max(run.Start, window.Start+1); run.Len() >= window.Len() || run.End == hourEnd {
			return min(next, run.Start)
		}
	}
	return next
}
