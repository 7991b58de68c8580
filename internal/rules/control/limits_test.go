package control_test

// These tests show limits that follow from neither physics nor the brief, and so are open bugs.

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

func TestALenderThatHasMadeManyDeedsStillLends(t *testing.T) {
	if knownbug.Open(t, 981, `after 256 deeds, an order for its idle seconds is`) {
		return
	}
	for _, deeds := range []int{escrow.MaxDeeds / 2, escrow.MaxDeeds} {
		a := newAccordOf(t, 2)
		for range deeds {
			a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: 1}})
		}
		if d := a.order(0, a.requestAt(a.freeTime(1)[0].Start, 4, 0)); !d.granted() {
			t.Fatalf("after %d deeds, an order for its idle seconds is %v %v, retryable: %t", deeds, d.Order.State, d.Order.Reason, d.Order.Retryable())
		}
	}
}

// The order's own quota has room only in the next hour, and the lender has just been cut off.
func TestAnOrderThatFitsTheOwnQuotaWaitsForNoPartner(t *testing.T) {
	if knownbug.Open(t, 986, `it got its own quota only after`) {
		return
	}
	a, r := delayed(t, 2)
	a.cutOff(1)
	if d := a.order(0, r); !d.granted() {
		t.Fatal(d.Order)
	} else if d.waited > 100*time.Millisecond {
		t.Errorf("it got its own quota only after %v", d.waited)
	}
}
