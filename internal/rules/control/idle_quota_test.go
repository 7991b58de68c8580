package control_test

// In these tests an order can't have some quota that nobody uses.

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestARevocationFreezesOnlyTheRevokedNationsSeconds(t *testing.T) {
	for revoked := 1; revoked < 3; revoked++ {
		a := newAccordOf(t, 3)
		a.tellRuling(&msg.Motion{Nation: int32(revoked), Mandate: 1}, 0, 1, 2)
		for holder := range a.Nations {
			d := a.order(0, a.requestAt(a.freeTime(holder)[0].Start, 4, 4))
			if d.granted() == (holder == revoked) || !d.granted() && d.Order.Reason != msg.Reason_NO_TIME {
				t.Errorf("with nation %d revoked, an order for nation %d's seconds is %v", revoked, holder, d.Order)
			}
		}
	}
}

// The witnesses have signed a deed of 1 J that nation 1's ledger lacks, as after a lost disk. So its next mandate never has that hour cleared.
func TestALendersUnclearedHourIsNotCalledALackOfTime(t *testing.T) {
	if knownbug.Open(t, 512, `nobody has granted is refused NO_TIME`) {
		return
	}
	a := newAccordOf(t, 3)
	r := a.requestAt(a.freeTime(1)[0].Start, 4, 0)
	lost := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 2, Hour: a.Slot.Hour, EnergyJ: 1}
	plea := a.signed(1, &msg.Plea{Giver: 1, Mandate: escrow.FirstMandate, Deeds: [][]byte{msg.Encode(lost)}})
	for _, i := range []int{0, 2} {
		witness, _, err := ledger.OpenPlea(a.Charter, a.Nations[i].Ledger.Mandates(), plea)
		if err != nil {
			t.Fatal(err)
		}
		a.Do(i, &ledger.Command{Does: &ledger.Command_Witness{Witness: witness}})
	}
	a.tellRuling(&msg.Motion{Nation: 1, Mandate: 1}, 0, 1, 2)
	a.tellRuling(&msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: 2, Key: a.Charter.Nations[1].Key}, 0, 1, 2)
	for i := range a.Nations {
		a.Do(i, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
	}
	if o := a.order(0, r).Order; o.Reason == msg.Reason_NO_TIME {
		t.Errorf("an order for seconds that nobody has granted is refused %v", o.Reason)
	}
}

func TestOrdersThatFitTheOwnShareKeepNoLoanBeforeTheirDeadline(t *testing.T) {
	a := newAccordOf(t, 2)
	expectLoanBackBesideSmallOrders(a, escrow.Hour(a.Slot.Hour).End)
}

func TestAnOrderForTheBestAngleNamesALenderThatItPassedOver(t *testing.T) {
	a, r := steepestAtALender(t)
	a.cutOff(1)
	a.run(5 * time.Second)
	if d := a.order(0, r); !d.granted() || !slices.Equal(d.Order.PassedOver, []int32{1}) {
		t.Errorf("the order got a worse angle, and names no lender: %v", d.Order)
	}
	a, r = steepestAtALender(t)
	if d := a.order(0, r); !d.granted() || d.Order.PassedOver != nil {
		t.Errorf("with every lender in reach, the order is %v", d.Order)
	}
}
