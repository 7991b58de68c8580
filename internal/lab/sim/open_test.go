package sim

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
)

// These seeds still fail. Any change of a rule plays a seed differently, so one that passes is no proof of a fix.

func TestEveryUndisturbedGrantOfSeed36009745Runs(t *testing.T) {
	if !knownbug.Open(t, 293, `grants_run`) {
		requireHeld(t, 36009745)
	}
}

func TestACutOffNationOfSeed36010535AnswersWithinTenSeconds(t *testing.T) {
	if !knownbug.Open(t, 294, `cut_off_keeps_granting`) {
		requireHeld(t, 36010535)
	}
}

func requireHeld(t *testing.T, seed uint64) {
	for _, f := range Run(seed, nil).Failures {
		t.Errorf("it broke %s: %s", f.Check, f.What)
	}
}
