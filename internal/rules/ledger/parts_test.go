package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

func TestABatchIsDecidedInTurnAcrossCommits(t *testing.T) {
	w, short, fits := twoWaiting(t)
	admit := func(id, after string) ledger.Result {
		command := admitting(&ledger.Request{Id: id, DurationS: 5, NotBefore: w.start + 5*hourS, Acknowledge: ledger.Request_IN_TURN}, false)
		command.GetAdmit().After = &ledger.Request{Id: after}
		return w.do(0, command)
	}
	next := admit("next", "fits").Waits
	if w.do(0, deciding(&ledger.Decide{Turn: next})); w.archive(0).Find("next") != nil {
		t.Fatal("it was decided before the part ahead of it")
	}
	for _, turn := range []uint64{short, fits, next} {
		w.do(0, deciding(&ledger.Decide{Turn: turn}))
	}
	if result := admit("last", "next"); result.Order.GetStart() == 0 {
		t.Errorf("behind an order that has its answer, it got %+v", result)
	}
	if result := admit("stray", "released without an answer"); !errors.Is(result.Err, ledger.ErrUndecided) {
		t.Errorf("behind an order that has none, it got %+v", result)
	}
}
