package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

func TestWatchersAreToldWhenALoanIsConfirmed(t *testing.T) {
	w, hour := newLoanWorld(t)
	window := w.dealtBlock(0, hour+8)
	deed := w.promise(0, &ledger.Give{Receiver: 1, Hour: hour + 8, Time: spanOf(window)})
	if o := w.grantOn(1, "a", window, 1, deed); len(o.GetAwaits()) == 0 {
		t.Fatalf("the order is %v", o)
	}
	var told []*ledger.Order
	w.onOutcome = func(_ int, outcome *ledger.Outcome) { told = append(told, outcome.Changed...) }
	if w.must(w.hear(1, 0, false)); len(told) != 1 || told[0].Awaits != nil {
		t.Errorf("as the deed came, watchers were told %v", told)
	}
}
