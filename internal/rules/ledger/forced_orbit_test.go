package ledger_test

import "testing"

func TestANationThatMissedForcedOlderElementsTakesThemOnItsReturn(t *testing.T) {
	w := acquainted(t)
	w.loadOrbit(0, 90, false)
	w.must(w.hear(1, 0, false))
	w.loadOrbit(0, 30, true)
	w.loadOrbit(0, 60, false)
	for range 9 * 4 {
		w.wait(w.now + 6*hourS)
	}
	w.must(w.hear(1, 0, false))
	w.wantOrbit("after its return", 1, 60)
}
