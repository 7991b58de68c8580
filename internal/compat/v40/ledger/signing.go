// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package ledger

// Only the leader signs, so the ledger goes by the keys that the last tick named. A key that it doesn't name may
// still be there: its grant may have carried since, or a sibling that has it may be about to lead. So
// nothing is refused for want of a key until a tick has said that it is missing.

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/compat/v40/escrow"
)

// LacksKey reports whether the nation could not sign a segment for a satellite,
// going by the keys that its leader last said it had. It then grants nothing there.
func (l *Ledger) LacksKey(satellite int) bool { return len(l.lacking(satellite, l.totals.Keys)) > 0 }

// lacking returns the keys of the present mandate on a satellite, unless one of them is held.
func (l *Ledger) lacking(satellite int, held [][]byte) []ed25519.PublicKey {
	mandate, _ := l.mandates.Current(l.self, satellite)
	if mandate == escrow.FirstMandate {
		return nil
	}
	keys := l.mandates.Keys(l.self, satellite, mandate)
	if slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return l.holds(held, key) }) {
		return nil
	}
	return keys
}

// SeeksKey reports whether a live mandate lacks its key, and no tick has yet said that it is missing.
func (l *Ledger) SeeksKey(satellite int) bool {
	_, live := l.mandates.Current(l.self, satellite)
	return live && slices.ContainsFunc(l.lacking(satellite, l.totals.Keys), func(key ed25519.PublicKey) bool { return !hasKey(l.totals.MissingKeys, key) })
}

func (l *Ledger) seeksKeyFor(r *Request, sightings []*Sighting) bool {
	if r.Target == nil {
		return l.SeeksKey(int(r.Satellite))
	}
	return slices.ContainsFunc(sightings, func(s *Sighting) bool { return l.SeeksKey(int(s.Satellite)) })
}

// signingKey returns the key with which the nation signs under a mandate, and whether its leader has it.
func (l *Ledger) signingKey(satellite int, mandate uint32) (key ed25519.PublicKey, held bool) {
	for _, key = range l.mandates.Keys(l.self, satellite, mandate) {
		if l.holds(l.totals.Keys, key) {
			return key, true
		}
	}
	return key, false
}

// holds counts the charter key too, which every replica has.
func (l *Ledger) holds(held [][]byte, key ed25519.PublicKey) bool {
	return key.Equal(l.charter.Nations[l.self].Key) || hasKey(held, key)
}

func hasKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}
