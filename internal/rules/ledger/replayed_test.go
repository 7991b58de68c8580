package ledger_test

import (
	"crypto/ed25519"
	"math"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// setAside undoes what nation 0 does meanwhile, and keeps its records as a restore keeps those of a log's last entries.
func (w *world) setAside(meanwhile func()) {
	proven := w.nations[0].store.Clone()
	end, _ := ledger.ChangeLog(0).End(proven)
	meanwhile()
	unproven, _ := w.archive(0).Piece(0, end, math.MaxUint64, math.MaxInt)
	ledger.SetAside(proven, unproven)
	w.restore(0, proven)
}

// A deposed leader's log ends in a cancellation that no majority committed.
func TestARestoreShowsNoCancellationThatWasNeverCommitted(t *testing.T) {
	w := newWorld(t)
	id := w.order(0, w.inHour(1, 1)).Request.Id
	w.setAside(func() { w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}}) })
	folder := w.nations[0].store.Clone()
	w.pass(0)
	kept := w.copyOf(0)
	w.restoreMarked(0, folder)
	for _, step := range []func(){func() { w.readBack(0, kept) }, func() { w.newLife(0) }} {
		if step(); w.findOrder(0, id).State == msg.State_CANCELLED {
			t.Error("an order that is on board shows as cancelled")
		}
	}
}

func TestALifeThatCannotReadTheWholeCopyTakesTheLastOrdersOfItsFolder(t *testing.T) {
	w := newWorld(t)
	var last *ledger.Order
	w.setAside(func() { last = w.order(0, w.inHour(1, 1)) })
	w.restoreMarked(0, w.nations[0].store)
	w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Ask{Ask: lifeNumber}, AcceptLoss: true})).Err)
	if w.newLife(0); w.findOrder(0, last.Request.Id).GetStart() != last.Start {
		t.Error("the order is gone")
	}
}

// The station that confirmed the order is dead, and the one that is left is read whole.
func TestARemovalOfStationsInAHaltDropsNoOrderOfTheFolder(t *testing.T) {
	w := acquainted(t)
	roster := rostertest.New(t, w.charter, w.keys, 0)
	w.must(w.takeRoster(0, roster.Make(roster.NewStation("Vardo"))))
	var last *ledger.Order
	w.setAside(func() { last = w.order(0, w.inHour(1, 1)) })
	w.restoreMarked(0, w.nations[0].store)
	w.must(w.takeRoster(0, roster.Make(rostertest.Removal(w.charter.FirstAddedStation(0)))))
	if w.newLife(0); w.archive(0).Find(last.Request.Id) == nil {
		t.Error("the order is gone")
	}
}

// The second life accepts a loss, though it has read all of the copy.
func TestALossThatLostNothingRevivesNoLiftOfAFolder(t *testing.T) {
	w := keptAtAStation(t)
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
	old, copied := w.nations[0].store.Clone(), w.copyOf(0)
	w.setAside(func() { w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_BLACKOUTS})) })
	folder := w.nations[0].store.Clone()
	w.restoreMarked(0, old)
	w.takePieces(0, copied)
	w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Ask{Ask: lifeNumber}, AcceptLoss: true})).Err)
	w.newLife(0)
	copied = w.copyOf(0)
	w.restoreMarked(0, folder)
	w.takePieces(0, copied)
	motion := w.askForLife(0, lifeNumber+1)
	w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Sealed{Sealed: lifeNumber + 1}, Whole: true, KeptOwn: []int32{0}})).Err)
	motion.Key = w.newKey(0)
	if w.voteLife(0, motion); len(w.nations[0].Closures(msg.Closures_BLACKOUTS)) == 0 {
		t.Error("the blackout is gone")
	}
}

// The ledger goes back to before the order was sealed, and its window passes before the stations are heard.
func TestALedgerThatMayBeOldSaysOfNoOrderThatItDidNotRun(t *testing.T) {
	w := newWorld(t)
	o := w.order(0, w.inHour(30, 1))
	old := w.nations[0].store.Clone()
	w.order(0, w.inHour(31, 1))
	elsewhere := w.copyOf(0)
	w.restore(0, old)
	w.now = o.Start + 60
	for _, stage := range []string{"unchecked", "halted"} {
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{MayBeOld: true}}})
		if now := w.findOrder(0, o.Request.Id); now.State.Ended() && !now.Reason.MayHaveRun() {
			t.Errorf("%s, it ends the order as %v", stage, now.Reason)
		}
		w.readBack(0, elsewhere)
	}
}

func TestANewKeyHidesNoRollbackFromALedgerThatIsYetToBeChecked(t *testing.T) {
	for _, mayBeOld := range []bool{true, false} {
		w := newWorld(t)
		old := w.nations[0].store.Clone()
		w.order(0, w.inHour(30, 1))
		head := chain.SignHead(w.accord, w.copyOf(0).head, w.keys.Nations[0])
		w.restore(0, old)
		motion := w.motion(msg.Motion_GRANT, 0)
		motion.Key = lifeKey.Public().(ed25519.PublicKey)
		w.carry(w.nations[1].Governance().Propose(motion, false, false))
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{MayBeOld: mayBeOld}}})
		if w.do(0, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}}); (w.nations[0].Halted() != "") != mayBeOld {
			t.Errorf("unchecked: %v; after a head under the former key it is halted: %q", mayBeOld, w.nations[0].Halted())
		}
	}
}
