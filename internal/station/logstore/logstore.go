// Package logstore is a keeper's end of a nation's log: one whole base, and the pieces of the log that follow it.
//
// What it has answered for is on the disk. A base is replaced only by one that has been read back from the disk, whole, and
// no piece is dropped that the base still needs. The store can read none of it, and believes what its nation's replicas say.
// But answers wait for the nation's copy, which shares the disk. So the store stops short of filling that, and empties itself if the copy needs the room.
//
// Its folder holds:
//
//	pieces/       the log, in a spool
//	base          which base is whole
//	NAME.base     that base
//	N-NAME.part   as much as replica N has sent of another
package logstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/platform/headroom"
	"accord.example/boreal/internal/platform/spool"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// MostBytes bounds what one answer holds, but for its last piece.
const MostBytes = 512 << 10

// ErrReplaced means that the base which was asked for is no longer the keeper's.
var ErrReplaced = errors.New("the keeper has no such base")

// A Store is safe for concurrent use. It touches the disk only once it is used.
type Store struct {
	dir        string
	free       headroom.Gauge
	spoolBytes int // sets the size of the spool's files, which is how finely the log is dropped

	// files is held to use a base's files, which takes long. Orders wait only for mu, which is taken after it.
	files sync.Mutex

	mu       sync.Mutex
	pieces   *spool.Spool // nil until it has been opened
	last     *wire.LogPiece
	base     *wire.Base
	failedAt time.Time // when a piece could last not be stored
}

// restAfterFailure is how long the store then takes no piece.
const restAfterFailure = time.Minute

// New returns the store in a folder, which need not exist.
func New(dir string, free headroom.Gauge) *Store {
	return &Store{dir: dir, free: free, spoolBytes: 64 << 20}
}

// GiveWay empties the store whenever its disk runs short, until ctx ends. A former keeper is called no more, so Append can't do that.
func (s *Store) GiveWay(ctx context.Context) {
	const lookEvery = 10 * time.Second // in which the copy can grow by 80 MiB at most
	clock.Every(ctx, lookEvery, func() {
		if _, err := os.Stat(s.dir); err != nil || !s.free.Short() {
			return
		}
		s.files.Lock()
		defer s.files.Unlock()
		s.mu.Lock()
		defer s.mu.Unlock()
		err := errors.Join(s.Close(), os.RemoveAll(s.dir))
		s.pieces, s.last, s.base = nil, nil, nil
		slog.Warn("the disk is nearly full, so the station has deleted its nation's log and base, and keeps the copy", "error", err)
	})
}

func (s *Store) path(format string, args ...any) string {
	return filepath.Join(s.dir, fmt.Sprintf(format, args...))
}

// lock opens the store if need be. The caller unlocks it, even after an error.
func (s *Store) lock() error {
	if s.mu.Lock(); s.pieces != nil {
		return nil
	}
	pieces, err := spool.Open(s.path("pieces"), s.spoolBytes, math.MaxInt64)
	if err != nil {
		return err
	}
	s.pieces = pieces
	if last := new(wire.LogPiece); pieces.Last() != nil && last.UnmarshalVT(pieces.Last()) == nil {
		last.Sealed, last.Earlier, s.last = nil, nil, last
	}
	if record, err := os.ReadFile(s.path("base")); err == nil {
		if base := new(wire.Base); base.UnmarshalVT(record) == nil && s.whole(base, s.path("%x.base", base.Name)) {
			s.base = base
		}
	}
	return nil
}

// whole reads a file back.
func (s *Store) whole(base *wire.Base, path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	return err == nil && bytes.Equal(sum.Sum(nil), base.Name)
}

// state opens the store if need be, and returns what it has just now.
func (s *Store) state() (*wire.LogHolding, *spool.Spool, error) {
	defer s.mu.Unlock()
	err := s.lock()
	return &wire.LogHolding{Last: s.last, Base: s.base}, s.pieces, err
}

// Holding serves wire.LogShelf.
func (s *Store) Holding() *wire.LogHolding {
	held, _, err := s.state()
	s.mu.Lock()
	defer s.mu.Unlock()
	if held.Full = time.Since(s.failedAt) < restAfterFailure; err != nil {
		return nil
	}
	return held
}

// Append serves wire.LogShelf.
func (s *Store) Append(pieces []*wire.LogPiece) {
	defer s.mu.Unlock()
	err := s.lock()
	if err == nil && pieces[0].Follows != s.last.GetId() { // it has just given way
		return
	}
	last := pieces[len(pieces)-1]
	last.Earlier = pieces[:len(pieces)-1]
	record := msg.Encode(last)
	if last.Sealed, last.Earlier = nil, nil; err == nil {
		err = s.free.Admit(uint64(len(record)))
	}
	if err == nil {
		err = s.pieces.Append(record)
	}
	if err != nil {
		s.failedAt = time.Now()
		slog.Warn("the station can't keep its nation's log, and keeps only the copy", "error", err)
		return
	}
	s.last = last
}

