package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestWhatAGroupHasBorrowedOutlastsARestartAndARecovery(t *testing.T) {
	w := acquainted(t)
	hour, share := w.start/hourS+9, w.nations[0].Charter().Share(0, 0)
	gift := w.give(1, &ledger.Give{Id: "gift", Receiver: 0, Hour: hour, EnergyJ: share.EnergyJ / 2})
	w.must(gift.Err)
	w.handDeeds(0, w.nations[1].Book().Find(gift.Deed.Slot(), gift.Deed.ID).Signed)
	order := func(id string, energyJ int64) *ledger.Request {
		return &ledger.Request{Id: id, NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 4, EnergyJ: energyJ, Label: "ports", MaxBorrowedS: new(int64(6))}
	}
	own, first, second := w.ordering(order("own", share.EnergyJ)), w.ordering(order("first", 100)), w.ordering(order("second", 100))
	if own.Start == 0 || own.Borrowed || !first.Borrowed || second.Reason != msg.Reason_BORROWING_CAPPED {
		t.Fatalf("they got %v, %v and %v", own, first, second)
	}
	restarted, err := ledger.Load(w.nations[0].Charter(), 0, w.nations[0].store)
	if w.must(err); restarted.BorrowableS(order("next", 100)) != 2 {
		t.Errorf("after a restart, %d s are left", restarted.BorrowableS(order("next", 100)))
	}
	elsewhere := w.copyOf(0)
	w.restore(0, store.NewMemory())
	w.readBack(0, elsewhere)
	if left := w.nations[0].BorrowableS(order("next", 100)); left != 2 {
		t.Errorf("after a recovery, %d s are left", left)
	}
	w.compareTwins()
}
