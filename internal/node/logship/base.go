package logship

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/platform/headroom"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/release"
)

// baseFile holds the replica's newest base, so that a transfer can go on after a restart.
const baseFile = "base-for-keepers"

// An openBase can be read to its end, even if the replica makes another meanwhile.
type openBase struct {
	*wire.Base
	file *os.File
	sent uint64 // as the keeper last said
}

// fresh reports whether a base is of this release, and under the newest key. If so, a ledger can be rebuilt from it with no other.
func (s *Shipper) fresh(base *wire.Base) bool {
	return base.GetLedger() == release.Ledger && s.underNewestKey(base)
}

func (s *Shipper) underNewestKey(base *wire.Base) bool {
	return s.Keys.Newest().Public().(ed25519.PublicKey).Equal(ed25519.PublicKey(base.GetKey()))
}

// baseFrom returns a base of this history, at or after an index. It makes one only if the replica's last won't do.
func (s *Shipper) baseFrom(ctx context.Context, index uint64) (*openBase, error) {
	s.making <- struct{}{}
	defer func() { <-s.making }()
	path := filepath.Join(s.Dir, baseFile)
	if s.base == nil {
		s.base, _ = s.readBack(ctx, path) // if that fails, another is made
	}
	serves, err := s.fresh(s.base) && s.base.At.Index >= index, error(nil)
	if serves {
		serves, _, err = s.leadsHere(ctx, s.base.At)
	}
	if !serves && err == nil {
		s.base, err = s.makeBase(ctx, path)
	}
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	return &openBase{Base: s.base, file: file}, err
}

// makeBase deletes the last base first, so that the replica needs room for only one.
func (s *Shipper) makeBase(ctx context.Context, path string) (*wire.Base, error) {
	if time.Since(s.fullAt) < fullFor {
		return nil, headroom.ErrFull
	} else if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	err := durable.ReplaceWith(path, 0o600, func(w io.Writer) error { return s.Log.Backup(ctx, s.Keys.sealer(s.Free.Guard(w))) })
	if errors.Is(err, headroom.ErrFull) {
		s.fullAt = time.Now()
	}
	if err != nil {
		return nil, err
	}
	return s.readBack(ctx, path)
}

// recheckBase has the replica's base read back again before its next use.
func (s *Shipper) recheckBase() {
	s.making <- struct{}{}
	s.base = nil
	<-s.making
}

// readBack opens a base as a rebuild would, and describes it.
func (s *Shipper) readBack(ctx context.Context, path string) (*wire.Base, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	sum, found := sha256.New(), store.NewMemory()
	opened, err := s.Keys.opener(io.TeeReader(file, sum))
	if err != nil {
		return nil, err
	}
	err = replica.ReadBackup(opened, func(key, value []byte) {
		if key[0] == 0 || bytes.Equal(key, ledger.DigestKey) || bytes.Equal(key, ledger.TotalsKey()) {
			found.Set(bytes.Clone(key), bytes.Clone(value))
		}
	})
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	return &wire.Base{Name: sum.Sum(nil), Bytes: uint64(size), At: markOf(found), Ledger: ledger.ReadTotals(found).GetVersion(), Key: opened.key}, err
}
