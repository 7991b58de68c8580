package audit

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// Recoveries says how soon the Accord was over its faults. It counts orders whether they are scored or not.
type Recoveries struct {
	Returns []Return `json:"returns,omitempty"`
	// FailoverMs is about grants on quota already held, due within a second of the stopping of one of their nation's replicas.
	FailoverMs Waits `json:"failover_ms"`
	// RestartS is the longest that a replica which was killed alone took to say that it was ready again.
	RestartS float64 `json:"restart_s"`
}

// A Return is the end of one cut.
type Return struct {
	Nations []int   `json:"nations"`
	AtS     float64 `json:"at_s"` // on the wall clock
	// CatchUpS ends when each side has the other's orders. It leaves out the slow nations, which SlowCatchUpS is about.
	CatchUpS     float64 `json:"catch_up_s"`
	SlowCatchUpS float64 `json:"slow_catch_up_s,omitempty"`
	// FirstLoanS ends with the first grant of those nations that waited for a lender beyond the cut. It is 0 if there was none.
	FirstLoanS float64 `json:"first_loan_s,omitempty"`
	// These are about other nations' firm answers to the orders of the 10 s before the return, and to those from then
	// until the catch-up was over, or for 10 s if that is longer.
	OthersBeforeMs Waits `json:"others_before_ms"`
	OthersDuringMs Waits `json:"others_during_ms"`
}

func inSeconds(d time.Duration) float64 {
	return float64(d.Round(time.Millisecond).Milliseconds()) / 1000
}

// recoveries needs fates that local has marked.
func (e *evidence) recoveries(fates []Fate) (r Recoveries) {
	chases, stops := slices.Collect(e.chases()), make([]spans, len(e.Charter.Nations))
	for _, f := range e.Faults {
		if f.Do == record.Cut {
			r.Returns = append(r.Returns, e.returnFrom(f, chases, fates))
		}
		if f.Do != record.Kill && f.Do != record.Pause || len(f.Replicas) != 1 || e.nationOut[f.Nations[0]].touch(f.From, f.To) {
			continue
		}
		nation := f.Nations[0]
		stops[nation] = union(stops[nation], spans{{f.From - time.Second, f.From + time.Second}})
		if f.Do == record.Kill {
			ready := e.Run.Read
			if i := slices.IndexFunc(e.pulses[nation], func(p *record.Pulse) bool { return p.Replica == f.Replicas[0] && p.Ready && p.Answered > f.To }); i >= 0 {
				ready = e.pulses[nation][i].Answered
			}
			r.RestartS = max(r.RestartS, inSeconds(ready-f.To))
		}
	}
	slices.SortFunc(r.Returns, func(a, b Return) int { return cmp.Compare(a.AtS, b.AtS) })
	var waits []time.Duration
	for i := range fates {
		if fate := &fates[i]; fate.held && stops[fate.Nation].touch(fate.Due, fate.Due) {
			waits = append(waits, fate.Wait)
		}
	}
	r.FailoverMs = SumUp(waits)
	return r
}

func (e *evidence) returnFrom(cut record.Fault, chases []chase, fates []Fate) Return {
	beyond := func(nation int) bool { return !slices.Contains(cut.Nations, nation) }
	var caughtUp, slowCaughtUp, firstLoan time.Duration
	for _, c := range chases {
		switch {
		case c.from != cut.To || beyond(c.owner) == beyond(c.observer):
		case slices.Contains(e.Run.SlowNations, c.owner) || slices.Contains(e.Run.SlowNations, c.observer):
			slowCaughtUp = max(slowCaughtUp, c.to-c.from)
		default:
			caughtUp = max(caughtUp, c.to-c.from)
		}
	}
	var before, during []time.Duration
	for i := range fates {
		switch fate := &fates[i]; {
		case !beyond(fate.Nation):
			if after := fate.Due + fate.Wait - cut.To; after > 0 && slices.ContainsFunc(fate.Lenders, beyond) {
				firstLoan = min(cmp.Or(firstLoan, after), after)
			}
		case fate.Class == Queued || fate.Due < cut.To-promised:
		case fate.Due < cut.To:
			before = append(before, fate.Wait)
		case fate.Due < cut.To+max(caughtUp, promised):
			during = append(during, fate.Wait)
		}
	}
	return Return{
		Nations: cut.Nations, AtS: inSeconds(cut.To), CatchUpS: inSeconds(caughtUp), SlowCatchUpS: inSeconds(slowCaughtUp), FirstLoanS: inSeconds(firstLoan),
		OthersBeforeMs: SumUp(before), OthersDuringMs: SumUp(during),
	}
}
