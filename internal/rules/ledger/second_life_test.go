package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
)

// Among three nations both partners must clear an hour, and one of them has lost its record too.
func TestANewLifeGrantsThoughAPartnerHasJustHadOne(t *testing.T) {
	if knownbug.Open(t, 277, `the second life says .*UNCLEARED`) {
		return
	}
	w := newWorld(t)
	for _, n := range []int{1, 0} {
		w.restoreMarked(n, w.nations[n].store)
		w.newLife(n)
		w.passes(n)
		for _, witness := range w.charter.Witnesses(n) {
			w.must(w.hear(n, witness, false))
		}
		if o := w.order(n, w.inHour(8, 1)); o.Start == 0 {
			t.Fatalf("the %s life says %v", map[int]string{1: "first", 0: "second"}[n], o)
		}
	}
}
