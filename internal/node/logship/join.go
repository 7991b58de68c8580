package logship

// A recovery ends a rebuilt ledger's log with entries of its own, which are in no replica's log. It gives those to the keepers
// itself. The new replicas' log then goes on from the keepers', so their bases stay good, and a second recovery needs no new one.

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// recentEntries are the last that a ledger has applied. A keeper that is further behind is sent a base instead.
type recentEntries struct {
	all   []recentEntry
	bytes int
}

type recentEntry struct {
	index            uint64
	proposal, digest []byte // the digest is the log's before it
}

func (r *recentEntries) add(entry recentEntry) {
	r.all, r.bytes = append(r.all, entry), r.bytes+len(entry.proposal)
	for r.bytes > mostBytes {
		r.all, r.bytes = r.all[1:], r.bytes-len(r.all[0].proposal)
	}
}

// Join returns the piece that takes a keeper's log to where the restored replica's begins. It must follow the last Append.
// It returns nil if the keeper's log is not of this history, or is far behind.
func (b *Rebuilt) Join(held *wire.LogHolding, key ed25519.PrivateKey) (*wire.LogPiece, error) {
	last, recent := held.GetLast(), b.recent.all
	first := slices.IndexFunc(recent, func(e recentEntry) bool { return e.index > last.GetEnd().GetIndex() })
	if last.GetRun() == nil || first < 0 || !bytes.Equal(recent[first].digest, last.End.GetDigest()) {
		return nil, nil
	}
	entries := &wire.LogEntries{After: last.End, Through: b.ownIndex()}
	for _, e := range recent[first:] {
		entries.Indexes, entries.Proposals = append(entries.Indexes, e.index), append(entries.Proposals, e.proposal)
	}
	var sealed bytes.Buffer
	keys := Keys{Salt: b.keys.Salt, Newest: func() ed25519.PrivateKey { return key }}
	if _, err := keys.sealer(&sealed).Write(msg.Encode(entries)); err != nil {
		return nil, err
	}
	return &wire.LogPiece{
		Id: rand.Uint64() | 1, Follows: last.Id, Run: last.Run, RunBytes: last.RunBytes + uint64(sealed.Len()), Sealed: sealed.Bytes(),
		End: &wire.LogMark{Index: entries.Through, Digest: b.digest}, Through: entries.Through,
	}, nil
}

// ownIndex is the index of the entries that Append adds, and the restored replica's log begins after it.
func (b *Rebuilt) ownIndex() uint64 { return b.at.Index + 1 }

// Append applies an entry that no keeper has.
func (b *Rebuilt) Append(proposal []byte) error {
	return b.apply([]uint64{b.ownIndex()}, [][]byte{proposal})
}

func (b *Rebuilt) apply(indexes []uint64, proposals [][]byte) error {
	for i, proposal := range proposals {
		b.recent.add(recentEntry{indexes[i], proposal, b.digest})
		b.digest = compat.Extend(b.digest, proposal)
	}
	batch := b.db.NewIndexedBatch()
	defer batch.Close()
	_, err := b.machine.Apply(batch, proposals)
	b.Entries += len(proposals)
	return err
}
