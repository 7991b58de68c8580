package ledger_test

import (
	"math"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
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
