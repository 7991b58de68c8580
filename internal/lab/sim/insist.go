package sim

import (
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

const noGrantUntilMended = "runs with no grant until all was mended"

// insist is for a run whose faults are mended, and whose desks have had no grant. By bad luck none of their orders
// may have been grantable, so each now asks for the least that there is. The auditor still wants a grant, and judge
// wants none of the run's refusals to have been needless.
func (w *world) insist() {
	if slices.ContainsFunc(w.record.Exchanges, func(x record.Exchange) bool { return x.Order != nil && x.Order.Start != 0 }) {
		return
	}
	w.Tally[noGrantUntilMended]++
	w.record.Run.ScoreTo = w.closing
	for _, n := range w.nations {
		for satellite := range w.charter.Founders() {
			n.pursue(&ledger.Request{
				Id: w.newID(), Satellite: int32(satellite), DurationS: 1, Acknowledge: ledger.Request_IN_TURN,
				NotBefore: w.mission(), NotAfter: w.mission() + w.charter.HorizonS - escrow.HourS/2,
			}, nil)
		}
	}
	w.runUntil(w.now + settling)
}
