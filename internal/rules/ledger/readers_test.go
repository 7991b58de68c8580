package ledger_test

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

func TestANoticeOfAnUnknownKindPausesItsLog(t *testing.T) {
	w := newWorld(t)
	w.must(w.hear(1, 0, false))
	before, _ := authority(0).End(w.nations[1].store)
	w.forge(0, protowire.AppendString(protowire.AppendTag(nil, 9999, protowire.BytesType), "of a later release"))
	w.forge(0, msg.Encode(&msg.Notice{About: &msg.Notice_Terms{Terms: &msg.Terms{ReservePercent: 50}}}))
	err := w.hear(1, 0, false)
	if after, _ := authority(0).End(w.nations[1].store); !errors.Is(err, ledger.ErrUnknownNotice) || after != before || w.nations[1].Terms(0).ReservePercent != 0 {
		t.Errorf("the log went from %d to %d (%v), want it paused", before, after, err)
	}
	w.compareTwins()
}

func TestANationKnowsWhenAllReadANewWireVersion(t *testing.T) {
	const next = release.Wire + 1
	w := newWorld(t)
	saved := w.nations[0].store
	for partner := 1; partner < len(w.nations); partner++ {
		if ledger.WireOf(saved, partner) == next {
			t.Fatalf("nation %d has said nothing yet", partner)
		}
		w.forge(partner, msg.Encode(&msg.Notice{About: &msg.Notice_Wire{Wire: next}}))
		w.must(w.hear(0, partner, false))
	}
	if ledger.AllRead(saved, w.charter, next) || !ledger.AllRead(saved, w.charter, release.Wire) {
		t.Error("the nation itself reads only the present version")
	}
	if ledger.SaveWire(saved, 0, next); !ledger.AllRead(saved, w.charter, next) {
		t.Error("all have said that they read it")
	}
}

func TestTheReleaseThatADisownedLogNamedIsForgotten(t *testing.T) {
	w, _ := newLoanWorld(t)
	w.must(w.hearThief(1, &msg.Notice{About: &msg.Notice_Wire{Wire: release.Wire}}))
	forgotten := false
	w.onOutcome = func(n int, _ *ledger.Outcome) {
		forgotten = forgotten || ledger.WireOf(w.nations[n].store, 0) < release.Wire
	}
	if w.disown(); !forgotten {
		t.Error("no log was disowned")
	}
}
