package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// The lender has only two imagers left of the first hour, and may lend little of either. It has all of the next hour.
func TestAFloorThatWasMetOnOneSatelliteCostsNoTripOnAnother(t *testing.T) {
	a := newAccordOf(t, 2)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	for satellite := range int32(5) {
		keptJ := map[int32]int64{0: shareJ * 7 / 10, 1: shareJ * 7 / 10}[satellite]
		a.Give(1, []*ledger.Give{{Satellite: satellite, Hour: a.Slot.Hour, EnergyJ: shareJ - keptJ}})
	}
	for satellite, wantAsks := range []int{2, 1} {
		r, before := a.Request(5, shareJ*16/10), a.asks
		r.Satellite, r.NotAfter = int32(satellite), r.NotAfter+escrow.HourS
		if d := a.order(0, r); d.Order.GetStart()/escrow.HourS != a.Slot.Hour+1 || a.asks-before != wantAsks {
			t.Errorf("on satellite %d, after %d asks: %v", satellite, a.asks-before, d.Order)
		}
	}

	a.Give(0, []*ledger.Give{{Receiver: 1, Satellite: 4, Hour: a.Slot.Hour, EnergyJ: shareJ, Back: true}})
	r := a.Request(5, shareJ*16/10)
	if r.Satellite = 1; !a.order(0, r).granted() {
		t.Error("an order was refused for a floor that is no longer near")
	}
}

// It needs more asks than a nation may send while all are borrowing.
func TestALoneBorrowersStreamOfLoansWaitsForNoPace(t *testing.T) {
	a := newAccordOf(t, 7)
	var desks []*desk
	for i := range int64(400) {
		r := a.Request(4, 0)
		r.Satellite, r.NotBefore = int32(i%5), r.NotBefore+9*i
		r.NotAfter = r.NotBefore + 4
		desks = append(desks, a.send(0, false, r)...)
		a.run(15 * time.Millisecond)
	}
	a.await(desks...)
	for i, d := range desks {
		if !d.granted() || d.waited > 3*roundTrip/2+10*time.Millisecond {
			t.Fatalf("after %v, order %d is %v", d.waited, i, d.Order)
		}
	}
}

// The lender holds all of the hour, and its desk takes the earliest seconds faster than an ask can reach it.
func TestAnOrderDoesNotChaseTheSecondsThatItsLenderIsUsingUp(t *testing.T) {
	a := newAccordOf(t, 2)
	a.Give(0, []*ledger.Give{{Receiver: 1, Hour: a.Slot.Hour, Seconds: escrow.HourS}})
	d := a.send(0, false, a.Request(5, 0))[0]
	for i := range int64(100) {
		r := a.Request(5, 0)
		r.NotAfter = r.NotBefore + 5*(i+1)
		a.send(1, false, r)
		a.run(10 * time.Millisecond)
	}
	if a.await(d); !d.granted() || a.asks > 2 {
		t.Errorf("after %d asks it is %v", a.asks, d.Order)
	}
}

func TestAnOrderWhoseLoanIsPromisedWaitsForTheDeed(t *testing.T) {
	a := newAccordOf(t, 7)
	a.run(time.Second)
	if d := a.order(0, a.beyondShare(1)); !d.granted() || d.waited > 3*roundTrip {
		t.Errorf("after %v it is %v", d.waited, d.Order)
	}
}
