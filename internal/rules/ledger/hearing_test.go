package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

func TestASatelliteIsSilentOnlyByTheWordOfOwnStationsOrOfTwoPartners(t *testing.T) {
	w := newWorld(t)
	w.must(w.hear(0, 1, false))
	w.must(w.hear(0, 2, false))
	tell := func(pass *flight.PassOutcome) {
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Passes: []*flight.PassOutcome{pass}}}})
	}
	tell(&flight.PassOutcome{Satellite: 7})
	tell(&flight.PassOutcome{Start: w.now + 1})
	if at, missed := w.nations[0].Hearings().LastHeard(0); at != 0 || missed != 0 {
		t.Errorf("contacts that were made up count: heard at %d, and %d missed", at, missed)
	}
	var heardAt int64
	for i, step := range []struct {
		station          int // each nation has the one of its own number
		answered, silent bool
	}{
		{1, false, false}, {1, false, false}, {1, false, false}, {2, false, true},
		{1, true, false}, {0, false, false}, {0, false, true}, {2, true, false},
	} {
		contacts := w.nations[0].Contacts(0)
		c := contacts[slices.IndexFunc(contacts, func(c ledger.Contact) bool { return c.Station == step.station && c.Start > w.now })]
		if w.now = c.End; step.answered {
			heardAt = w.now
		}
		tell(&flight.PassOutcome{Station: int32(c.Station), Start: c.Start, Answered: step.answered})
		for _, l := range []*ledger.Ledger{w.nations[0].Ledger, w.load(0, w.nations[0].store)} {
			if at, _ := l.Hearings().LastHeard(0); at != heardAt || l.Silent(0) != step.silent {
				t.Errorf("after step %d it was heard at %d and silent is %v, want %d and %v", i, at, l.Silent(0), heardAt, step.silent)
			}
		}
	}
}

func TestARetiredSatelliteIsNotSilent(t *testing.T) {
	w := fourUpgraded(t)
	for _, c := range slices.Clone(w.nations[0].Contacts(0)[:4]) {
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Passes: []*flight.PassOutcome{{Station: int32(c.Station), Start: c.Start}}}}})
	}
	was := w.nations[0].Silent(0)
	w.changeFleet(&msg.FleetChange{Number: 1, Retire: []int32{0}, RetireAt: w.now + hourS}, 0, 1, 2, 3)
	if w.wait(w.now + 2*hourS); !was || w.nations[0].Silent(0) {
		t.Errorf("that it is silent was %v, and is %v", was, w.nations[0].Silent(0))
	}
}
