package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// A restore applies a folder's whole log. A deposed leader's ends in a cancellation that no majority committed.
func TestARestoreShowsNoCancellationThatWasNeverCommitted(t *testing.T) {
	if knownbug.Open(t, 680, `an order that is on board shows as cancelled`) {
		return
	}
	w := newWorld(t)
	id := w.order(0, w.inHour(1, 1)).Request.Id
	shared := w.nations[0].store.Clone()
	w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}})
	folder := w.nations[0].store.Clone()
	w.restore(0, shared)
	w.pass(0)
	kept := w.copyOf(0)
	w.restoreMarked(0, folder)
	if w.readBack(0, kept); w.findOrder(0, id).State == msg.State_CANCELLED {
		t.Error("an order that is on board shows as cancelled")
	}
}
