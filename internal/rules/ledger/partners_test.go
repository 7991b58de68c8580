package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// Nation 2 comes back from a backup, and so nations 0 and 1 have different deeds
// under its number 1. Nation 1 then passes on what it really was given.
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
	before := w.nations[0].Free(0, hour).Budget
	w.must(w.hear(0, 1, false))
	if after := w.nations[0].Free(0, hour).Budget; after != before || len(incidents) != 1 {
		t.Fatalf("nation 0 went from %+v to %+v, and reported %v; want no credit and one incident", before, after, incidents)
	}
	twice := escrow.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: 1}
	if doubt, ok := errors.AsType[*ledger.Doubt](incidents[0].Err); !ok || doubt.Credits[0] != twice {
		t.Errorf("the incident does not say that deed %s may be at fault: %v", twice, incidents[0].Err)
	}
}
