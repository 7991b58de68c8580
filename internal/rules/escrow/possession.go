package escrow

// A nation that lacked the key of its mandate could neither command nor be heard. So a vote for a new key
// bears that key's own signature, and the word of most of the nation's replicas that they hold it.

import (
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// KeyHeld returns what is signed to show possession of a grant's key.
func KeyHeld(grant *msg.Motion) *msg.KeyHeld {
	return &msg.KeyHeld{Nation: grant.Nation, Key: grant.Key, Follows: grant.Follows}
}

// NeedsPossession reports whether a well-formed motion grants a key other than the one that speaks for its nation.
func (m *Mandates) NeedsPossession(motion *msg.Motion) bool {
	present, _ := m.presentKeys(int(motion.Nation), motion.Mandate, m.onAll)
	return motion.Kind == msg.Motion_GRANT && !hasKey(present, motion.Key)
}

// Holders counts the replicas that a Possession shows to hold a well-formed grant's key. One with any
// bad signature shows none. A replica may sign with any key that it has had, which replicas lists by number:
// a thief may have replaced the nation's true keys, and only a grant ends that.
func Holders(c *charter.Charter, replicas [][]ed25519.PublicKey, grant *msg.Motion, p *msg.Possession) (holders int) {
	accord, held := msg.Accord(c.Fingerprint()), KeyHeld(grant)
	signed := func(key ed25519.PublicKey, signature []byte) bool {
		return accord.Verifies(key, held, &msg.Signed{Body: msg.Encode(held), Signature: signature})
	}
	if len(p.GetByReplicas()) > len(replicas) || !signed(grant.Key, p.GetByKey()) {
		return 0
	}
	for replica, signature := range p.ByReplicas {
		if len(signature) == 0 {
			continue
		}
		if !slices.ContainsFunc(replicas[replica], func(key ed25519.PublicKey) bool { return signed(key, signature) }) {
			return 0
		}
		holders++
	}
	return holders
}

// Possessed reports whether the Holders are most of the nation's replicas.
func Possessed(c *charter.Charter, replicas [][]ed25519.PublicKey, grant *msg.Motion, p *msg.Possession) bool {
	return 2*Holders(c, replicas, grant, p) > len(replicas)
}

// padsPossession reports whether a vote has more of a Possession than it can need. Its certificate might fit no uplink.
func padsPossession(vote *msg.Vote) bool {
	const mostReplicas = 5
	p, tooLong := vote.Possession, func(signature []byte) bool { return len(signature) > ed25519.SignatureSize }
	return p != nil && (vote.Motion.GetKind() != msg.Motion_GRANT || tooLong(p.ByKey) || len(p.ByReplicas) > mostReplicas || slices.ContainsFunc(p.ByReplicas, tooLong))
}
