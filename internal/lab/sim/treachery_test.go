package sim

import (
	"flag"
	"math/rand/v2"
	"testing"
)

var treacherousSeed = flag.Uint64("treacherous-seed", 0, "the first seed of TestPromisedLoansAreSafeFromLiarsAndNewLives")

func runTreacherous(seed uint64) *Result {
	w := newWorld(seed, nil)
	w.treachery.on = true
	return w.run()
}

func TestPromisedLoansAreSafeFromLiarsAndNewLives(t *testing.T) {
	first, seeds, tally := *treacherousSeed, uint64(3), map[string]int{}
	if long() {
		if seeds = 40; first == 0 {
			first = uint64(rand.Uint32())
		}
	}
	for seed := first; seed < first+seeds; seed++ {
		result := runTreacherous(seed)
		if len(result.Failures) > 0 {
			t.Errorf("-treacherous-seed %d: %+v", seed, result.Failures[0])
		}
		for what, count := range result.Tally {
			tally[what] += count
		}
	}
	for _, what := range []string{"orders granted on a promise", "rivals of promised deeds countersigned", "new lives"} {
		if t.Log(tally[what], what); tally[what] == 0 && long() {
			t.Errorf("there were no %s", what)
		}
	}
}
