package logship

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/headroom"
	"accord.example/boreal/internal/wire"
)

// readTries bounds the calls that may fail in a row before a reading is given up.
const readTries = 30

// A reading fetches from one keeper, and goes on from where it was after a break.
type reading struct {
	ctx    context.Context
	keeper wire.LogKeeperClient
	keys   Keys
	free   headroom.Gauge // of the disk that all this goes to
	pace   pace
	// believed has the public keys of the base that was opened, and of the entries that were applied. It may be nil.
	believed map[string]bool
}

func (r *reading) believe(key ed25519.PublicKey) {
	if r.believed != nil {
		r.believed[string(key)] = true
	}
}

func (r *reading) call(call func(context.Context) (moved int, _ error)) error {
	if err := r.free.Admit(0); err != nil {
		return err
	}
	for tries := 1; ; tries++ {
		err := r.pace.timed(r.ctx, call)
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded || tries == readTries || !clock.Pause(r.ctx, lookEvery) {
			return err
		}
	}
}

// A baseReader reads the sealed bytes of a keeper's base.
type baseReader struct {
	*reading
	name   []byte
	offset uint64
	unread []byte
}

func (b *baseReader) Read(into []byte) (int, error) {
	if len(b.unread) == 0 {
		err := b.call(func(ctx context.Context) (int, error) {
			chunk, err := b.keeper.ReadBase(ctx, &wire.BaseRange{Name: b.name, Offset: b.offset, MostBytes: uint32(b.pace.bytes())})
			b.unread = chunk.GetData()
			return len(b.unread), err
		})
		if b.offset += uint64(len(b.unread)); err != nil {
			return 0, err
		} else if len(b.unread) == 0 {
			return 0, io.EOF
		}
	}
	n := copy(into, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}

// openBase returns a keeper's base, as a backup.
func (r *reading) openBase(base *wire.Base) (io.Reader, error) {
	opened, err := r.keys.opener(&baseReader{reading: r, name: base.Name})
	if err != nil {
		return nil, err
	}
	r.believe(opened.key)
	return opened, nil
}

// errGap means that a keeper lacks an entry.
var errGap = errors.New("its log has nothing that follows entry")

// replay gives apply the proposals that follow a mark, up to an index, and moves the mark on. It fails unless the keeper has every one of them.
// It passes over what can't be opened or doesn't follow: the keeper may still have pieces of an earlier run.
func (r *reading) replay(at *wire.LogMark, through uint64, apply func(indexes []uint64, proposals [][]byte) error) error {
	var sealed []byte
	var passed error // why the last entries were passed over
	for cursor := uint64(0); at.Index < through; {
		var read *wire.LogPieces
		err := r.call(func(ctx context.Context) (_ int, err error) {
			read, err = r.keeper.ReadLog(ctx, &wire.LogCursor{Cursor: cursor, EnoughBytes: uint32(r.pace.bytes()), After: at.Index})
			return read.SizeVT(), err
		})
		if err != nil {
			return err
		} else if read.Cursor == cursor {
			return errors.Join(fmt.Errorf("%w %d", errGap, at.Index), passed)
		}
		cursor = read.Cursor
		for _, piece := range read.Pieces {
			if !piece.Continues {
				sealed = nil
			}
			if sealed = append(sealed, piece.Sealed...); piece.Unfinished || piece.End.GetIndex() <= at.Index || at.Index >= through {
				continue
			}
			entries, key, failure := r.keys.openEntries(sealed)
			if passed = failure; passed != nil {
				continue
			}
			if indexes, proposals := advance(at, entries, through); len(proposals) > 0 {
				r.believe(key)
				if err := apply(indexes, proposals); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (k Keys) openEntries(sealed []byte) (*wire.LogEntries, ed25519.PublicKey, error) {
	opened, err := k.opener(bytes.NewReader(sealed))
	if err != nil {
		return nil, nil, err
	}
	encoded, err := io.ReadAll(opened)
	if err != nil {
		return nil, nil, err
	}
	entries := new(wire.LogEntries)
	if entries.UnmarshalVT(encoded) != nil || entries.Through == 0 { // which is their last field
		return nil, nil, errForged
	}
	return entries, opened.key, nil
}

// advance moves a mark over those of some entries that follow it, up to an index, and returns those.
func advance(at *wire.LogMark, entries *wire.LogEntries, through uint64) (indexes []uint64, proposals [][]byte) {
	first, _ := slices.BinarySearch(entries.Indexes, at.Index+1)
	end, _ := slices.BinarySearch(entries.Indexes, through+1)
	digest := entries.After.GetDigest()
	for _, proposal := range entries.Proposals[:first] {
		digest = compat.Extend(digest, proposal)
	}
	if entries.After.GetIndex() > at.Index || entries.Through <= at.Index || !bytes.Equal(digest, at.Digest) {
		return nil, nil
	}
	for _, proposal := range entries.Proposals[first:end] {
		at.Digest = compat.Extend(at.Digest, proposal)
	}
	at.Index = min(entries.Through, through)
	return entries.Indexes[first:end], entries.Proposals[first:end]
}
