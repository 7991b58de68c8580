package control_test

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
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
	if knownbug.Open(t, 573, `is offered as a loan`) {
		return
	}
	a := newAccordOf(t, 2)
	a.closeOtherLanes(1)
	l, r := a.Nations[0].Ledger, a.Request(5, a.Charter.Share(0, 0).EnergyJ*3/2)
	if a.order(0, r).granted() {
		t.Fatal("the lender is not at its floor")
	}
	if lendable, _ := (control.View{Ledger: l, Mirror: a.Mirror, Partners: a.Partners}).Lendable(r, l.Place(r, nil)); lendable {
		t.Error("what the lender has just refused is offered as a loan")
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
