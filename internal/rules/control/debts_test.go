package control_test

// In these tests one slot has gifts and loans, or loans both ways.

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

func (a *accord) lendNothing(i int) { a.setPolicy(i, &ledger.Policy{RefusedSatellites: []int32{0}}) }

func (a *accord) expectGrant(i int, r *ledger.Request, what string) *ledger.Request {
	a.T.Helper()
	if d := a.order(i, r); !d.granted() {
		a.T.Fatalf("%s is refused: %v", what, d.Order.Reason)
	}
	return r
}

func TestAFloorKeepsNoLoanFromTheReceiverOfAGift(t *testing.T) {
	a := newAccordOf(t, 2)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	a.closeOtherLanes(0)
	a.giveByHand(0, &ledger.Give{Receiver: 1, EnergyJ: shareJ})
	a.cancelOrder(0, a.expectGrant(0, a.Request(5, shareJ/2), "the loan"))
	a.idle()
	a.expectGrant(1, a.Request(5, 2*shareJ), "what the lender owns")
}

func TestAGiftThatWasLentOnAndCameBackRepaysNoLoan(t *testing.T) {
	a := newAccordOf(t, 3)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	a.lendNothing(2)
	a.expectGrant(0, a.Request(5, shareJ*3/2), "the first loan")
	a.lendNothing(1)
	a.idle()
	a.giveByHand(1, &ledger.Give{EnergyJ: shareJ / 2})
	a.cancelOrder(2, a.expectGrant(2, a.Request(5, shareJ*3/2), "the loan of the gift"))
	a.idle()
	a.idle()
	a.expectGrant(0, a.Request(5, shareJ/2), "an order on the gift")
}

func TestAReserveKeepsNoLoanInPlaceOfWhatIsLent(t *testing.T) {
	a := newAccordOf(t, 3)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	a.setPolicy(1, &ledger.Policy{RefusedPartners: []int32{2}})
	a.lendNothing(2)
	a.expectGrant(2, a.Request(5, 2*shareJ), "the loan of the share")
	a.setPolicy(0, &ledger.Policy{ReservePercent: 50})
	a.cancelOrder(0, a.expectGrant(0, a.Request(5, shareJ/4), "the second loan"))
	a.idle()
	a.expectGrant(1, a.Request(5, shareJ), "the lender's own share")
}

func TestAGiftOfSecondsAndEnergyStrandsNoLoan(t *testing.T) {
	a := newAccordOf(t, 3)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	a.cancelOrder(0, a.expectGrant(0, a.requestAt(escrow.Hour(a.Slot.Hour).End-60, 60, 3*shareJ), "the loan"))
	a.giveByHand(0, &ledger.Give{Receiver: 2, Seconds: 60, EnergyJ: shareJ})
	a.idle()
	for i := range a.Nations {
		if got, want := a.FreeJ(i), int64(i)*shareJ; got != want {
			t.Errorf("nation %d has %d J, and owns %d", i, got, want)
		}
	}
}

func TestLendingALoanOnLeavesTheReserveWhole(t *testing.T) {
	a := newAccordOf(t, 3)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	a.setPolicy(0, &ledger.Policy{ReservePercent: 50})
	a.setPolicy(1, &ledger.Policy{RefusedPartners: []int32{2}})
	a.lendNothing(2)
	a.cancelOrder(0, a.expectGrant(0, a.Request(5, shareJ*3/2), "the loan"))
	a.expectGrant(2, a.Request(5, shareJ*19/10), "the loan of the loan")
	for range 8 {
		a.order(2, a.Request(5, shareJ/8))
	}
	if a.idle(); a.FreeJ(0) < shareJ/2 {
		t.Errorf("%d J are left of a reserve of %d", a.FreeJ(0), shareJ/2)
	}
}
