package sim

import "testing"

func TestARestoredNationGrantsNothingAndEndsNothingFalsely(t *testing.T) {
	seeds, restored := uint64(6), 0
	if long() {
		seeds = 24
	}
	for seed := range seeds {
		w := newWorld(seed, nil)
		w.marked = true
		for _, failure := range w.run().Failures {
			t.Errorf("seed %d: %s: %s", seed, failure.Check, failure.What)
		}
		restored += w.Tally["nations restored from a backup"]
	}
	if restored == 0 {
		t.Error("no nation was restored")
	}
}
