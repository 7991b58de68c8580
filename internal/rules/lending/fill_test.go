package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// One nation wants all of three hours of a satellite, and each order moves its lane.
func TestAHungryNationFillsEachHourBeforeItsLaneMovesOn(t *testing.T) {
	const hours, energyJ = 3, 1000
	a := newAccord(t)
	fit, granted := hours*int(a.Charter.Satellites[0].Budget.EnergyJ/energyJ), 0
	for range fit {
		r := a.Request(5, energyJ)
		r.NotBefore, r.Acknowledge = r.NotAfter-hours*escrow.HourS, ledger.Request_NOW
		a.deliver(0, a.asksFor(0, r))
		if a.Submit(0, r) {
			granted++
		}
		a.lookAhead(0)
		a.Wait(1)
	}
	if granted < fit*95/100 {
		t.Errorf("%d of the %d orders that fit were granted", granted, fit)
	}
}
