package sim

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
)

// These seeds show bugs whose causes are not known. A change of any rule can move a seed, so its passing proves no fix.

func TestBooksAgreeAfterARestoredNationHasHalted(t *testing.T) {
	if knownbug.Open(t, 380, `books_agree`) {
		return
	}
	for _, seed := range []uint64{54000646, 54007192, 55003029} {
		play(t, seed, 1)
	}
}

func TestNoOrderIsMissedWhoseContactNothingDisturbed(t *testing.T) {
	if knownbug.Open(t, 381, `grants_run`) {
		return
	}
	play(t, 53001870, 1)
}
