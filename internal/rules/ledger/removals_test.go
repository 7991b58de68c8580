package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func ownChange(chain *msg.RosterChain) *ledger.Command {
	return &ledger.Command{Does: &ledger.Command_OwnRosterChange{OwnRosterChange: chain.Changes[len(chain.Changes)-1]}}
}

func uncheckedChange(chain *msg.RosterChain) *ledger.Command {
	return &ledger.Command{Does: &ledger.Command_UncheckedRosterChange{UncheckedRosterChange: chain.Changes[len(chain.Changes)-1]}}
}

func TestAHaltedNationRemovesNoStation(t *testing.T) {
	w := acquainted(t)
	roster, vardo := rostertest.New(t, w.charter, w.keys, 0), w.charter.FirstAddedStation(0)
	w.restoreMarked(0, w.nations[0].store)
	w.must(w.do(0, ownChange(roster.Make(roster.NewStation("Vardo")))).Err)
	removal := roster.Make(rostertest.Removal(vardo))
	for _, command := range []*ledger.Command{ownChange(removal), uncheckedChange(removal)} {
		if err := w.do(0, command).Err; !errors.Is(err, ledger.ErrHalted) || w.nations[0].Charter().Station(vardo).OutOfService {
			t.Errorf("the removal got %v", err)
		}
	}
	w.newLife(0)
	w.must(w.do(0, uncheckedChange(removal)).Err)
}

// A folder's last order is in no piece that can be read, and the stations that are left are whole. It may have been confirmed
// all the same, unless the copy shows that a current ledger made the removal. Otherwise it must not come to life.
func TestAFoldersLastOrderIsDroppedOnlyIfEachRemovalSinceWasSpared(t *testing.T) {
	for _, c := range []struct {
		remove        func(*msg.RosterChain) *ledger.Command
		name          string
		copied, keeps bool
	}{
		{ownChange, "a current ledger's removal", true, false},
		{ownChange, "one that no keeper has", false, true},
		{uncheckedChange, "an unchecked ledger's", true, true},
		{uncheckedChange, "an unchecked ledger's that no keeper has", false, true},
	} {
		for _, lifeBetween := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, with a life between: %v", c.name, lifeBetween), func(t *testing.T) {
				w := acquainted(t)
				roster := rostertest.New(t, w.charter, w.keys, 0)
				w.must(w.do(0, ownChange(roster.Make(roster.NewStation("Vardo")))).Err)
				without, copied := w.nations[0].store.Clone(), w.copyOf(0)
				var last *ledger.Order
				w.setAside(func() { last = w.order(0, w.inHour(1, 1)) })
				folder := w.nations[0].store.Clone()

				w.restore(0, without)
				removal := roster.Make(rostertest.Removal(w.charter.FirstAddedStation(0)))
				if w.must(w.do(0, c.remove(removal)).Err); c.copied {
					copied = w.copyOf(0)
				}
				recoverOn := func(disk *store.Memory) {
					w.restoreMarked(0, disk)
					w.must(w.takeRoster(0, removal)) // from a handshake
					w.takePieces(0, copied)
				}
				begin := func() { w.newLife(0) }
				if lifeBetween { // after which the keepers have only what that life sends
					recoverOn(without.Clone())
					w.newLife(0)
					copied, begin = w.copyOf(0), w.thirdLife
				}
				recoverOn(folder)
				if begin(); (w.archive(0).Find(last.Request.Id) != nil) != c.keeps {
					t.Errorf("that it has the order is %v", !c.keeps)
				}
				w.compareTwins()
			})
		}
	}
}

func TestARemovalFromBeforeAFolderRevivesNothing(t *testing.T) {
	w := acquainted(t)
	roster := rostertest.New(t, w.charter, w.keys, 0)
	w.must(w.do(0, ownChange(roster.Make(roster.NewStation("Vardo")))).Err)
	w.must(w.do(0, uncheckedChange(roster.Make(rostertest.Removal(w.charter.FirstAddedStation(0))))).Err)
	var last *ledger.Order
	w.setAside(func() { last = w.order(0, w.inHour(1, 1)) })
	copied := w.copyOf(0)
	w.restoreMarked(0, w.nations[0].store)
	w.takePieces(0, copied)
	if w.newLife(0); w.archive(0).Find(last.Request.Id) != nil {
		t.Error("it has an order that was never committed")
	}
}
