// Package logship gives a nation's keepers its committed log, with a base for the log to start from, and rebuilds the ledger from them.
//
// A base is a backup of the ledger at one entry. Keepers can neither read nor forge a base or the log. The log goes with the copy
// (package offsite), and orders wait for it. Nothing waits for a base, which takes only a part of a link, and goes on from where it broke.
//
// tail.go cuts the log into pieces for one keeper, send.go sends it bases, base.go makes those, seal.go encrypts, and pace.go sizes
// each message. rebuild.go reads it all back, and verify.go compares the result with the replica's ledger. recover.go and join.go serve a recovery.
package logship

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/platform/headroom"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/wire"
)

// lookEvery is how soon a keeper that needs a base is sent one, and the rest after a call that failed.
const lookEvery = time.Second

// fullFor is the rest after a disk has had no room, since a try can cost a whole backup.
const fullFor = time.Minute

// A Log is the replica's. It is a *replica.Replica, but for tests.
type Log interface {
	Barrier(context.Context) error
	Backup(context.Context, io.Writer) error
	Committed(after, through uint64, mostBytes int, visit func(index uint64, proposal []byte)) (uint64, error)
}

// Config is what a Shipper needs of its replica.
type Config struct {
	Dir  string         // for the replica's newest base
	Free headroom.Gauge // of its disk
	Log  Log
	// View lends the ledger's store, if there is one just now.
	View func(func(store.Reader))
	// Current reports whether a quorum of the keepers shows, just now, that the ledger lacks nothing that was confirmed.
	Current func(context.Context) bool
	// Keepers returns the stations that count.
	Keepers func() []int32
	Dial    func(station int32) (wire.LogKeeperClient, io.Closer, error)
	Keys    Keys
	Logger  *slog.Logger
}

// Keys are the nation's signing keys, from which the ciphers are derived.
type Keys struct {
	Salt []byte // the Accord's fingerprint
	// Newest seals, so that the thief of a replaced key reads no more.
	Newest func() ed25519.PrivateKey
	Find   func(ed25519.PublicKey) (ed25519.PrivateKey, error)
}

// A Shipper is one replica's dealings with the keepers of the log.
type Shipper struct {
	Config
	leastLogBytes uint64 // that a keeper holds before its base is renewed

	making chan struct{} // is held to use base, and its file
	base   *wire.Base    // nil until the file has been read back
	fullAt time.Time     // when the disk last had no room for one
}

// New does nothing until Follow is called.
func New(config Config) *Shipper {
	return &Shipper{Config: config, leastLogBytes: 32 << 20, making: make(chan struct{}, 1)}
}

var errClosed = errors.New("the ledger is not open")

func markOf(r store.Reader) *wire.LogMark {
	return &wire.LogMark{Index: replica.AppliedIn(r), Digest: compat.Digest(r)}
}

// head returns how far the replica has applied the log.
func (s *Shipper) head() (head *wire.LogMark, err error) {
	if s.View(func(r store.Reader) { head = markOf(r) }); head == nil {
		return nil, errClosed
	}
	return head, nil
}

// leadsHere reports whether the replica's log goes on from a mark to its own state, and by how many bytes. So the mark is of this history, and in reach.
func (s *Shipper) leadsHere(ctx context.Context, mark *wire.LogMark) (leads bool, behindBytes int, err error) {
	if leads, behindBytes, err = s.leadsHereNow(ctx, mark); leads || err != nil || mark == nil {
		return leads, behindBytes, err
	}
	// A leader that has been deposed would otherwise take its successor's entries for another history.
	if err := s.Log.Barrier(ctx); err != nil {
		return false, 0, err
	}
	return s.leadsHereNow(ctx, mark)
}

func (s *Shipper) leadsHereNow(ctx context.Context, mark *wire.LogMark) (leads bool, behindBytes int, err error) {
	head, err := s.head()
	if err != nil || mark == nil {
		return false, 0, err
	}
	at, digest := mark.Index, mark.Digest
	for at < head.Index && err == nil {
		at, err = s.Log.Committed(at, head.Index, mostBytes, func(_ uint64, proposal []byte) {
			digest, behindBytes = compat.Extend(digest, proposal), behindBytes+len(proposal)
		})
		err = errors.Join(err, ctx.Err())
	}
	if errors.Is(err, replica.ErrCompacted) {
		return false, 0, nil
	}
	return at == head.Index && slices.Equal(digest, head.Digest), behindBytes, err
}
