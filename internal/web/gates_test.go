package web

import "testing"

func TestATokenThatHoldsEveryWatchOrListShutsNoOtherOut(t *testing.T) {
	all := newGates()
	for _, g := range []*gate{all.watchGate, all.listGate} {
		for range g.limit {
			g.enter("greedy")
		}
		if greedy, modest := g.enter("greedy"), g.enter("modest"); greedy || !modest {
			t.Errorf("a full gate for each %s lets in the token that filled it: %v; and another: %v", g.sort, greedy, modest)
		}
	}
}
