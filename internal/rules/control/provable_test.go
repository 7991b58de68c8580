package control_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// withALongChain returns an Accord in which nation 1 has made more deeds for the hour than nation 0's part of a contact
// could carry, and one of nation 1's blocks.
func withALongChain(t *testing.T) (*accord, escrow.Run) {
	a := newAccordOf(t, many)
	a.Give(1, slices.Repeat([]*ledger.Give{{Receiver: 2, Hour: a.Slot.Hour, EnergyJ: 1}}, 200))
	return a, a.freeTime(1)[3]
}

func TestAnOrderAsksNoLenderWhoseDeedsWouldNotFitTheUplink(t *testing.T) {
	a, block := withALongChain(t)
	r := a.requestFor(block.Start, 2)
	r.NotAfter = block.End + 2
	if d := a.order(0, r); d.Order.GetStart() != block.End || a.asks != 1 {
		t.Errorf("after %d asks, the order is %v", a.asks, d.Order)
	}
}

func TestAnOrderThatNoProvableLoanCoversTriesOnlyOne(t *testing.T) {
	a, block := withALongChain(t)
	r := a.requestFor(block.Start, 1)
	r.NotAfter = block.End
	if d := a.order(0, r); d.granted() || !d.Order.Retryable() || a.asks != 1 {
		t.Errorf("after %d asks, the order is %v", a.asks, d.Order)
	}
}

// Nearly all lie in partners' seconds, and the nation's part of a contact has no room for a deed for each.
func TestAPlanThatComesAnOrderAtATimeIsBorrowedInFewEnoughDeeds(t *testing.T) {
	a := newAccordOf(t, many)
	hour := escrow.Hour(a.Slot.Hour)
	for start := hour.Start; start < hour.End; start += 20 {
		if d := a.order(0, a.requestFor(start, 2)); !d.granted() {
			t.Fatalf("after %d deeds, the order is %v", a.deeds(), d.Order)
		}
	}
}
