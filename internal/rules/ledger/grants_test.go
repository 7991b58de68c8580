package ledger_test

import (
	"crypto/ed25519"
	"math"
	"slices"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// The second grant names the key that is present as it is put, which is the revoked one.
func TestAReinstatementOnAllSatellitesBringsNoReplacedKeyBack(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	change, reinstatement := w.proposeGrant(2), w.proposeGrant(3)
	reinstatement.Key = w.charter.Nations[0].Key
	w.must(w.nations[1].Governance().CheckVote(reinstatement))
	w.carry(change)
	if w.nations[1].Governance().CheckVote(reinstatement) == nil {
		t.Error("nation 1 would vote to give the replaced key every satellite again")
	}
	w.must(w.nations[1].Governance().CheckVote(w.proposeGrant(3)))
}

func TestNoNationVotesToUseUpTheNumbersOfMandates(t *testing.T) {
	w := worldWithOneRevocation(t)
	revocation := &msg.Motion{Kind: msg.Motion_REVOKE, Mandate: math.MaxInt32}
	for _, motion := range []*msg.Motion{w.proposeGrant(math.MaxInt32, 0), revocation} {
		if w.nations[1].Governance().CheckVote(motion) == nil {
			t.Errorf("nation 1 would vote to %v a mandate that no other can follow", motion.Kind)
		}
	}
	for _, mandate := range []uint32{60_000, 120_000} { // the limit moves on with the rulings
		grant := w.proposeGrant(mandate)
		w.must(w.nations[1].Governance().CheckVote(grant))
		w.carry(grant)
	}
}

// The grant is from before the revocation, and its last vote comes after the reinstatement.
func TestAReinstatementRevivesNoGrantFromBeforeTheRevocation(t *testing.T) {
	for name, stolen := range map[string]bool{"the stolen key": true, "one of the thief's own": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorldOfTwoSatellites(t)
			stale := w.proposeGrant(9)
			if stale.Key = slices.Repeat([]byte{7}, ed25519.PublicKeySize); stolen {
				stale.Key = w.charter.Nations[0].Key
			}
			w.voteFor(1, stale)
			w.carry(w.motion(msg.Motion_REVOKE, 0))
			w.carry(w.proposeGrant(2))
			w.voteFor(2, stale)
			w.must(w.hear(1, 2, false))
			if mandate, live := w.nations[1].Mandates().Current(0, 0); live && mandate == stale.Mandate {
				t.Errorf("the thief commands again, under mandate %d", mandate)
			}
		})
	}
}
