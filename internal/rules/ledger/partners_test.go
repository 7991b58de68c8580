package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

// Nation 2 comes back from a backup, and gives nation 1 another deed under its number 1.
// Nation 1 then passes on all that it has.
func TestPassingOnADoubleDealersDeedProvesNothingAgainstThePasser(t *testing.T) {
	w := newWorld(t)
	hour, backup := w.start/hourS+1, w.nations[2].store.Clone()
	w.must(w.give(2, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(0, 2, false))
	w.restore(2, backup)
	w.must(w.give(2, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(1, 2, false))
	w.must(w.give(1, &ledger.Give{Id: "all", Receiver: 0, Hour: hour, EnergyJ: w.nations[1].Free(0, hour).Budget.EnergyJ}).Err)

	var incidents []ledger.Incident
	w.onOutcome = func(_ int, outcome *ledger.Outcome) { incidents = append(incidents, outcome.Incidents...) }
	beforeJ := w.nations[0].Free(0, hour).Budget.EnergyJ
	w.must(w.hear(0, 1, false))
	if gainedJ := w.nations[0].Free(0, hour).Budget.EnergyJ - beforeJ; gainedJ != w.charter.Share(0, 1).EnergyJ || len(incidents) != 0 {
		t.Fatalf("nation 0 gained %d J, and reported %v; want just nation 1's share, and no incident", gainedJ, incidents)
	}
}
