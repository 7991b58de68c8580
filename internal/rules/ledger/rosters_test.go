package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) takeRoster(n int, chain *msg.RosterChain) error {
	return w.do(n, &ledger.Command{Does: &ledger.Command_Roster{Roster: chain}}).Err
}

func TestOfTwoChangesOfOneRosterOnlyTheFirstIsCommitted(t *testing.T) {
	w := newWorld(t)
	one, other := rostertest.New(t, w.charter, w.keys, 0), rostertest.New(t, w.charter, w.keys, 0)
	first := one.Make(one.NewReplicaKey(0))
	w.must(errors.Join(w.takeRoster(0, first), w.takeRoster(0, first)))
	if err := w.takeRoster(0, other.Make(other.NewReplicaKey(0))); !errors.Is(err, roster.ErrOutranked) {
		t.Errorf("the second got %v", err)
	}
	if w.load(0, w.nations[0].store).Rosters().Digest() != one.Set.Digest() {
		t.Error("the first is not on the disk")
	}
}

// A partner may hear a timetable before the roster that adds its station.
func TestAStationsContactsCountOnlyWhileItIsInService(t *testing.T) {
	w := newWorld(t)
	n, station, hour := rostertest.New(t, w.charter, w.keys, 0), w.charter.FirstAddedStation(0), w.nations[0].NextToSchedule()
	added := n.Make(n.NewStation("Vardo"))
	w.must(w.takeRoster(0, added))
	timetable := &msg.Timetable{Hour: hour, Contacts: []*msg.Contact{{Station: int32(station), Start: hour * 3600, End: hour*3600 + 300}}}
	w.must(errors.Join(w.do(0, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}}).Err, w.hear(1, 0, false)))
	expect := func(when string, want bool) {
		for _, l := range []*ledger.Ledger{w.nations[1].Ledger, w.load(1, w.nations[1].store)} {
			if slices.ContainsFunc(l.Contacts(0), func(c ledger.Contact) bool { return c.Station == station }) != want {
				t.Errorf("%s, that the partner counts on the contact is %v", when, !want)
			}
		}
	}
	expect("before the roster", false)
	w.must(w.takeRoster(1, added))
	expect("after it", true)
	w.must(w.takeRoster(1, n.Make(rostertest.Removal(station))))
	expect("after the removal", false)
}

// The leader carries the roster over to a new charter key just as an administrator replaces a stolen replica key.
func TestANewCharterKeyUndoesNoChangeOfTheRosterThatWasConfirmed(t *testing.T) {
	w := newWorld(t)
	administrator, leader := rostertest.New(t, w.charter, w.keys, 0), rostertest.New(t, w.charter, w.keys, 0)
	commit := func(chain *msg.RosterChain) error {
		return w.do(0, &ledger.Command{Does: &ledger.Command_OwnRosterChange{OwnRosterChange: chain.Changes[0]}}).Err
	}
	w.must(commit(administrator.Make(administrator.NewReplicaKey(0))))
	if err := commit(leader.Make(leader.NewCharterKey(2))); !errors.Is(err, roster.ErrOutranked) || w.nations[0].Rosters().Digest() != administrator.Set.Digest() {
		t.Fatalf("the second change got %v, and the roster is %v", err, w.nations[0].Rosters().Changes(0))
	}
	w.must(commit(administrator.Make(administrator.NewCharterKey(2))))
}

func TestARemovedStationIsListedAsClosedNowhere(t *testing.T) {
	w := acquainted(t)
	n, station := rostertest.New(t, w.charter, w.keys, 0), w.charter.FirstAddedStation(0)
	added := n.Make(n.NewStation("Vardo"))
	w.must(errors.Join(w.takeRoster(0, added), w.takeRoster(1, added), w.close(0, &flight.Close{Kind: msg.Closures_OUTAGES, Subject: int32(station)}), w.hear(1, 0, false)))
	expect := func(when string, want int) {
		for nation := range 2 {
			l := w.nations[nation]
			if listed, closed := len(l.Closures(msg.Closures_OUTAGES)), len(l.FlightSummary().ClosedStations); listed != want || closed != want {
				t.Errorf("%s, nation %d lists %d outages and %d closed stations", when, nation, listed, closed)
			}
		}
	}
	expect("before the removal", 1)
	removal := n.Make(rostertest.Removal(station))
	w.must(errors.Join(w.takeRoster(0, removal), w.takeRoster(1, removal)))
	expect("after it", 0)
}
