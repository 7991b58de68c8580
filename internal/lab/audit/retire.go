package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// retirementsHold wants a nation that has heard of a retirement to grant nothing beyond it, and no other order to be blamed on one.
func retirementsHold(e *evidence, f *Finding) {
	for _, s := range e.stories {
		o := s.last
		if o == nil || e.lostLedger[s.nation] {
			continue
		}
		f.Judged++
		for _, r := range e.Retirements {
			if heard, has := r.Heard[s.nation]; has && s.granted() && o.Satellite == r.Satellite && o.End() > r.At && s.grantedAfter > heard {
				f.violate("%v was granted, though its nation had heard of the retirement at %s", e.tell(s), moment(heard))
			}
		}
		if (o.Reason == "retired" || o.Spoiled == "retired") && !e.Run.Shared && (len(e.Retirements) == 0 || s.granted() && !e.mayBeRetired(o.Satellite, o.End(), never)) {
			f.violate("%v is blamed on a retirement that nobody proposed", e.tell(s))
		}
	}
}

// mayBeRetired reports whether, by some moment, it had been proposed to retire a satellite before a window's end.
func (e *evidence) mayBeRetired(satellite int, end int64, by time.Duration) bool {
	return slices.ContainsFunc(e.Retirements, func(r record.Retirement) bool { return r.Satellite == satellite && r.At < end && r.Proposed <= by })
}

// surelyServes reports whether a nation, from one moment to another, must have taken a satellite to be in service until a window's end.
func (e *evidence) surelyServes(nation, satellite int, end int64, from, to time.Duration) bool {
	heard, added := e.AdditionHeard[nation]
	return (satellite < e.Charter.Founders() || added && heard < from && !e.lostLedger[nation]) && !e.mayBeRetired(satellite, end, to)
}
