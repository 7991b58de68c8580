package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestNewerDisksTakeBackNoEndingThatAHaltedNationHasShown(t *testing.T) {
	if knownbug.Open(t, 933, `and the newer disks show it`) {
		return
	}
	w := newWorld(t)
	old := w.nations[0].store.Clone()
	end := w.order(0, &ledger.Request{DurationS: 5}).Window().End
	w.pass(0)
	newer, copied := w.nations[0].store.Clone(), w.copyOf(0)
	w.restore(0, old)
	w.readBack(0, copied)
	w.wait(end + 1)
	w.pass(0)
	o := w.orders(0)[0]
	if w.nations[0].Halted() == "" {
		t.Fatal("it has not halted")
	} else if o.State != msg.State_EXECUTED || w.nations[0].Unconfirmed().Has(o) {
		return // it has shown no ending
	}
	w.restore(0, newer)
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED {
		t.Errorf("it was executed, and the newer disks show it %s", o.State.Word())
	}
}
