// Package logstore is a keeper's end of a nation's log: one whole base, and the pieces of the log that follow it.
//
// What Hold has answered for is on the disk. A base is replaced only by one that has been read back from the disk, whole, and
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

	mu     sync.Mutex
	pieces *spool.Spool // nil until it has been opened
	last   *wire.LogPiece
	base   *wire.Base
}

// New returns the store in a folder, which need not exist.
func New(dir string, free headroom.Gauge) *Store {
	return &Store{dir: dir, free: free, spoolBytes: 64 << 20}
}

// GiveWay empties the store whenever its disk runs short, until ctx ends. A former keeper is called no more, so Hold can't do that.
func (s *Store) GiveWay(ctx context.Context) {
	const lookEvery = 10 * time.Second // in which the copy can grow by 80 MiB at most
	clock.Every(ctx, lookEvery, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if _, err := os.Stat(s.dir); err != nil || !s.free.Short() {
			return
		}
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
		last.Sealed, s.last = nil, last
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

// Hold serves the method of that name, for one of the nation's replicas.
func (s *Store) Hold(replica int, offer *wire.LogOffer) (_ *wire.LogHolding, err error) {
	defer s.mu.Unlock()
	if err := s.lock(); err != nil {
		return nil, err
	}
	if piece := offer.Piece; piece != nil && piece.Follows == s.last.GetId() {
		if err := s.free.Admit(uint64(piece.SizeVT())); err != nil {
			return nil, err
		} else if err := s.pieces.Append(msg.Encode(piece)); err != nil {
			return nil, err
		}
		s.last = proto.CloneOf(piece)
		s.last.Sealed = nil
	}
	var received uint64
	if base := offer.Base; base != nil && s.takes(base) {
		received, err = s.receive(replica, base, offer.Chunk)
	}
	return &wire.LogHolding{Last: s.last, Base: s.base, Received: received}, err
}

// takes reports whether a base would be a better one than the store has. So a deposed leader can't bring back an older.
func (s *Store) takes(base *wire.Base) bool {
	run := s.last.GetRun()
	return len(base.Name) == sha256.Size && run != nil && proto.Equal(base.Run, run) && base.At.GetIndex() >= run.From &&
		(!proto.Equal(s.base.GetRun(), run) || base.At.GetIndex() >= s.base.At.GetIndex() && !bytes.Equal(base.Name, s.base.Name))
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
		if received += uint64(len(chunk.Data)); received >= base.Bytes {
			err = durable.Sync(file) // only now, since a part that a power cut has spoiled fails its reading back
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
	base = proto.CloneOf(base)
	base.RunBytes = s.last.RunBytes
	path := s.path("%x.base", base.Name)
	if err := durable.Rename(part, path); err != nil {
		return err
	}
	if err := durable.Replace(s.path("base"), msg.Encode(base), 0o600); err != nil {
		return err
	}
	s.base = base
	return errors.Join(s.removeAll("*.base", path), s.removeAll("*.part", ""), s.dropPieces())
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

// dropPieces drops the log as far as the last whole piece that ends at or before the base.
func (s *Store) dropPieces() error {
	var needless spool.Cursor
	for cursor := needless; ; {
		pieces, next, err := s.read(cursor, MostBytes)
		if err != nil || next == cursor {
			return errors.Join(err, s.pieces.Drop(needless))
		}
		if cursor = next; len(pieces) == 0 {
			continue
		}
		if last := pieces[len(pieces)-1]; proto.Equal(last.Run, s.base.Run) && last.End.GetIndex() > s.base.At.GetIndex() {
			return s.pieces.Drop(needless)
		} else if !last.Unfinished {
			needless = next
		}
	}
}

// read leaves out what is damaged. Whoever rebuilds a ledger finds the gap by the digests.
func (s *Store) read(cursor spool.Cursor, enoughBytes int) (pieces []*wire.LogPiece, next spool.Cursor, err error) {
	records, next, err := s.pieces.Read(cursor, min(max(enoughBytes, 1), MostBytes))
	for _, record := range records {
		if piece := new(wire.LogPiece); record != nil && piece.UnmarshalVT(record) == nil {
			pieces = append(pieces, piece)
		}
	}
	return pieces, next, err
}

// ReadLog serves the method of that name.
func (s *Store) ReadLog(from *wire.LogCursor) (*wire.LogPieces, error) {
	defer s.mu.Unlock()
	if err := s.lock(); err != nil {
		return nil, err
	}
	pieces, next, err := s.read(from.Cursor, int(from.EnoughBytes))
	return &wire.LogPieces{Pieces: pieces, Cursor: next}, err
}

// ReadBase serves the method of that name. At the base's end the chunk is empty.
func (s *Store) ReadBase(wanted *wire.BaseRange) (*wire.BaseChunk, error) {
	defer s.mu.Unlock()
	if err := s.lock(); err != nil {
		return nil, err
	}
	if s.base == nil || !bytes.Equal(wanted.Name, s.base.Name) {
		return nil, ErrReplaced
	}
	file, err := os.Open(s.path("%x.base", s.base.Name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, int64(min(wanted.Offset, s.base.Bytes)), int64(min(wanted.MostBytes, MostBytes))))
	return &wire.BaseChunk{Offset: wanted.Offset, Data: data}, err
}

// Close must come after the last call has returned.
func (s *Store) Close() error {
	if s.pieces == nil {
		return nil
	}
	return s.pieces.Close()
}
