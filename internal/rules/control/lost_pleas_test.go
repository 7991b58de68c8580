package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// A link that flaps can lose every plea, though the witness never counts as down.
func TestADeedIsCountersignedSoonAfterItsPleasStopGettingLost(t *testing.T) {
	a := newAccordOf(t, 3)
	giver, witness := a.leaders[1], a.leaders[2]
	witness.silent = true
	giver.commit(&ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "gift", Hour: a.Now/escrow.HourS + 5, EnergyJ: 1}}})
	giver.wake(a.wall + time.Millisecond)
	if a.run(9 * time.Second); len(giver.ledger.Pending()) != 1 {
		t.Fatal("the deed is not pending")
	}
	witness.silent = false
	if a.run(2 * time.Second); len(giver.ledger.Pending()) != 0 {
		t.Error("the deed is still pending, two seconds after its witness could be reached")
	}
}
