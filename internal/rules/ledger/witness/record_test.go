package witness_test

import (
	"crypto/sha256"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/witness"
)

func TestDeedsAreRivalsExactlyIfTheirSpansOverlap(t *testing.T) {
	deed := func(after, number uint64, body string) *witness.Pleaded {
		digest := sha256.Sum256([]byte(body))
		return &witness.Pleaded{Hour: 7, After: after, Number: number, Digest: digest[:]}
	}
	s, plea, kept := store.NewMemory(), &witness.Witness{Giver: 1}, deed(2, 4, "kept")
	witness.Record(s, plea, kept)
	for after := range uint64(6) {
		for number := after + 1; number <= 6; number++ {
			if recorded, rival := witness.Find(s, plea, deed(after, number, "other")); recorded || rival != (after < 4 && number > 2) {
				t.Errorf("(%d, %d] beside (2, 4]: recorded is %t, and rival %t", after, number, recorded, rival)
			}
		}
	}
	if _, rival := witness.Find(s, &witness.Witness{Giver: 0}, deed(2, 4, "other")); rival {
		t.Error("another giver's deed is a rival")
	}
	for _, before := range []uint64{7, 8} {
		witness.Forget(s, before)
		if recorded, rival := witness.Find(s, plea, kept); recorded != (before == 7) || rival {
			t.Errorf("with the hours before %d forgotten, recorded is %t, and rival %t", before, recorded, rival)
		}
	}
}
