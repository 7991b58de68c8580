package control_test

// In these tests an order can't have some quota that nobody uses.

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/witness"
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
	a := newAccordOf(t, 3)
	r := a.requestAt(a.freeTime(1)[0].Start, 4, 0)
	lost := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 2, Hour: a.Slot.Hour, EnergyJ: 1}
	plea := a.signed(1, &msg.Plea{Giver: 1, Mandate: escrow.FirstMandate, Deeds: [][]byte{msg.Encode(lost)}})
	for _, i := range []int{0, 2} {
		pleaded, _, err := witness.OpenPlea(a.Charter, a.Nations[i].Ledger.Mandates(), plea)
		if err != nil {
			t.Fatal(err)
		}
		a.Do(i, &ledger.Command{Does: &ledger.Command_Witness{Witness: pleaded}})
	}
	a.tellRuling(&msg.Motion{Nation: 1, Mandate: 1}, 0, 1, 2)
	a.tellRuling(&msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: 2, Key: a.Charter.Nations[1].Key}, 0, 1, 2)
	for i := range a.Nations {
		a.Do(i, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
	}
	if o := a.order(0, r).Order; o.Reason != msg.Reason_LENDER_BLOCKED || o.Retryable() {
		t.Errorf("an order for seconds that nobody has granted is refused %v", o.Reason)
	}
}

func TestALenderThatIsOutOfDeedsIsBlamedOnlyForWhatItHasIdle(t *testing.T) {
	a := newAccordOf(t, 2)
	idle, taken := a.freeTime(1)[0].Start, a.freeTime(1)[1].Start
	a.expectGrant(1, a.requestAt(taken, 4, 0), "the lender's own order")
	for range escrow.MaxDeeds {
		a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: 1}})
	}
	queued := a.requestAt(idle, 4, 0)
	queued.Queue = true
	for _, c := range []struct {
		what string
		r    *ledger.Request
		want msg.Reason
	}{
		{"its idle seconds", a.requestAt(idle, 4, 0), msg.Reason_LENDER_BLOCKED},
		{"seconds that it has granted", a.requestAt(taken, 4, 0), msg.Reason_NO_TIME},
		{"more energy than anyone has", a.requestAt(a.freeTime(0)[0].Start, 4, a.Charter.Satellites[0].Budget.EnergyJ+1), msg.Reason_NO_ENERGY},
		{"its idle seconds, with a queue", queued, msg.Reason_LENDER_BLOCKED},
	} {
		a.order(0, c.r)
		a.run(2 * time.Second) // in which the queue tries again
		if o := a.order(0, c.r).Order; o.Reason != c.want || o.Retryable() {
			t.Errorf("an order for %s is %v %v, want %v", c.what, o.State, o.Reason, c.want)
		}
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
	if d := a.order(0, r); !d.granted() || !slices.Equal(d.Order.PassedOver.GetPartners(), []int32{1}) {
		t.Errorf("the order got a worse angle, and names no lender: %v", d.Order)
	}
	a, r = steepestAtALender(t)
	if d := a.order(0, r); !d.granted() || d.Order.PassedOver != nil {
		t.Errorf("with every lender in reach, the order is %v", d.Order)
	}
}

// Orders race for scattered seconds before nation 4 is revoked, and after. They use too little to meet a floor.
func TestNoRaceAroundARevocationEndsInAFalseRefusal(t *testing.T) {
	const nations, revoked = 5, 4
	for seed := range uint64(5) {
		a, random := newAccordOf(t, nations), rand.New(rand.NewPCG(seed, 0))
		race := func() (refused []escrow.Run) {
			var desks []*desk
			for range 40 {
				desks = append(desks, a.send(random.IntN(revoked), false, a.requestAt(escrow.Hour(a.Slot.Hour).Start+10+random.Int64N(900), 4, 4))...)
				a.run(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			a.await(desks...)
			for _, d := range desks {
				if r := d.Order.Request; !d.granted() && !d.Order.Retryable() {
					refused = append(refused, a.Nations[0].Ledger.ClaimOf(0, escrow.Run{Start: r.NotBefore, End: r.NotAfter}))
				}
			}
			a.run(time.Second)
			return slices.DeleteFunc(refused, func(claim escrow.Run) bool {
				return slices.ContainsFunc(a.leaders, func(n *leader) bool { return len(n.ledger.Claimed(0, a.Slot.Hour).Time.Within(claim)) > 0 })
			})
		}
		before := race()
		a.tellRuling(&msg.Motion{Nation: revoked, Mandate: 1}, 0, 1, 2, 3, 4)
		during := race()
		if len(during) == 0 {
			t.Errorf("seed %d: no order met the frozen seconds", seed)
		}
		during = slices.DeleteFunc(during, func(claim escrow.Run) bool { return len(a.holding(revoked).Time.Within(claim)) > 0 })
		if len(before)+len(during) > 0 {
			t.Errorf("seed %d: seconds that were neither claimed nor frozen were refused for good: %v before the revocation, and %v during it", seed, before, during)
		}
	}
}

func TestAfterAGiftAReserveWithholdsNoIdleLoanFromItsLender(t *testing.T) {
	a := newAccordOf(t, 3)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	a.setPolicy(2, &ledger.Policy{RefusedSatellites: []int32{0}})
	a.giveByHand(0, &ledger.Give{Receiver: 2, EnergyJ: shareJ * 3 / 4})
	a.setPolicy(0, &ledger.Policy{ReservePercent: 50})
	r := a.Request(5, shareJ/2)
	if !a.order(0, r).granted() {
		t.Fatal("nation 1 did not lend")
	}
	a.cancelOrder(0, r)
	if d := a.order(1, a.Request(5, shareJ)); !d.granted() {
		t.Errorf("the lender is refused its own share: %v", d.Order.Reason)
	}
}
