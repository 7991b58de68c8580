package ledger_test

import (
	"math"
	"testing"

	"accord.example/boreal/internal/msg"
)

func TestNoNationVotesToUseUpTheNumbersOfMandates(t *testing.T) {
	w := worldWithOneRevocation(t)
	revocation := &msg.Motion{Kind: msg.Motion_REVOKE, Mandate: math.MaxInt32}
	for _, motion := range []*msg.Motion{w.proposeGrant(math.MaxInt32, 0), revocation} {
		if w.nations[1].CheckVote(motion) == nil {
			t.Errorf("nation 1 would vote to %v a mandate that no other can follow", motion.Kind)
		}
	}
	for _, mandate := range []uint32{60_000, 120_000} { // the limit moves on with the rulings
		grant := w.proposeGrant(mandate)
		w.must(w.nations[1].CheckVote(grant))
		w.carry(grant)
	}
}
