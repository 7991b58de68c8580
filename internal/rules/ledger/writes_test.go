package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
)

func (w *world) setReserve(percent int64, write *access.Write) ledger.Result {
	return w.do(0, &ledger.Command{By: "chief", Write: write, Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: percent, RetentionS: dayS}}})
}

func TestAWriteIsRememberedForAsLongAsAnOrdersID(t *testing.T) {
	w, write := newWorld(t), &access.Write{Id: []byte("a")}
	w.must(w.setReserve(5, write).Err)
	w.must(w.setReserve(6, nil).Err)
	w.wait(w.now + w.charter.HorizonS + dayS - 1)
	if got := w.setReserve(5, write); got.Err != nil || got.Policy.ReservePercent != 6 {
		t.Errorf("within the retention a copy got %+v", got)
	}
	w.wait(w.now + hourS)
	if got := w.setReserve(5, write); got.Err != nil || got.Policy.ReservePercent != 5 {
		t.Errorf("past the retention the write is still kept: %+v", got)
	}
}

func TestOnlyItsLastCommandEndsAWrite(t *testing.T) {
	w, part, last := newWorld(t), &access.Write{Id: []byte("a"), Continues: true}, &access.Write{Id: []byte("a")}
	for i, step := range []struct {
		write *access.Write
		want  int64
	}{{part, 1}, {last, 2}, {part, 2}, {last, 2}} {
		if got := w.setReserve(int64(i+1), step.write); got.Policy.GetReservePercent() != step.want {
			t.Errorf("command %d got %+v", i+1, got)
		}
	}
}

func TestACopyOfAGiftGetsItsDeedOrItsRefusal(t *testing.T) {
	w := newWorld(t)
	give := func(id string) ledger.Result {
		gift := &ledger.Give{Id: id, Receiver: 1, Hour: w.now/hourS + 2, EnergyJ: 1}
		return w.do(0, &ledger.Command{By: "chief", Write: &access.Write{Id: []byte(id)}, Does: &ledger.Command_Give{Give: gift}})
	}
	first := give("given")
	w.must(first.Err)
	if again := give("given"); again.Err != nil || again.Deed.ID != first.Deed.ID {
		t.Errorf("the copy got %+v", again)
	}
	refusal := &ledger.Command_EndWrite{EndWrite: &access.Written{Refusal: []byte("the quota is claimed")}}
	w.must(w.do(0, &ledger.Command{By: "chief", Write: &access.Write{Id: []byte("refused")}, Does: refusal}).Err)
	if late := give("refused"); !errors.Is(late.Err, access.ErrWriteRefused) {
		t.Errorf("after its refusal a copy got %+v", late)
	}
}

func TestALateCopyOfAWriteChangesNothingInANewLife(t *testing.T) {
	w := newWorld(t)
	old, first := w.nations[0].store.Clone(), &access.Write{Id: []byte("first")}
	w.must(w.setReserve(10, first).Err)
	w.must(w.setReserve(20, nil).Err)
	kept := w.copyOf(0)
	w.restoreMarked(0, old)
	w.readBack(0, kept)
	w.newLife(0)
	if w.must(w.setReserve(10, first).Err); w.nations[0].Policy().ReservePercent != 20 {
		t.Errorf("the policy is %v", w.nations[0].Policy())
	}
}
