package logstore

import (
	"bytes"
	"io"
	"os"
	"slices"

	"accord.example/boreal/internal/platform/spool"
	"accord.example/boreal/internal/wire"
)

// read leaves out what is damaged. Whoever rebuilds a ledger finds the gap by the digests.
func read(from *spool.Spool, cursor spool.Cursor, enoughBytes int) (pieces []*wire.LogPiece, next spool.Cursor, err error) {
	records, next, err := from.Read(cursor, min(max(enoughBytes, 1), MostBytes))
	for _, record := range records {
		if piece := new(wire.LogPiece); record != nil && piece.UnmarshalVT(record) == nil {
			pieces, piece.Earlier = append(append(pieces, piece.Earlier...), piece), nil
		}
	}
	return pieces, next, err
}

// ReadLog serves the method of that name. It returns no piece if it has passed over many, or is at the end.
func (s *Store) ReadLog(from *wire.LogCursor) (*wire.LogPieces, error) {
	const mostPassed = 32 << 20
	_, pieces, err := s.state()
	found, enoughBytes := &wire.LogPieces{Cursor: from.Cursor}, min(max(int(from.EnoughBytes), 1<<10), MostBytes)
	for passed := 0; err == nil && len(found.Pieces) == 0 && passed < mostPassed; passed += enoughBytes {
		before := found.Cursor
		if found.Pieces, found.Cursor, err = read(pieces, before, enoughBytes); found.Cursor == before {
			break
		}
		found.Pieces = slices.DeleteFunc(found.Pieces, func(p *wire.LogPiece) bool { return max(p.Through, p.End.GetIndex()) <= from.After })
	}
	return found, err
}

// ReadBase serves the method of that name. At the base's end the chunk is empty.
func (s *Store) ReadBase(wanted *wire.BaseRange) (*wire.BaseChunk, error) {
	s.files.Lock()
	defer s.files.Unlock()
	held, _, err := s.state()
	if err != nil {
		return nil, err
	} else if held.Base == nil || !bytes.Equal(wanted.Name, held.Base.Name) {
		return nil, ErrReplaced
	}
	file, err := os.Open(s.path("%x.base", held.Base.Name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, int64(min(wanted.Offset, held.Base.Bytes)), int64(min(wanted.MostBytes, MostBytes))))
	return &wire.BaseChunk{Offset: wanted.Offset, Data: data}, err
}
