// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package chain

import (
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	chunkBytes = 256 << 10
	// An authority chunk becomes one ledger command, which live orders wait behind, so it must
	// be short. But a follower takes only one chunk for each commit, and a swamped nation
	// commits only twice a second, so it can't be much shorter than this.
	authorityChunkEntries = 256
	claimsChunkEntries    = 16384
)

func (l Log) fits(entries, bytes int) bool {
	switch {
	case entries <= 1:
		return bytes <= MaxEntryBytes
	case l.Kind == msg.Log_AUTHORITY:
		return entries <= authorityChunkEntries && bytes <= chunkBytes
	default:
		return entries <= claimsChunkEntries && bytes <= chunkBytes
	}
}

func size(entries [][]byte) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry)
	}
	return bytes
}

// mustBeSigned panics unless the owner signed for a link of our copy. Otherwise
// damage to the copy would pass for a fork, and the owner would be blamed.
func (l Log) mustBeSigned(r store.Reader, c *charter.Charter, k link) {
	if k == (link{}) {
		return
	}
	chunk := &msg.Chunk{After: k.position, Previous: k.hash[:], Head: l.Head(r)}
	if k != l.end(r) {
		chunk = l.read(r, k.position)
	}
	if _, err := l.verify(c, chunk, 0); err != nil {
		damaged(err)
	}
}

// read joins as many stretches as fit in a chunk. It returns nil if the entry
// after the position is trimmed.
func (l Log) read(r store.Reader, after uint64) *msg.Chunk {
	var chunk *msg.Chunk
	bytes := 0
	for stretch := range l.stretches(r, after) {
		if chunk == nil {
			if stretch.After > after {
				return nil
			}
			known := after - stretch.After
			from := before(stretch).then(stretch.Entries[:known]...)
			chunk = &msg.Chunk{After: after, Previous: from.hash[:]}
			stretch.Entries = stretch.Entries[known:]
		}
		bytes += size(stretch.Entries)
		if !l.fits(len(chunk.Entries)+len(stretch.Entries), bytes) {
			break
		}
		chunk.Entries = append(chunk.Entries, stretch.Entries...)
		chunk.Head = stretch.Head
	}
	return chunk
}
