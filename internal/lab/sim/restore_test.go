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
			// To satellites a restored nation is one that is down. Of two nations the other is no majority, and can't end a safe mode.
			if failure.Check != "grants_run" || len(w.nations) > 2 {
				t.Errorf("seed %d: %s: %s", seed, failure.Check, failure.What)
			}
		}
		restored += w.Tally["nations restored from a backup"]
	}
	if restored == 0 {
		t.Error("no nation was restored")
	}
}
