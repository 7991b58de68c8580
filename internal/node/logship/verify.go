package logship

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/wire"
)

const (
	verificationFolder = "verification"
	// levelWithin is how long a verification waits for some keeper to have the replica's last entry.
	levelWithin = 30 * time.Second
)

var (
	// ErrNoneLevel means that no keeper holds all of the ledger yet.
	ErrNoneLevel = errors.New("no keeper has a base and all of the log since")
	errReplaced  = fmt.Errorf("%w: the one that was being read has changed its base", ErrNoneLevel)
	// errOtherHistory is usual after a recovery, until the leader has reached the keeper.
	errOtherHistory = fmt.Errorf("%w: they are of another history", ErrNoneLevel)
	// ErrDiffers means that the replica's own log, as a keeper holds it, gives another ledger than the replica's.
	ErrDiffers = errors.New("the ledger that they give is not this replica's")
)

// A Verification tells of a ledger that was rebuilt from one keeper, and found equal to the replica's.
type Verification struct {
	Station   int32
	BaseBytes uint64
	Entries   uint64 // applied after the base
	Records   int    // compared
}

// A summary stands for all the records of a ledger's store, at one entry.
type summary struct {
	at      *wire.LogMark
	records int
	sum     []byte
}

func summarize(ctx context.Context, r store.Reader) (s summary) {
	sum, record := sha256.New(), []byte(nil)
	for key, value := range r.Scan([]byte{1}, nil) { // Raft's own keys differ between replicas
		record = protowire.AppendBytes(protowire.AppendBytes(record[:0], key), value)
		sum.Write(record)
		if s.records++; ctx.Err() != nil {
			break
		}
	}
	s.at, s.sum = markOf(r), sum.Sum(nil)
	return s
}

// Verify rebuilds the ledger from one of the keepers, drawn at random, and compares every record with the replica's own.
// machine must be new. One verification runs at a time, in a folder of the replica's that it then removes.
func (s *Shipper) Verify(ctx context.Context, machine replica.Machine) (Verification, error) {
	err := error(ErrNoneLevel)
	for deadline := time.Now().Add(levelWithin); errors.Is(err, ErrNoneLevel) && len(s.Keepers()) > 0 && time.Now().Before(deadline); {
		var own summary
		if s.View(func(r store.Reader) { own = summarize(ctx, r) }); own.at == nil {
			return Verification{}, errClosed
		}
		// The leader's next call takes the last entry to the keepers. One whose base is newer still needs a newer summary.
		for range 8 {
			if !clock.Pause(ctx, lookEvery/2) {
				return Verification{}, ctx.Err()
			}
			keepers := s.Keepers()
			for _, i := range rand.Perm(len(keepers)) {
				var done Verification
				if done, err = s.verifyAt(ctx, keepers[i], own, machine); !errors.Is(err, ErrNoneLevel) {
					return done, err
				}
			}
		}
	}
	return Verification{}, err
}

func (s *Shipper) verifyAt(ctx context.Context, station int32, own summary, machine replica.Machine) (Verification, error) {
	keeper, conn, err := s.Dial(station)
	if err != nil {
		return Verification{}, fmt.Errorf("%w: %w", ErrNoneLevel, err)
	}
	defer conn.Close()
	asking, cancel := context.WithTimeout(ctx, 3*lookEvery)
	defer cancel()
	held, err := keeper.Hold(asking, new(wire.LogOffer))
	if base := held.GetBase(); base == nil || !proto.Equal(base.Run, held.Last.GetRun()) || base.At.GetIndex() > own.at.Index || held.Last.End.GetIndex() < own.at.Index {
		return Verification{}, errors.Join(ErrNoneLevel, err)
	}

	dir := filepath.Join(s.Dir, verificationFolder)
	defer os.RemoveAll(dir)
	r := &reading{ctx: ctx, keeper: keeper, keys: s.Keys, free: s.Free}
	backup, err := r.openBase(held.Base)
	if err = errors.Join(err, os.RemoveAll(dir)); err == nil { // a process that was killed leaves it behind
		err = replica.Restore(dir, backup, func(db *pebble.DB) error {
			rebuilt, err := load(machine, db)
			if err != nil {
				return err
			}
			err = r.replay(rebuilt.at, own.at.Index, rebuilt.apply)
			if machine.Unload(); err != nil {
				return err
			}
			if !bytes.Equal(markOf(disk.Reader(db)).Digest, own.at.Digest) {
				return errOtherHistory
			}
			if rebuilt := summarize(ctx, disk.Reader(db)); ctx.Err() == nil && !bytes.Equal(rebuilt.sum, own.sum) {
				return fmt.Errorf("%w: it has %d records, and the replica's %d", ErrDiffers, rebuilt.records, own.records)
			}
			return ctx.Err()
		})
	}
	if err != nil && replaced(ctx, keeper, held.Base) { // which drops the log before the new one, and is no damage
		return Verification{}, errReplaced
	} else if err != nil {
		return Verification{}, fmt.Errorf("the base and the log at station %d: %w", station, err)
	}
	return Verification{station, held.Base.Bytes, own.at.Index - held.Base.At.Index, own.records}, nil
}

// replaced reports whether a keeper says that it no longer has a base.
func replaced(ctx context.Context, keeper wire.LogKeeperClient, base *wire.Base) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*lookEvery)
	defer cancel()
	held, err := keeper.Hold(ctx, new(wire.LogOffer))
	return err == nil && !proto.Equal(held.Base, base)
}
