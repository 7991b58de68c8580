package escrow

// Outside the sequence of rulings, that is among three nations or fewer and in certificates from before it, a reinstatement
// and a change of key can both carry before any voter sees the other. The newest grant alone would then
// undo the earlier one. So a change of key says what it means:
//
//   - It names the keys that it replaces. No later mandate gives one of them its satellites, or the voice, again.
//   - Where it keeps a revocation, it names the mandate that it awaits: the first that its voters did not know to be
//     revoked. It stands there once an earlier grant has lifted as much, for its key or for one that it replaces.
//
// A grant from before a revocation awaits too low a mandate to outlive it. And a reinstatement with a new key, as after
// a theft, lifts nothing for a grant that only knew of the old one.

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// mostReplaced bounds a motion, which rides on uplinks. A nation has one key at a time, unless some satellites have their own.
const mostReplaced = 8

// awaits returns what a grant continues on a satellite once the revocation that it keeps there is lifted, or 0.
func (m *Mandates) awaits(grant *msg.Motion, satellite int) uint32 {
	return m.entry(grant, grant.Awaits, satellite)
}

// continuesNow is continues, or else awaits if the rulings have lifted what the grant keeps.
func (m *Mandates) continuesNow(grant *msg.Motion, satellite int) uint32 {
	stated, awaited := m.continues(grant, satellite), m.awaits(grant, satellite)
	if awaited <= stated {
		return stated
	}
	earlier := slices.DeleteFunc(slices.Clone(m.rulings[grant.Nation]), func(r *Ruling) bool {
		return r.Motion.Kind != msg.Motion_GRANT || !r.Covers(satellite) || r.Motion.Mandate >= grant.Mandate
	})
	slices.SortFunc(earlier, func(a, b *Ruling) int { return cmp.Compare(a.Motion.Mandate, b.Motion.Mandate) })
	var lifted []*msg.Motion // the reinstatements, and the changes of key that follow from them
	follows := func(later *msg.Motion) bool {
		return slices.ContainsFunc(lifted, func(g *msg.Motion) bool {
			return g.Mandate < later.Mandate && (bytes.Equal(g.Key, later.Key) || takesPlaceOf(later, g.Key))
		})
	}
	for _, r := range earlier {
		if m.continues(r.Motion, satellite) >= awaited || m.awaits(r.Motion, satellite) == awaited && follows(r.Motion) {
			lifted = append(lifted, r.Motion)
		}
	}
	if follows(grant) {
		return awaited
	}
	return stated
}

func takesPlaceOf(grant *msg.Motion, key []byte) bool {
	return slices.ContainsFunc(grant.Replaces, func(old []byte) bool { return bytes.Equal(old, key) }) && !bytes.Equal(grant.Key, key)
}

// A scope picks the rulings that bear on one satellite, or on the voice.
type scope func(*Ruling) bool

func on(satellite int) scope { return func(r *Ruling) bool { return r.Covers(satellite) } }

func (m *Mandates) onAll(r *Ruling) bool { return m.givesVoice(r.Motion) }

// replaced reports whether a grant's key has been replaced under its mandate or an earlier one.
func (m *Mandates) replaced(grant *msg.Motion, in scope) bool {
	return m.replacedBy(grant.Mandate, grant, in)
}

func (m *Mandates) replacedBy(mandate uint32, grant *msg.Motion, in scope) bool {
	return !m.Sequenced(grant) && slices.ContainsFunc(m.rulings[grant.Nation], func(r *Ruling) bool {
		return r.Motion.Mandate <= mandate && takesPlaceOf(r.Motion, grant.Key) && in(r)
	})
}

// presentKeys returns the newest mandate below some number whose keys had not been replaced, and those keys.
func (m *Mandates) presentKeys(nation int, below uint32, in scope) (keys []ed25519.PublicKey, mandate uint32) {
	var newest []*msg.Motion
	for _, r := range m.rulings[nation] {
		grant := r.Motion
		if grant.Kind != msg.Motion_GRANT || !in(r) || grant.Mandate >= below || grant.Mandate < mandate || m.replacedBy(grant.Mandate-1, grant, in) {
			continue
		}
		if grant.Mandate > mandate {
			newest, mandate = nil, grant.Mandate
		}
		newest = append(newest, grant)
	}
	if len(newest) == 0 {
		return []ed25519.PublicKey{m.charter.Nations[nation].Key}, FirstMandate
	}
	// If grants of one mandate all replace each other, they are still better than an older key.
	if left := slices.DeleteFunc(slices.Clone(newest), func(grant *msg.Motion) bool { return m.replaced(grant, in) }); len(left) > 0 {
		newest = left
	}
	for _, grant := range newest {
		if !hasKey(keys, grant.Key) {
			keys = append(keys, grant.Key)
		}
	}
	return keys, mandate
}

// Replaces returns the keys that a well-formed motion takes the place of, as far as the rulings tell, in rising order.
func (m *Mandates) Replaces(motion *msg.Motion) (old [][]byte) {
	if motion.Kind != msg.Motion_GRANT || m.Sequenced(motion) {
		return nil
	}
	for _, satellite := range m.covered(motion) { // the key of the added satellites is the nation's voice
		keys, _ := m.presentKeys(int(motion.Nation), motion.Mandate, on(satellite))
		for _, key := range keys {
			if !bytes.Equal(key, motion.Key) {
				old = append(old, key)
			}
		}
	}
	slices.SortFunc(old, bytes.Compare)
	old = slices.CompactFunc(old, bytes.Equal)
	return old[:min(len(old), mostReplaced)]
}

// SaysWhatItReplaces reports whether a well-formed motion names just those keys. With fewer an old key could
// come back, and with others a key that the nation has yet to be granted could be spoilt.
func (m *Mandates) SaysWhatItReplaces(motion *msg.Motion) bool {
	said := slices.DeleteFunc(slices.Clone(motion.Replaces), func(key []byte) bool { return !takesPlaceOf(motion, key) })
	return slices.EqualFunc(said, m.Replaces(motion), bytes.Equal)
}

// TakesKey reports whether a motion would end a mandate on a satellite by replacing its key.
func (m *Mandates) TakesKey(motion *msg.Motion, satellite int, mandate uint32) bool {
	return len(motion.Replaces) > 0 && motion.Mandate <= mandate && m.Covers(motion, satellite) &&
		slices.ContainsFunc(m.Keys(int(motion.Nation), satellite, mandate), func(key ed25519.PublicKey) bool { return takesPlaceOf(motion, key) })
}
