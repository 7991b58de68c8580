package drill

import (
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

// LoanWaits sets the scored grants that waited for a lender beside what their links allow.
type LoanWaits struct {
	WaitMs audit.Waits `json:"wait_ms"`
	// TripMs is each grant's round trip to the farthest of its lenders, and of the nearest quorum of each one's witnesses.
	TripMs audit.Waits `json:"trip_ms"`
	// InTime is the part that took no longer than 1.3 such trips and 20 ms.
	InTime float64 `json:"in_time"`
}

// Loans has the waits of all nations' grants, and without those of the slow nations, if there are any.
type Loans struct {
	All         LoanWaits `json:"all"`
	WithoutSlow LoanWaits `json:"without_slow_nations,omitzero"`
}

func measureLoans(h workload.Header, c *charter.Charter, fates []audit.Fate) Loans {
	trips := make([][]time.Duration, h.Nations) // by borrower, then lender
	for borrower := range trips {
		for lender := range trips {
			trips[borrower] = append(trips[borrower], loanTrip(h, c, borrower, lender))
		}
	}
	sumUp := func(leftOut []int) LoanWaits {
		var waits, farthest []time.Duration
		inTime := 0
		for i := range fates {
			fate := &fates[i]
			if !fate.Scored || fate.Lenders == nil || slices.Contains(leftOut, fate.Nation) {
				continue
			}
			var trip time.Duration
			for _, lender := range fate.Lenders {
				trip = max(trip, trips[fate.Nation][lender])
			}
			if waits, farthest = append(waits, fate.Wait), append(farthest, trip); fate.Wait <= trip*13/10+20*time.Millisecond {
				inTime++
			}
		}
		return LoanWaits{audit.SumUp(waits), audit.SumUp(farthest), float64(inTime) / float64(max(1, len(waits)))}
	}
	loans := Loans{All: sumUp(nil)}
	if h.SlowNations != nil {
		loans.WithoutSlow = sumUp(slowNations(h))
	}
	return loans
}

func loanTrip(h workload.Header, c *charter.Charter, borrower, lender int) time.Duration {
	if borrower == lender {
		return 0
	}
	var witnesses []time.Duration
	for _, witness := range c.Witnesses(lender) {
		witnesses = append(witnesses, h.RoundTrip(borrower, witness))
	}
	slices.Sort(witnesses)
	return max(h.RoundTrip(borrower, lender), witnesses[c.Quorum()-1])
}

func slowNations(h workload.Header) (nations []int) {
	for _, slow := range h.SlowNations {
		nations = append(nations, slow.Nation)
	}
	return nations
}

func (l LoanWaits) String() string {
	return fmt.Sprintf("%d grants: p50 %s and p99 %s, for round trips of %s and %s; %.1f%% within 1.3 trips and 20 ms",
		l.WaitMs.N, milliseconds(l.WaitMs.P50), milliseconds(l.WaitMs.P99), milliseconds(l.TripMs.P50), milliseconds(l.TripMs.P99), 100*l.InTime)
}
