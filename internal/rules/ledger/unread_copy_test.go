package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
)

func TestNoRepeatIsAnsweredBeforeTheCopyIsRead(t *testing.T) {
	w := newWorld(t)
	submit := func(id string, durationS int64) ledger.Result {
		request := &ledger.Request{Id: id, NotBefore: w.start + 11*hourS, DurationS: durationS}
		return w.do(0, &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: request}}})
	}
	cancel := func() ledger.Result { return w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: "ended"}}) }
	w.must(errors.Join(submit("open", 1).Err, submit("ended", 1).Err, cancel().Err))

	w.restoreMarked(0, w.nations[0].store)
	for name, result := range map[string]ledger.Result{"a retry": submit("open", 1), "other contents": submit("open", 2), "a second cancellation": cancel()} {
		if !errors.Is(result.Err, ledger.ErrHalted) {
			t.Errorf("%s got %v (%v)", name, result.Order, result.Err)
		}
	}
	w.askForLife(0, lifeNumber)
	if retry, again := submit("open", 1), cancel(); retry.Order == nil || again.Order == nil {
		t.Errorf("once the copy is read, they get %v and %v", retry.Err, again.Err)
	}
}
