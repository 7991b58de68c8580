package sim

import (
	"testing"

	"accord.example/boreal/internal/knownbug"
)

// About one seed in three has a deed that falls.
func TestAllBooksAgreeAndAddUpAfterARevocation(t *testing.T) {
	if knownbug.Open(t, 44, `books_agree`) {
		return
	}
	for seed := range uint64(60) {
		if f, met := Run(seed, nil).Excused[bugFallenDeed]; met && f.Check == "books_agree" {
			t.Fatalf("seed %d broke %s: %s", seed, f.Check, f.What)
		}
	}
}
