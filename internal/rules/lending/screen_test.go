package lending_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/placement"
)

// The twin asks each nation's own ledger, after each reading. Any second must be as it was in some reading that the search may believe.
func TestAnIndexTellsASearchNothingOlderThanItAsksFor(t *testing.T) {
	for seed := range uint64(10) {
		a, random := newAccordOf(t, 3), rand.New(rand.NewPCG(seed, 2))
		from := escrow.Hour(a.Slot.Hour).Start
		someRun := func() escrow.Run {
			start := from + random.Int64N(400)
			return escrow.Run{Start: start, End: start + 1 + random.Int64N(200)}
		}
		var index placement.Index
		var orders [3][]string
		free := [][3]escrow.Runs{{}} // by reading and nation
		for reading := placement.Reading(1); reading < 40; reading++ {
			i, r, run := random.IntN(3), a.Request(1+random.Int64N(20), 0), someRun()
			if r.NotBefore, r.NotAfter = run.Start, run.End+20; len(orders[i]) > 0 && random.IntN(3) == 0 {
				a.Do(i, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: orders[i][0]}})
				orders[i] = orders[i][1:]
			} else if a.deliver(i, a.asksFor(i, r)); a.Submit(i, r) {
				orders[i] = append(orders[i], r.Id)
			}
			free = append(free, [3]escrow.Runs{})
			for i, n := range a.Nations {
				free[reading][i] = n.Ledger.Free(0, a.Slot.Hour).Time
			}
			since, u := max(1, reading-placement.Reading(random.IntN(min(int(reading), 4)))), lending.Usable{Routine: random.IntN(2) == 0}
			for lender := range random.IntN(3) {
				u.Lenders.Add(2 - lender)
			}
			run = someRun()
			vacant, home := a.Nations[0].Supply(nil).Share(&index, reading).Vacant(0, run, u, since), sovereign.HomeTime(a.Charter, a.Slot, 0)
			for start := from; start < from+600; start++ {
				second := escrow.Run{Start: start, End: start + 1}
				if !slices.ContainsFunc(free[since:], func(then [3]escrow.Runs) bool {
					lent := u.Lenders.Has(1) && then[1].Covers(second) || u.Lenders.Has(2) && then[2].Covers(second)
					usable := then[0].Covers(second) || lent && !(u.Routine && home.Covers(second))
					return vacant.Covers(second) == (usable && run.Clip(second) == second)
				}) {
					t.Fatalf("seed %d, readings %d to %d: second %d is wrong in %v", seed, since, reading, start, vacant)
				}
			}
		}
	}
}
