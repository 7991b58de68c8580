// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

// Package chain keeps the hash-chained logs that nations publish.
//
// One signed Head vouches for every entry before it, so a log can be fetched
// from anyone. A copy only ever grows by entries that its owner signed for, in
// the owner's order, each once. A chunk that was tampered with is told apart
// from a log that its owner forked, so the right party gets the blame.
//
// The package is pure, and its keys all start with 'f'.
package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// MaxEntryBytes bounds an entry, and so a chunk.
const MaxEntryBytes = 1 << 20

// A Log names one of a nation's two logs.
type Log struct {
	Nation int
	Kind   msg.Log
}

// The parts of a log in the store.
const (
	partEnd        = 'e' // a link
	partStart      = 's' // an empty chunk where trimming stopped
	partHead       = 'h' // the Head at the end of a partner's log
	partStretch    = 'c' // by last position: an own entry, or a chunk as it was accepted
	partMark       = 'm' // by mission time: where the log ended then
	partTrimmedAt  = 't' // the mission time by which all that is trimmed was written
	partCheckpoint = 'k' // the newest checkpoint of a partner's log
)

// Prefix begins every key of the log.
func (l Log) Prefix() []byte {
	return append(make([]byte, 0, 13), 'f', byte(l.Nation>>8), byte(l.Nation), byte(l.Kind))
}

func (l Log) key(part byte) []byte { return append(l.Prefix(), part) }

func (l Log) keyAt(part byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(l.key(part), n)
}

// A link is a position in a log, with the hash of all entries up to there. The zero link is the
// start of every log.
type link struct {
	position uint64
	hash     [sha256.Size]byte
}

// then returns the link that comes after some more entries.
func (k link) then(entries ...[]byte) link {
	buffer := make([]byte, 0, 256)
	for _, entry := range entries {
		buffer = append(append(buffer[:0], k.hash[:]...), entry...)
		k = link{k.position + 1, sha256.Sum256(buffer)}
	}
	return k
}

// before is the link that a chunk claims to start from.
func before(chunk *msg.Chunk) link {
	k := link{position: chunk.After}
	copy(k.hash[:], chunk.Previous)
	return k
}

func (l Log) end(r store.Reader) link {
	value, ok := r.Get(l.key(partEnd))
	if !ok {
		return link{}
	}
	return link{binary.BigEndian.Uint64(value), [sha256.Size]byte(value[8:])}
}

func (l Log) setEnd(s store.Store, k link) {
	s.Set(l.key(partEnd), append(binary.BigEndian.AppendUint64(nil, k.position), k.hash[:]...))
}

// End returns the position of the last entry, and the chain's hash there.
func (l Log) End(r store.Reader) (position uint64, hash []byte) {
	end := l.end(r)
	return end.position, end.hash[:]
}

// Append adds an entry to one of our own logs.
func (l Log) Append(s store.Store, entry []byte) {
	if len(entry) > MaxEntryBytes {
		panic(fmt.Sprintf("no partner would take a log entry of %d bytes", len(entry)))
	}
	was := l.end(s)
	end := was.then(entry)
	stretch := &msg.Chunk{After: was.position, Previous: was.hash[:], Entries: [][]byte{entry}}
	s.Set(l.keyAt(partStretch, end.position), msg.Encode(stretch))
	l.setEnd(s, end)
}

// AppendClaims adds any number of claims, in as many entries as they need.
func (l Log) AppendClaims(s store.Store, claims []*msg.Claim) {
	for some := range slices.Chunk(claims, 4096) {
		l.Append(s, msg.Encode(&msg.Claims{Claims: some}))
	}
}

// stretches yields what is stored, from the stretch that holds the entry after
// the given position.
func (l Log) stretches(r store.Reader, after uint64) iter.Seq[*msg.Chunk] {
	return func(yield func(*msg.Chunk) bool) {
		for _, value := range r.Scan(l.keyAt(partStretch, after+1), l.key(partStretch+1)) {
			if !yield(decode(value, new(msg.Chunk))) {
				return
			}
		}
	}
}

// at returns the link at a position, unless that is trimmed or past the end.
func (l Log) at(r store.Reader, position uint64) (link, bool) {
	if end := l.end(r); position >= end.position {
		return end, position == end.position
	}
	for stretch := range l.stretches(r, position) {
		if stretch.After > position {
			break
		}
		return before(stretch).then(stretch.Entries[:position-stretch.After]...), true
	}
	return link{}, false
}

// decode reads what this package itself stored.
func decode[R msg.Record](value []byte, into R) R {
	if err := into.UnmarshalVT(value); err != nil {
		damaged(err)
	}
	return into
}

func damaged(why error) { panic(fmt.Errorf("%w: in a log: %w", store.ErrDamaged, why)) }
