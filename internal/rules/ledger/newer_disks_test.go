package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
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

func TestABackupRevivesNoLiftThatALaterLifeBeganWithout(t *testing.T) {
	w := keptAtAStation(t)
	old := w.nations[0].store.Clone()
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
	copied := w.confirm(new(kept))
	w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_BLACKOUTS})) // which no station takes
	backup := w.nations[0].store.Clone()
	w.restore(0, old)
	w.readBack(0, copied)
	if w.newLife(0); len(w.nations[0].Closures(msg.Closures_BLACKOUTS)) != 1 {
		t.Fatal("the second life lacks the blackout")
	}
	second := w.copyOf(0)
	w.must(ledger.MarkRestored(backup))
	w.restore(0, backup)
	w.takePieces(0, copied)
	if w.takePieces(0, second); len(w.nations[0].Closures(msg.Closures_BLACKOUTS)) != 1 {
		t.Error("after the restore, the blackout is gone")
	}
}

func TestOldDisksShowNoOrderAsUnsentThatWasOnBoard(t *testing.T) {
	w := newWorld(t)
	old := w.nations[0].store.Clone()
	w.order(0, &ledger.Request{DurationS: 5, NotBefore: w.start + 6*hourS, NotAfter: w.start + 7*hourS})
	copied := w.copyOf(0)
	w.wait(w.start + 5*hourS)
	w.pass(0)
	was := w.orders(0)[0].State
	copied.catchUp(0, w.nations[0].store)
	w.restore(0, old)
	w.readBack(0, copied)
	if o := w.orders(0)[0]; o.State < msg.State_SEALED && !w.nations[0].Unconfirmed().Has(o) {
		t.Errorf("it was %s, and is shown as %s", was.Word(), o.State.Word())
	}
}
