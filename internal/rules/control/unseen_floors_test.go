package control_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

func TestAFloorWithholdsNoIdleLoanFromAnOrderThatWaits(t *testing.T) {
	a := newAccordOf(t, 3)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	a.setPolicy(1, &ledger.Policy{RefusedPartners: []int32{0}})
	r := a.Request(5, 2*shareJ)
	if !a.order(0, r).granted() {
		t.Fatal("nation 2 did not lend its share")
	}
	a.cancelOrder(0, r)
	a.closeOtherLanes(0)
	if d := a.order(1, a.Request(5, 2*shareJ)); !d.granted() {
		t.Errorf("it was refused %v, while nation 0 has %d J free", d.Order.Reason, a.FreeJ(0))
	}
}

func TestAnOpportunityThatAFloorWithholdsIsNotOfferedAsALoan(t *testing.T) {
	a := newAccordOf(t, 2)
	far := a.closeOtherLanes(1)
	r := a.Request(5, a.Charter.Share(0, 0).EnergyJ*3/2)
	if a.order(0, r).granted() {
		t.Fatal("the lender is not at its floor")
	}
	if a.offersLoan(r) {
		t.Error("what the lender has just refused is offered as a loan")
	}
	for _, r := range far {
		a.cancelOrder(1, r)
	}
	if !a.offersLoan(r) {
		t.Error("the lender has left its floor, and no loan is offered")
	}
}

// offersLoan reports whether a search at nation 0 would say that nation 1 could lend for an order.
func (a *accord) offersLoan(r *ledger.Request) bool {
	l := a.Nations[0].Ledger
	lendable, _ := (control.View{Ledger: l, Mirror: a.Mirror, Partners: a.Partners}).Lendable(r, l.Place(r, nil), lending.ReadFloors(a.Mirror, 1))
	return lendable
}

func TestAnOfferOfALoanForetellsTheOrdersAnswer(t *testing.T) {
	answers := map[bool]int{}
	for seed := range uint64(10) {
		a, random := newAccordOf(t, 2), rand.New(rand.NewPCG(seed, 0))
		for range 30 {
			satellite := random.IntN(len(a.Charter.Satellites))
			r := a.Request(1+random.Int64N(400), random.Int64N(a.Charter.Share(satellite, 0).EnergyJ))
			if r.Satellite = int32(satellite); random.IntN(3) == 0 {
				a.order(1, r)
			} else if short, offered := a.Nations[0].Ledger.Place(r, nil).Short(), a.offersLoan(r); a.order(0, r).granted() != (offered || !short) {
				t.Fatalf("seed %d: offered is %t for %v, and the answer differs", seed, offered, r)
			} else if short {
				answers[offered]++
			}
			a.run(time.Second)
		}
	}
	if min(answers[true], answers[false]) < 10 {
		t.Errorf("that tests too little: %v", answers)
	}
}

func TestALenderKeepsItsFloorBesideItsOwnOrders(t *testing.T) {
	a := newAccordOf(t, 2)
	for satellite := 1; satellite < len(a.Charter.Satellites); satellite++ {
		r := a.Request(5, a.Charter.Share(satellite, 1).EnergyJ)
		r.Satellite = int32(satellite)
		a.order(1, r)
	}
	if a.order(0, a.Request(5, 2*a.Charter.Share(0, 0).EnergyJ)).granted() {
		t.Error("the lender has lent all that it had left")
	}
}
