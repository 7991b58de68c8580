// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package ledger

// A witness looks at no book. It only sees to it that it never countersigns two rivals: deeds of one giver,
// satellite and hour whose spans of numbers, (after, number], overlap. Two quorums share a witness, so the
// deeds that count form one chain, which is the same for everyone. journal/countersigning.md has the rest.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"accord.example/boreal/internal/compat/v40/escrow"
	"accord.example/boreal/internal/platform/store"
)

// witnessSlackHours is how far a deed's hour may lie beyond the horizon.
const witnessSlackHours = 24

// recordBytes is what a witness keeps of a deed. That is less than the deed counts for towards its giver's
// own loanBytesADay, so among seven nations only a liar meets that limit here.
const recordBytes = 2*keyBytes + 8 + sha256.Size

// witness records what it may of a plea's deeds, and says which are in the record.
func (l *Ledger) witness(w *Witness) (recorded []bool) {
	recorded = make([]bool, len(w.Deeds))
	if !l.witnesses(int(w.Giver)) || !l.timed {
		return recorded
	}
	for i, d := range w.Deeds {
		var rival bool
		if recorded[i], rival = inRecord(l.store, w, d); recorded[i] || rival || !l.mayRecord(l.store, w, d) {
			continue
		}
		l.store.Set(d.key(witnessedPrefix, w, d.Number), d.record())
		l.store.Set(d.key(witnessedCountPrefix, w, uint64(d.Mandate)), binary.AppendUvarint(nil, recordedKin(l.store, w, d)+1))
		l.charge(witnessedFor.of(int(w.Giver)), recordBytes, forToday)
		recorded[i] = true
	}
	return recorded
}

// witnesses reports whether the nation answers a giver at all. A halted ledger may have lost part of its record.
func (l *Ledger) witnesses(giver int) bool {
	return !l.halted() && slices.Contains(l.charter.Witnesses(giver), l.self)
}

func (d *Pleaded) key(prefix byte, w *Witness, last uint64) []byte {
	return key(prefix, uint64(d.Hour), uint64(d.Satellite), uint64(w.Giver), last)
}

func (d *Pleaded) record() []byte {
	return append(binary.BigEndian.AppendUint64(nil, d.After), d.Digest...)
}

// inRecord looks for a deed and its rivals. Recorded spans never overlap, so only the first that ends
// beyond the start of this one's can be either.
func inRecord(r store.Reader, w *Witness, d *Pleaded) (recorded, rival bool) {
	end := key(witnessedPrefix, uint64(d.Hour), uint64(d.Satellite), uint64(w.Giver)+1)
	for _, value := range r.Scan(d.key(witnessedPrefix, w, d.After+1), end) {
		recorded = bytes.Equal(value, d.record())
		return recorded, !recorded && binary.BigEndian.Uint64(value) < d.Number
	}
	return false, false
}

// recordedKin counts the recorded deeds of the same giver, mandate, satellite and hour.
func recordedKin(r store.Reader, w *Witness, d *Pleaded) uint64 {
	value, _ := r.Get(d.key(witnessedCountPrefix, w, uint64(d.Mandate)))
	count, _ := binary.Uvarint(value)
	return count
}

// mayRecord judges a new deed that has no rival.
func (l *Ledger) mayRecord(r store.Reader, w *Witness, d *Pleaded) bool {
	giver, satellite := int(w.Giver), int(d.Satellite)
	mandate, live := l.mandates.Current(giver, satellite)
	signedPlea := func(key ed25519.PublicKey) bool { return bytes.Equal(key, w.Key) }
	return live && w.Mandate == mandate && d.Mandate <= mandate && slices.ContainsFunc(l.mandates.Keys(giver, satellite, mandate), signedPlea) &&
		!l.Opposes(giver, satellite) &&
		d.Hour >= l.totals.KeptFromHour && d.Hour <= l.horizon()/escrow.HourS+witnessSlackHours &&
		recordedKin(r, w, d) < escrow.MaxDeeds && l.usage.bytes[witnessedFor.of(giver)] < loanBytesADay
}
