package chain

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// ErrTrimmed means that our copy of a partner's log no longer reaches so far
// back, and that the reader needs a checkpoint from elsewhere.
var ErrTrimmed = errors.New("that part of the log is no longer kept here")

var errUnlinked = errors.New("its entries don't lead from one to the next")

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

// Join appends next to chunk, and reports whether it could: next must follow on directly, and
// the two must fit one chunk. The later head vouches for both. Neither has been checked yet, so
// the caller must check the result.
//
// Chunks from the two sides of a fork are never joined. Together they would no longer prove
// that their owner forked, and would look like a forgery by whoever passed them on.
func (l Log) Join(chunk, next *msg.Chunk) bool {
	head := new(msg.Head)
	if head.UnmarshalVT(chunk.Head.GetBody()) != nil {
		return false
	}
	follows := next.After == chunk.After+uint64(len(chunk.Entries)) && bytes.Equal(next.Previous, head.Hash)
	checkpoint := len(chunk.Entries) == 0 && head.TrimmedAt != 0
	if !follows || checkpoint || !l.fits(len(chunk.Entries)+len(next.Entries), size(chunk.Entries)+size(next.Entries)) {
		return false
	}
	chunk.Entries, chunk.Head = append(chunk.Entries, next.Entries...), next.Head
	chunk.Checkpoint = cmp.Or(next.Checkpoint, chunk.Checkpoint)
	return true
}

// Publish signs the next chunk of our own log for a reader who has it up to
// after. With nothing to add, the chunk is empty and stands at the log's end;
// for a reader further behind than the log reaches, it is a checkpoint. The
// head bears wallMs only if the chunk reaches the end.
//
// The reader r must hold only what is committed, and must not change meanwhile.
func (l Log) Publish(r store.Reader, c *charter.Charter, key ed25519.PrivateKey, after uint64, wallMs int64, voices ...ed25519.PrivateKey) *msg.Chunk {
	return l.PublishLagging(r, c, key, after, wallMs, 0, voices...)
}

// PublishLagging is Publish for a reader r that may lack what was committed in the lagMs before wallMs.
func (l Log) PublishLagging(r store.Reader, c *charter.Charter, key ed25519.PrivateKey, after uint64, wallMs int64, lagMs uint32, voices ...ed25519.PrivateKey) *msg.Chunk {
	end := l.end(r)
	head := &msg.Head{Nation: int32(l.Nation), Log: l.Kind}
	chunk := &msg.Chunk{After: end.position, Previous: end.hash[:]}
	if after < end.position {
		if chunk = l.read(r, after); chunk == nil {
			chunk = l.startPast(r, after)
			head.TrimmedAt = l.trimmedAt(r)
		}
	}
	last := before(chunk).then(chunk.Entries...)
	// Signing what a damaged store says would make this nation look like one that forks.
	if kept, _ := l.at(r, last.position); kept != last {
		damaged(errUnlinked)
	}
	head.Position, head.Hash = last.position, last.hash[:]
	if last == end {
		head.WallMs, head.LagMs = wallMs, lagMs
	}
	accord := msg.Accord(c.Fingerprint())
	sign := func(head *msg.Head) *msg.Signed { return SignHead(accord, head, key, voices...) }
	if chunk.Head = sign(head); head.TrimmedAt == 0 {
		chunk.Checkpoint = l.signCheckpoint(r, sign)
	}
	return chunk
}

// Relay returns the next chunk of our copy of a partner's log, under a head
// that the partner signed, or nil if there is nothing after the position. It
// checks the chunk as its reader will, so a damaged copy panics and is not passed on.
func (l Log) Relay(r store.Reader, c *charter.Charter, after uint64) (*msg.Chunk, error) {
	if after >= l.end(r).position {
		return nil, nil
	}
	chunk := l.read(r, after)
	if chunk == nil {
		if chunk = l.startPast(r, after); chunk.Head == nil {
			return nil, ErrTrimmed
		}
	}
	chunk.Checkpoint, _ = l.checkpoint(r)
	if _, err := l.verify(c, chunk, 0); err != nil {
		damaged(err)
	}
	return chunk, nil
}

// startPast returns the log's start, for a reader whose next entry is not in the store. If
// trimming doesn't explain the lack, the store is damaged.
func (l Log) startPast(r store.Reader, position uint64) *msg.Chunk {
	start := l.start(r)
	if start.After <= position {
		damaged(errUnlinked)
	}
	return start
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