// Hold serves the method of that name, for one of the nation's replicas.
func (s *Store) Hold(replica int, offer *wire.LogOffer) (*wire.LogHolding, error) {
	s.files.Lock()
	defer s.files.Unlock()
	held, _, err := s.state()
	if err != nil || offer.Base == nil || !takes(held, offer.Base) {
		return held, err
	}
	received, failure := s.receive(replica, offer.Base, offer.Chunk)
	held, _, err = s.state()
	held.Received = received
	return held, errors.Join(failure, err)
}

// takes reports whether a base would be a better one than the store holds. So a deposed leader can't bring back an older.
func takes(held *wire.LogHolding, base *wire.Base) bool {
	run := held.Last.GetRun()
	return len(base.Name) == sha256.Size && run != nil && proto.Equal(base.Run, run) && base.At.GetIndex() >= run.From &&
		(!proto.Equal(held.Base.GetRun(), run) || base.At.GetIndex() >= held.Base.At.GetIndex() && !bytes.Equal(base.Name, held.Base.Name))
}

// receive adds a chunk to a base, if it is the next. Each replica has a file of its own, so its transfer outlasts another's term.
func (s *Store) receive(replica int, base *wire.Base, chunk *wire.BaseChunk) (received uint64, err error) {
	part := s.path("%d-%x.part", replica, base.Name)
	if err := s.removeAll(fmt.Sprint(replica, "-*.part"), part); err != nil {
		return 0, err
	}
	file, err := os.OpenFile(part, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if received = uint64(size); err != nil {
		return 0, err
	}
	if len(chunk.GetData()) > 0 && chunk.Offset == received {
		if err := s.free.Admit(max(base.Bytes, received) - received); err != nil { // half a base is of no use
			return 0, errors.Join(err, os.Remove(part))
		} else if _, err := file.Write(chunk.Data); err != nil {
			return 0, err
		}
		// A part that a power cut has spoiled fails its reading back. But one flush of all of it would hold up those that orders wait for.
		const flushEvery = 4 << 20
		if received += uint64(len(chunk.Data)); received >= base.Bytes || received/flushEvery != chunk.Offset/flushEvery {
			err = durable.Sync(file)
		}
	}
	if err != nil || received < base.Bytes {
		return received, err
	}
	if !s.whole(base, part) {
		return 0, os.Remove(part)
	}
	return received, s.adopt(base, part)
}

// adopt makes a base the store's, and drops what it makes needless.
func (s *Store) adopt(base *wire.Base, part string) error {
	held, pieces, err := s.state()
	if err != nil || !takes(held, base) { // another run may have begun meanwhile
		return err
	}
	base = proto.CloneOf(base)
	base.RunBytes = held.Last.RunBytes
	path := s.path("%x.base", base.Name)
	if err := durable.Rename(part, path); err != nil {
		return err
	}
	if err := durable.Replace(s.path("base"), msg.Encode(base), 0o600); err != nil {
		return err
	}
	s.mu.Lock()
	s.base = base
	s.mu.Unlock()
	return errors.Join(s.removeAll("*.base", path), s.removeAll("*.part", ""), dropPieces(pieces, base))
}

func (s *Store) removeAll(pattern, but string) error {
	names, err := fs.Glob(os.DirFS(s.dir), pattern)
	for _, name := range names {
		if path := filepath.Join(s.dir, name); path != but {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

// dropPieces drops the log as far as the last whole piece that ends at or before a base.
func dropPieces(from *spool.Spool, base *wire.Base) error {
	var needless spool.Cursor
	for cursor, reached := needless, false; ; {
		pieces, next, err := read(from, cursor, MostBytes)
		if err != nil || next == cursor {
			return errors.Join(err, from.Drop(needless))
		}
		if cursor = next; len(pieces) == 0 {
			continue
		}
		last := pieces[len(pieces)-1]
		ofRun := proto.Equal(last.Run, base.Run)
		if reached = reached || ofRun; reached && (!ofRun || last.End.GetIndex() > base.At.GetIndex()) {
			return from.Drop(needless)
		} else if !last.Unfinished {
			needless = next
		}
	}
}

// Close must come after the last call has returned.
func (s *Store) Close() error {
	if s.pieces == nil {
		return nil
	}
	return s.pieces.Close()
}
