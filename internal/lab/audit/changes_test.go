package audit

import (
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// replacing has an order, and another that is granted its window at 5 s. It leaves the first as it was.
func (sc *scene) replacing() (old, fresh *actor) {
	old, fresh = sc.own(4000, sec), sc.own(4000, 5*sec)
	fresh.request.Replaces = []string{old.ID}
	return old, fresh
}

func (a *actor) yields(to *actor, state record.State) *actor {
	a.ReplacedBy = to.ID
	return a.becomes(state, "")
}

func TestAnOrderMayTakeTheWindowOfOneThatItReplaces(t *testing.T) {
	sc := newScene(t)
	old, fresh := sc.replacing()
	old.yields(fresh.run(), record.Cancelled)
	for _, f := range sc.audit(t).Findings {
		if f.Violations > 0 {
			t.Errorf("%s: %v", f.Check, f.Examples)
		}
	}
}

var plantedChanges = []violation{
	{"grants_match_requests", "a replaced order stays", "not cancelled at the moment", func(sc *scene) { sc.replacing() }},
	{"grants_match_requests", "it is cancelled in a later commit", "not cancelled at the moment", func(sc *scene) {
		old, fresh := sc.replacing()
		old.exchange(record.Read, 6*sec).yields(fresh, record.Cancelled)
	}},
	{"grants_match_requests", "it is replaced twice", "not cancelled at the moment", func(sc *scene) {
		old, fresh := sc.replacing()
		sc.own(5000, 6*sec).request.Replaces = []string{old.yields(fresh, record.Cancelled).ID}
	}},
	{"grants_match_requests", "it is cancelled for a refusal", "not granted in its place", func(sc *scene) {
		old, fresh := sc.own(4000, sec), sc.draft(0, 0, sc.dealt(0, 0, 5000)).refuse(5*sec)
		fresh.request.Replaces = []string{old.yields(fresh, record.Cancelled).ID}
	}},
	{"grants_match_requests", "an open order is said not to be replaceable", "was open", func(sc *scene) {
		old, fresh := sc.own(4000, sec), sc.draft(0, 0, sc.dealt(0, 0, 5000)).refuse(5*sec)
		fresh.becomes(record.Refused, "not_replaceable").request.Replaces = []string{old.exchange(record.Read, 6*sec).ID}
	}},
	{"no_overlap", "a sealed order's window is taken before its satellite's word", "overlaps", func(sc *scene) {
		old, fresh := sc.replacing()
		old.logs(onboard.Cancelled, "", 20*sec).yields(fresh, record.Cancelled)
	}},
	{"grants_match_requests", "half of a pair is granted", "not granted together", func(sc *scene) {
		sc.own(4000, sec).request.Batch = 1
		sc.draft(0, 0, sc.dealt(0, 0, 5000)).refuse(sec).request.Batch = 1
	}},
}
