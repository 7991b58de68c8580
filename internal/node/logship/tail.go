package logship

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A Tail is how far one keeper has been sent the log. One goroutine may cut its pieces, while another runs SendBases.
type Tail struct {
	shipper *Shipper
	station int32
	last    atomic.Pointer[wire.LogPiece] // without its bytes
	base    atomic.Pointer[wire.Base]     // the keeper's
	begun   bool                          // the keeper has been sent a piece of this run
	// catchingUp says that the keeper has been away for long. Nothing should wait for its log until that is level.
	catchingUp atomic.Bool

	unsent  bytes.Buffer  // of some sealed entries
	reaches *wire.LogMark // where those end
}

// Follow goes on from what a keeper holds. If that doesn't lead to this replica's state, it begins another run, which needs a base.
func (s *Shipper) Follow(ctx context.Context, station int32, held *wire.LogHolding) (*Tail, error) {
	t := &Tail{shipper: s, station: station}
	leads, behindBytes, err := s.leadsHere(ctx, held.Last.GetEnd())
	if err != nil {
		return nil, err
	}
	t.base.Store(held.Base)
	if t.begun = leads && held.Last.Run != nil; t.begun {
		t.last.Store(held.Last)
		t.catchingUp.Store(behindBytes > mostBytes)
		return t, nil
	}
	head, err := s.head()
	t.last.Store(&wire.LogPiece{Id: held.Last.GetId(), Run: &wire.LogRun{Id: rand.Uint64(), From: head.GetIndex()}, End: head})
	return t, err
}

// CatchingUp reports whether the keeper lacks so much that no order should wait for it.
func (t *Tail) CatchingUp() bool { return t.catchingUp.Load() }

// Rebuilds reports whether the keeper has a base that its log goes on from, and that log keeps up.
// The base must be under the newest key, since a nation that has had a new life recovers from no other.
func (t *Tail) Rebuilds() bool {
	base := t.base.Load()
	return base.GetRun().GetId() == t.last.Load().Run.Id && t.shipper.underNewestKey(base) && !t.CatchingUp()
}

// Lacks reports whether the keeper has yet to be sent all of the log up to an index.
func (t *Tail) Lacks(through uint64) bool { return !t.begun || t.last.Load().End.Index < through }

// Next returns the next piece towards an index, which the replica must have applied. It has about roomBytes at most.
func (t *Tail) Next(through uint64, roomBytes int) (*wire.LogPiece, error) {
	last, continues := t.last.Load(), t.unsent.Len() > 0
	if !continues {
		if err := t.seal(last.End, through, roomBytes); err != nil {
			return nil, err
		}
	}
	sealed := bytes.Clone(t.unsent.Next(roomBytes))
	sent := &wire.LogPiece{Id: rand.Uint64() | 1, Run: last.Run, End: t.reaches, RunBytes: last.RunBytes + uint64(len(sealed))}
	if t.unsent.Len() > 0 {
		sent.End = last.End
	}
	t.last.Store(sent)
	if t.begun = true; !t.Lacks(through) {
		t.catchingUp.Store(false)
	}
	return &wire.LogPiece{
		Id: sent.Id, Follows: last.Id, Run: sent.Run, End: sent.End, RunBytes: sent.RunBytes,
		Sealed: sealed, Continues: continues, Unfinished: t.unsent.Len() > 0, Through: t.reaches.Index,
	}, nil
}

// seal takes the next entries, if there are any.
func (t *Tail) seal(after *wire.LogMark, through uint64, roomBytes int) (err error) {
	if t.reaches = after; after.Index >= through {
		return nil
	}
	// Raft's log counts an entry as a kilobyte more than it is, and it shrinks when it is sealed.
	const readTimes = 8
	entries, digest := &wire.LogEntries{After: after}, after.Digest
	entries.Through, err = t.shipper.Log.Committed(after.Index, through, readTimes*roomBytes, func(index uint64, proposal []byte) {
		entries.Indexes, entries.Proposals, digest = append(entries.Indexes, index), append(entries.Proposals, proposal), compat.Extend(digest, proposal)
	})
	if err == nil {
		t.reaches = &wire.LogMark{Index: entries.Through, Digest: digest}
		_, err = t.shipper.Keys.sealer(&t.unsent).Write(msg.Encode(entries))
	}
	return err
}
