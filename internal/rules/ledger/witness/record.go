// Package witness is the part of a nation's ledger that remembers which of its partners' deeds it has countersigned,
// and what its own witnesses have testified about deeds in its name.
//
// A witness looks at no book. It only promises never to countersign two rivals: deeds of one giver,
// satellite and hour whose spans of numbers, (after, number], overlap. Two quorums share a witness, so the
// deeds that count form one chain, which is the same for everyone. journal/countersigning.md has the rest.
//
// plea.go checks a giver's request, record.go keeps the deeds, and testimony.go is for after a revocation.
package witness

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

// The record's part of the ledger's store.
const (
	witnessedPrefix      = 'W' // hour, satellite, giver, number: the number that the deed comes after, and its digest
	witnessedCountPrefix = 'N' // hour, satellite, giver, mandate: how many of its deeds are in the witness's record
)

// SlackHours is how far a deed's hour may lie beyond the horizon.
const SlackHours = 24

// RecordBytes is what a witness keeps of a deed. That is less than the deed counts for towards its giver's
// own daily room for loans, so among seven nations only a liar fills a witness's.
const RecordBytes = 2*keyspace.KeyBytes + 8 + sha256.Size

func (d *Pleaded) key(prefix byte, w *Witness, last uint64) []byte {
	return keyspace.Key(prefix, uint64(d.Hour), uint64(d.Satellite), uint64(w.Giver), last)
}

func (d *Pleaded) record() []byte {
	return append(binary.BigEndian.AppendUint64(nil, d.After), d.Digest...)
}

// Find looks for a deed and its rivals. Recorded spans never overlap, so only the first that ends
// beyond the start of this one's can be either.
func Find(r store.Reader, w *Witness, d *Pleaded) (recorded, rival bool) {
	end := keyspace.Key(witnessedPrefix, uint64(d.Hour), uint64(d.Satellite), uint64(w.Giver)+1)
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

// HasRoom reports whether the record may take a further deed of the same giver, mandate, satellite and hour.
func HasRoom(r store.Reader, w *Witness, d *Pleaded) bool {
	return recordedKin(r, w, d) < escrow.MaxDeeds
}

// Record adds a deed for which Find has found neither it nor a rival.
func Record(s store.Store, w *Witness, d *Pleaded) {
	s.Set(d.key(witnessedPrefix, w, d.Number), d.record())
	s.Set(d.key(witnessedCountPrefix, w, uint64(d.Mandate)), binary.AppendUvarint(nil, recordedKin(s, w, d)+1))
}

// Forget deletes the record of all hours before the given one.
func Forget(s store.Store, beforeHour uint64) {
	for _, prefix := range []byte{witnessedPrefix, witnessedCountPrefix} {
		s.DeleteRange(keyspace.Key(prefix), keyspace.Key(prefix, beforeHour))
	}
}

// Newest returns, by satellite and then by rising hour, the newest deed of a giver's in the record, with the unbroken run that ends in it.
func Newest(record store.Reader, giver, satellites int, fromHour int64) [][]*msg.Recorded {
	newest := make([][]*msg.Recorded, satellites)
	var last *msg.Recorded
	var lastNumber uint64
	var run [][]byte
	for k, value := range keyspace.Scan(record, witnessedPrefix, uint64(max(fromHour, 0))) {
		if int(keyspace.Number(k, 2)) != giver {
			continue
		}
		hour, hours := int64(keyspace.Number(k, 0)), &newest[keyspace.Number(k, 1)]
		if n := len(*hours); n == 0 || (*hours)[n-1].Hour != hour {
			*hours = append(*hours, &msg.Recorded{Hour: hour})
		}
		r := (*hours)[len(*hours)-1]
		if r != last || binary.BigEndian.Uint64(value) != lastNumber {
			sealRun(last, run)
			run = nil
		}
		r.Digest = bytes.Clone(value[len(value)-sha256.Size:])
		last, lastNumber, run = r, keyspace.Number(k, 3), append(run, r.Digest)
	}
	sealRun(last, run)
	return newest
}

// sealRun hashes the digests of a run from its end, so that the giver can follow without knowing where it begins.
func sealRun(r *msg.Recorded, digests [][]byte) {
	if len(digests) == 0 {
		return
	}
	var run []byte
	for _, digest := range slices.Backward(digests) {
		run = extendRun(run, digest)
	}
	if r.Run = run; len(digests) == 1 {
		r.Run = nil
	}
}

// extendRun adds an earlier deed to the hash of a run. That of a single deed is its digest.
func extendRun(run, digest []byte) []byte {
	if run == nil {
		return digest
	}
	sum := sha256.Sum256(slices.Concat(run, digest))
	return sum[:]
}
