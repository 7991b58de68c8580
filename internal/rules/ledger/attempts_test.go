package ledger_test

import (
	"math/rand/v2"
	"slices"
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

func TestAPagedListHasEachOrderOnceThoughSomeAreTriedAgain(t *testing.T) {
	for seed := range uint64(20) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		ids, attempts := []string{"a", "b", "c", "d", "e"}, map[string]uint32{}
		try := func(id string) {
			w.refuseForNow(&ledger.Request{Id: id, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1, Attempt: attempts[id]})
			attempts[id]++
		}
		for _, id := range ids {
			try(id)
		}
		var listed []string
		search := ledger.Search{Backward: seed%2 == 0, Began: uint64(len(ids))}
		for more := true; more; { // pages of one
			onPage := 0
			more = false
			for place, o := range w.archive(0).Search(search) {
				if more = onPage == 1 && len(listed) < 20; more {
					search.From = place
					break
				} else if o != nil {
					listed, onPage = append(listed, o.Request.Id), onPage+1
				}
			}
			for range random.IntN(4) {
				try(ids[random.IntN(len(ids))])
			}
		}
		if search.Backward {
			slices.Reverse(listed)
		}
		if !slices.Equal(listed, ids) {
			t.Errorf("seed %d: the pages have %v", seed, listed)
		}
	}
}
