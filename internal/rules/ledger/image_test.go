package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) admitPlace(id string, a *ledger.Admit) ledger.Result {
	a.Request = &ledger.Request{Id: id, Target: new(msg.Point), DurationS: 4, NotAfter: w.start + 5*hourS}
	return w.do(0, &ledger.Command{Does: &ledger.Command_Admit{Admit: a}})
}

// The leader names only a few sightings in a refusal. If those pass before it is committed, there may be later ones.
func TestARefusalWhoseSightingsHavePassedIsNotCalledNotVisible(t *testing.T) {
	w := newWorld(t)
	tooSoon := []*ledger.Sighting{{Start: w.now + 10, End: w.now + 30}}
	turn := w.admitPlace("a", &ledger.Admit{Sightings: tooSoon}).Waits
	w.wait(w.now + 60)
	decide := func(sightings []*ledger.Sighting) []*ledger.Order {
		w.do(0, &ledger.Command{Does: &ledger.Command_Decide{Decide: &ledger.Decide{Turn: turn, Sightings: sightings}}})
		return w.orders(0)
	}
	if orders := decide(tooSoon); len(orders) > 0 {
		t.Fatalf("it became %v", orders)
	}
	if orders := decide(nil); len(orders) != 1 || orders[0].Reason != msg.Reason_NOT_VISIBLE {
		t.Errorf("after a search that found none, it is %v", orders)
	}
}

func TestDarknessIsRefusedAtOnceOnlyAfterAWholeSearchOfTheLedgersSky(t *testing.T) {
	w := newWorld(t)
	for name, spoil := range map[string]func(*ledger.Admit){
		"whole":        func(*ledger.Admit) {},
		"a fast clock": func(a *ledger.Admit) { a.Searched.Earliest++ },
		"a slow clock": func(a *ledger.Admit) { a.Searched.Latest-- },
		"other orbits": func(a *ledger.Admit) { a.Sky++ },
	} {
		a := &ledger.Admit{
			Searched: &ledger.Bounds{Earliest: w.now, Latest: w.start + 5*hourS}, Sky: w.charter.NewSky().Digest(), Darkness: &ledger.Darkness{NextLight: 7},
		}
		spoil(a)
		got := w.admitPlace(name, a)
		if dark := got.Order.GetReason() == msg.Reason_NO_LIGHT && got.Order.Advice.NextLight == 7; dark != (name == "whole") || dark == (got.Waits != 0) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
