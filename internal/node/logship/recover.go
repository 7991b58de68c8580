package logship

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/headroom"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/wire"
)

// A Source is a keeper that has answered, with what it held then.
type Source struct {
	wire.LogKeeperClient
	Held *wire.LogHolding
}

// A Rebuilt is a ledger that has been made from a base, in a disk that has yet to appear.
type Rebuilt struct {
	Entries int // that have been applied since the base

	machine replica.Machine
	db      *pebble.DB
	at      *wire.LogMark
	digest  []byte // of all that it has applied
	recent  recentEntries
	keys    Keys
	free    headroom.Gauge
	// believed has the public keys that sealed all this. Those of an earlier history, which keepers may still hold, are not among them.
	believed map[string]bool
}

// AllUnder reports whether the base and every entry that has been applied were sealed under one key.
func (b *Rebuilt) AllUnder(key ed25519.PublicKey) bool {
	return len(b.believed) == 1 && b.believed[string(key)]
}

func load(machine replica.Machine, db *pebble.DB) (*Rebuilt, error) {
	at := markOf(disk.Reader(db))
	return &Rebuilt{machine: machine, db: db, at: at, digest: at.Digest}, machine.Load(db)
}

// Rebuild loads a machine from a keeper's base, and has finish take it on from there. Only if that succeeds does dir get a replica's disk.
// finish returns the Raft term in which the replicas are to go on.
func Rebuild(ctx context.Context, dir string, keys Keys, from Source, machine replica.Machine, finish func(*Rebuilt) (term uint64, _ error)) error {
	r := &reading{ctx: ctx, keeper: from, keys: keys, free: headroom.Of(dir), pace: pace{greedy: true}, believed: map[string]bool{}}
	backup, err := r.openBase(from.Held.Base)
	if err != nil {
		return err
	}
	return replica.Restore(dir, backup, func(db *pebble.DB) error {
		rebuilt, err := load(machine, db)
		if err != nil {
			return err
		}
		defer machine.Unload()
		rebuilt.keys, rebuilt.free, rebuilt.believed = keys, r.free, r.believed
		term, err := finish(rebuilt)
		if err != nil {
			return err
		}
		return replica.SetApplied(db, term, rebuilt.ownIndex())
	})
}

// CatchUp applies as much of the log as some keepers have between them. It reads them in the order given, so one fills another's gaps.
// It fails only if the ledger does, and missed says why any keeper was not read to its end.
func (b *Rebuilt) CatchUp(ctx context.Context, sources []Source) (missed, err error) {
	apply := func(indexes []uint64, proposals [][]byte) error {
		err = b.apply(indexes, proposals)
		return err
	}
	sources = slices.Clone(sources)
	for from := uint64(0); b.at.Index > from; {
		from, missed = b.at.Index, nil
		for i, source := range sources {
			r := &reading{ctx: ctx, keeper: source, keys: b.keys, free: b.free, pace: pace{greedy: true}, believed: b.believed}
			failure := r.replay(b.at, source.Held.GetLast().GetEnd().GetIndex(), apply)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			if missed = errors.Join(missed, failure); !errors.Is(failure, errGap) {
				sources[i].Held = nil // there is no more to be had from it
			}
		}
	}
	return missed, nil
}
