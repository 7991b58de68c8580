package control_test

import (
	"math/rand/v2"
	"os"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending/lendingtest"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// wouldLend tries a loan to nation 0 on a copy of a lender's ledger, and reports whether all of it is given.
func (a *accord) wouldLend(lender int, hour int64, quota escrow.Bundle) bool {
	return a.wouldLendTo(0, lender, escrow.Slot{Hour: hour}, quota)
}

func (a *accord) wouldLendTo(borrower, lender int, slot escrow.Slot, quota escrow.Bundle) bool {
	if quota.Empty() {
		return true
	}
	disk := a.Nations[lender].Store.Clone()
	l, err := ledger.Load(a.Charter, lender, disk)
	if err != nil {
		a.T.Fatal(err)
	}
	gift := &ledger.Give{Receiver: int32(borrower), Satellite: int32(slot.Satellite), Hour: slot.Hour, EnergyJ: quota.Budget.EnergyJ, StorageMb: quota.Budget.StorageMB, KeepFloor: true}
	for _, run := range quota.Time {
		gift.Time = append(gift.Time, &msg.Span{Start: run.Start, End: run.End})
	}
	d := l.Apply(disk, &ledger.Batch{Now: a.Now, Commands: []*ledger.Command{{Does: &ledger.Command_Give{Give: gift}}}}).Results[0].Deed
	return d != nil && d.Budget == quota.Budget && d.Seconds() == quota.Time.Len()
}

// mostOf finds by trial how many units of energy or storage all lenders would lend of an hour, and adds the nation's own.
func (a *accord) mostOf(hour int64, unit charter.Budget) int64 {
	own := a.Nations[0].Ledger.FreeBudget(0, hour)
	total := own.EnergyJ*unit.EnergyJ + own.StorageMB*unit.StorageMB
	for lender := 1; lender < len(a.Nations); lender++ {
		most := int64(0)
		for step := int64(1 << 17); step > 0; step /= 2 {
			if a.wouldLend(lender, hour, escrow.Bundle{Budget: escrow.Scale(unit, most+step, 1)}) {
				most += step
			}
		}
		total += most
	}
	return total
}

// unreserved returns a nation's free seconds, less the last ones of its own share if it is a lender with a reserve.
func (a *accord) unreserved(i int, hour int64) escrow.Runs {
	l, dealt := a.Nations[i].Ledger, escrow.Runs(nil)
	for block := range a.Charter.Dealt(0, i, escrow.Hour(hour).Start, escrow.Hour(hour).End) {
		dealt.Add(escrow.Run{Start: block.Start, End: block.End})
	}
	free := l.Free(0, hour).Time
	own, reservedS := free.Intersect(dealt), dealt.Len()*int64(min(i, 1))*l.Policy().ReservePercent/100
	return free.Minus(own).Plus(own.First(own.Len() - reservedS))
}

// couldCover is the twin. It shares no code with the borrower: it tries every window on the lenders' own ledgers.
func (a *accord) couldCover(r *ledger.Request) bool {
	affords := map[int64]bool{}
	for hour := r.NotBefore / escrow.HourS; hour*escrow.HourS < r.NotAfter; hour++ {
		affords[hour] = a.mostOf(hour, charter.Budget{EnergyJ: 1}) >= r.EnergyJ && a.mostOf(hour, charter.Budget{StorageMB: 1}) >= r.StorageMb
	}
	for start := r.NotBefore; start+r.DurationS <= r.NotAfter; start++ {
		window, foundS := escrow.Run{Start: start - a.Charter.Satellites[0].SlewS, End: start + r.DurationS}, int64(0)
		for hour := window.Start / escrow.HourS; hour*escrow.HourS < window.End && affords[start/escrow.HourS]; hour++ {
			for i := range a.Nations {
				if part := a.unreserved(i, hour).Within(window); i == 0 || a.wouldLend(i, hour, escrow.Bundle{Time: part}) {
					foundS += part.Len()
				}
			}
		}
		if foundS == window.Len() {
			return true
		}
	}
	return false
}

// scramble gives each nation random orders, gifts and a reserve around the end of the Accord's hour, and brings most lenders near their floors.
func (a *accord) scramble(random *rand.Rand, around escrow.Run) {
	for i, n := range a.Nations {
		other := int32((i + 1 + random.IntN(len(a.Nations)-1)) % len(a.Nations))
		policy := &ledger.Policy{ReservePercent: []int64{0, 0, 0, 2}[random.IntN(4)], RetentionS: ledger.DefaultPolicy().RetentionS}
		a.Do(i, &ledger.Command{Does: &ledger.Command_Policy{Policy: policy}})
		for hour := a.Slot.Hour; hour <= a.Slot.Hour+1 && i > 0; hour++ {
			if random.IntN(5) > 0 {
				a.drain(i, hour)
			}
			free, gift := n.Ledger.Free(0, hour), &ledger.Give{Receiver: other, Hour: hour}
			gift.EnergyJ, gift.StorageMb = 1+random.Int64N(free.Budget.EnergyJ/2), random.Int64N(free.Budget.StorageMB/2)
			// With so few seconds left, the floor is about those.
			for _, run := range free.Time.Minus(escrow.Runs{around}) {
				gift.Time = append(gift.Time, &msg.Span{Start: run.Start, End: run.End})
			}
			for _, run := range free.Time.Within(around) {
				start := run.Start + random.Int64N(run.Len())
				gift.Time = append(gift.Time, &msg.Span{Start: start, End: min(start+1+random.Int64N(12), run.End)})
			}
			if random.IntN(4) == 0 {
				gift.Time = nil
			}
			a.Give(i, []*ledger.Give{gift})
		}
	}
	for i := range a.Nations {
		for range []int{40, 3}[min(i, 1)] {
			a.Submit(i, a.requestFor(around.Start+random.Int64N(around.Len()), 1+random.Int64N(2)))
		}
	}
}

// A refusal must be true, and a grant possible, by the ledgers as they stand. Budgets are drawn at the very edge of what can be had.
func TestWhateverPartnersCouldCoverIsFound(t *testing.T) {
	t.Run("with no slew", func(t *testing.T) { compareWithLenders(t, 0) })
	t.Run("with slew", func(t *testing.T) { compareWithLenders(t, 3) })
}

func compareWithLenders(t *testing.T, slewS int64) {
	seeds, outcomes := uint64(60), map[string]int{}
	if os.Getenv("BOREAL_LONG") == "1" {
		seeds = 600
	}
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		a := controlling(lendingtest.NewSlewing(t, 2+random.IntN(3), slewS))
		around := escrow.Run{Start: escrow.Hour(a.Slot.Hour).End - 150, End: escrow.Hour(a.Slot.Hour).End + 50}
		a.scramble(random, around)
		r := a.Request(1+random.Int64N(8), 0)
		r.NotBefore = around.Start + random.Int64N(around.Len()-10)
		r.NotAfter = r.NotBefore + r.DurationS + random.Int64N(25)
		hour := r.NotBefore / escrow.HourS
		r.EnergyJ = random.Int64N(2) * (a.mostOf(hour, charter.Budget{EnergyJ: 1}) + random.Int64N(4)/3)
		r.StorageMb = random.Int64N(2) * (a.mostOf(hour, charter.Budget{StorageMB: 1}) + random.Int64N(4)/3)

		could := a.couldCover(r)
		d := a.order(0, r)
		if d.granted() != could || d.Order.Missing != nil {
			t.Errorf("seed %d: partners could cover it: %t, and after %d asks the order is %v", seed, could, a.asks, d.Order)
		}
		outcomes[map[bool]string{true: "granted", false: "refused"}[could]+[]string{" at once", " after one ask", " after more"}[min(a.asks, 2)]]++
	}
	if t.Log(outcomes); len(outcomes) < 6 {
		t.Error("the ledgers are not varied enough")
	}
}
