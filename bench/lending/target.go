package main

import (
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// A yardstick holds the waits of borrowed grants against their target: 1.3 round trips to the farthest
// of an order's lenders and their quorums, plus 20 ms.
type yardstick struct {
	asked map[[3]int64][]askedAt // by borrower, satellite and hour
	parts []float64              // of its target, that each borrowed grant took
}

type askedAt struct{ ms, distanceMs int64 }

func (n *nation) noteAsk(a control.Ask) {
	var witnesses []int64
	for _, witness := range n.charter.Witnesses(a.Lender) {
		witnesses = append(witnesses, n.oneWayMs(n.index, witness))
	}
	slices.Sort(witnesses)
	distanceMs := 2 * max(n.oneWayMs(n.index, a.Lender), witnesses[n.charter.Quorum()-1])
	for _, want := range a.Ask.Wants {
		if key := [3]int64{int64(n.index), int64(want.Satellite), want.Hour}; !want.Survey {
			n.yardstick.asked[key] = append(n.yardstick.asked[key], askedAt{n.nowMs, distanceMs})
		}
	}
}

// noteGrant takes for the order's lenders those whose loans of its hour were under way while it waited.
func (y *yardstick) noteGrant(nation int, o *ledger.Order, sentMs, nowMs int64) {
	var farthestMs int64
	for _, ask := range y.asked[[3]int64{int64(nation), int64(o.Satellite), o.Start / escrow.HourS}] {
		if ask.ms+2*ask.distanceMs >= sentMs && ask.ms+ask.distanceMs <= nowMs {
			farthestMs = max(farthestMs, ask.distanceMs)
		}
	}
	y.parts = append(y.parts, float64(nowMs-sentMs)/(1.3*float64(farthestMs)+20))
}

func (y *yardstick) String() string {
	parts := slices.Sorted(slices.Values(append(y.parts, 0)))
	within, _ := slices.BinarySearch(parts, 1)
	return fmt.Sprintf("of the target: p99 %.2f, %.2f%% over", parts[(len(parts)*99-1)/100], 100-100*float64(within)/float64(len(parts)))
}
