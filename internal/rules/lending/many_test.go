package lending_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

const many = 32

// flood sends a hungry nation's orders for a while, and lets it look ahead after each.
func (a *accord) flood(orders int) (granted int) {
	for range orders {
		if a.Submit(0, a.Request(5, 1000)) {
			granted++
		}
		a.lookAhead(0)
		a.Wait(4)
	}
	return granted
}

func TestAmongManyAnHourIsBorrowedInFewDeeds(t *testing.T) {
	a := newAccordOf(t, many)
	granted, deeds := a.flood(270), len(a.Nations[0].Ledger.Book().Deeds(a.Slot.Satellite, a.Slot.Hour))
	if granted < 245 || deeds > 3*(many-1)/2 {
		t.Errorf("%d of the hour's 252 orders were granted, on %d deeds", granted, deeds)
	}
}

// Their shares are too small for a cushion, so a lender that has been emptied must borrow in its turn.
func TestAmongManyEveryLenderStillGetsAnOrderOfItsOwnInAHotHour(t *testing.T) {
	a := newAccordOf(t, many)
	a.flood(160)
	for lender := 1; lender < many; lender++ {
		r := a.Request(8, 1600)
		if a.deliver(lender, a.asksFor(lender, r)); !a.Submit(lender, r) {
			t.Errorf("nation %d is refused", lender)
		}
	}
}

// Thirteen are the most whose equal shares each have a cushion.
func TestAmongThirteenLendersCanStillGrantAloneUntilTheHourIsNearlyFull(t *testing.T) {
	const nations = 13
	a := newAccordOf(t, nations)
	a.flood(160)
	for lender := 1; lender < nations; lender++ {
		if !a.Submit(lender, a.Request(8, 1600)) {
			t.Errorf("nation %d would have to ask for its own quota", lender)
		}
	}
}

func TestOnlyBusySatellitesAreRehearsed(t *testing.T) {
	a := newAccord(t)
	memory := a.Nations[0].Memory
	for satellite, orders := range []int{3, 10, 20} {
		memory.Observe(a.Now, slices.Repeat([]ledger.Demand{{Placement: ledger.Placement{Satellite: satellite}, DurationS: 5}}, orders))
	}
	var first []int
	for range 6 {
		busy := memory.Busy(a.Now)
		if first = append(first, busy[0]); !slices.Equal(slices.Sorted(slices.Values(busy)), []int{1, 2}) {
			t.Fatalf("the busy satellites are %v", busy)
		}
		a.Wait(1)
	}
	if !slices.Contains(first, 1) || !slices.Contains(first, 2) {
		t.Errorf("they don't take turns: %v came first", first)
	}
	if busy := memory.Busy(a.Now + 2*escrow.HourS); busy != nil {
		t.Errorf("hours later, %v are still busy", busy)
	}
}

func TestAmongManyHungryNationsTurnToDifferentLenders(t *testing.T) {
	a := newAccordOf(t, many)
	askedBy := map[int]int{}
	for _, hungry := range []int{3, 11, 20} {
		for lender := range a.asksFor(hungry, a.Request(5, 10_000)) {
			askedBy[lender]++
		}
	}
	if len(askedBy) != 3 {
		t.Errorf("three nations that each need one lender asked %v", askedBy)
	}
}
