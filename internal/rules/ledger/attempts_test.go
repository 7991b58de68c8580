package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

// refuseForNow gives a request that is short of quota a retryable refusal.
func (w *world) refuseForNow(r *ledger.Request) {
	w.do(0, deciding(&ledger.Decide{Turn: w.do(0, admitting(r, false)).Waits, Missing: &ledger.Missing{Partners: []int32{1}}}))
	if o := w.archive(0).Find(r.Id); !o.Retryable() || o.Request.Attempt != r.Attempt {
		w.t.Fatalf("%v was saved as %v", r, o)
	}
}

func TestALateCopyIsTheSameOrderThoughTheNextAttemptSpelledItsDefaultsOut(t *testing.T) {
	w := newWorld(t)
	energyJ := w.charter.Share(0, 0).EnergyJ + 1
	w.refuseForNow(&ledger.Request{Id: "a", DurationS: 1, EnergyJ: energyJ, EnergySource: ledger.Request_DEFAULT})
	w.refuseForNow(&ledger.Request{Id: "a", DurationS: 1, EnergyJ: energyJ, EnergySource: ledger.Request_GIVEN, Attempt: 1})
	late := w.do(0, admitting(&ledger.Request{Id: "a", DurationS: 1, EnergyJ: energyJ + 50, EnergySource: ledger.Request_DEFAULT}, false))
	if late.Order.GetRequest().GetAttempt() != 1 {
		t.Errorf("once the default had risen, a copy of the first attempt got %v", late)
	}
}
