// Package spool keeps the newest records of a stream in a folder of bounded size.
//
// A record survives the end of the process once Append returns, and a loss of power syncWithin later. One that is
// damaged is never returned, and costs only the rest of its file.
package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/durable"
)

const (
	// The room is split into this many files, and the oldest goes when the last is full.
	files      = 16
	syncWithin = 2 * time.Second
	// A record comes after its length and its checksum.
	headerBytes = 8
	// MaxRecordBytes bounds a record.
	MaxRecordBytes = 1 << 20
)

// A Cursor is a place in a spool: a file's number, and below it 32 bits of offset. 0 is before all records.
type Cursor = uint64

// A Spool is safe for concurrent use.
type Spool struct {
	dir       string
	fileBytes int

	mu      sync.Mutex // guards the rest
	numbers []uint64   // of the files, oldest first
	open    *os.File   // the last of them, or nil if the next record needs a new one
	size    int        // of its sound records
	last    []byte
	syncing *time.Timer // nil while all is synced
}

// Open reads the spool in dir, which need not exist. It holds up to roomBytes, which must be under 64 GiB.
func Open(dir string, roomBytes int) (*Spool, error) {
	s := &Spool{dir: dir, fileBytes: roomBytes / files}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			s.numbers = append(s.numbers, number)
		}
	}
	for i := len(s.numbers) - 1; i >= 0 && s.last == nil; i-- {
		file, err := os.OpenFile(s.path(s.numbers[i]), os.O_RDWR, 0)
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		size := 0
		for record := readAt(file, 0); record != nil; record = readAt(file, size) {
			s.last, size = record, size+headerBytes+len(record)
		}
		if s.open == nil {
			s.open, s.size, err = file, size, file.Truncate(int64(size))
		} else {
			err = file.Close()
		}
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

func (s *Spool) path(number uint64) string { return filepath.Join(s.dir, fmt.Sprintf("%010d", number)) }

// readAt returns nil if no sound record begins at the offset.
func readAt(file *os.File, offset int) []byte {
	var header [headerBytes]byte
	if _, err := file.ReadAt(header[:], int64(offset)); err != nil {
		return nil
	}
	size := binary.BigEndian.Uint32(header[:])
	if size == 0 || size > MaxRecordBytes {
		return nil
	}
	record := make([]byte, size)
	if _, err := file.ReadAt(record, int64(offset+headerBytes)); err != nil || crc32.ChecksumIEEE(record) != binary.BigEndian.Uint32(header[4:]) {
		return nil
	}
	return record
}

// Last returns the newest record, or nil. The caller must not change it.
func (s *Spool) Last() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// Append adds a record, and keeps the slice.
func (s *Spool) Append(record []byte) error {
	if len(record) == 0 || len(record) > min(MaxRecordBytes, s.fileBytes-headerBytes) {
		return fmt.Errorf("the spool takes no record of %d bytes", len(record))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil || s.size+headerBytes+len(record) > s.fileBytes {
		if err := s.rotate(); err != nil {
			return err
		}
	}
	framed := binary.BigEndian.AppendUint32(make([]byte, 0, headerBytes+len(record)), uint32(len(record)))
	framed = append(binary.BigEndian.AppendUint32(framed, crc32.ChecksumIEEE(record)), record...)
	if _, err := s.open.WriteAt(framed, int64(s.size)); err != nil {
		return err
	}
	s.last, s.size = record, s.size+len(framed)
	if s.syncing == nil {
		s.syncing = time.AfterFunc(syncWithin, s.sync)
	}
	return nil
}

func (s *Spool) sync() {
	s.mu.Lock()
	file := s.open
	s.syncing = nil
	s.mu.Unlock()
	_ = file.Sync() // one that was closed meanwhile was synced first
}

// rotate begins the next file, and first makes room for it.
func (s *Spool) rotate() error {
	if err := errors.Join(s.closeFile(), os.MkdirAll(s.dir, 0o700)); err != nil {
		return err
	}
	next := uint64(1)
	if len(s.numbers) > 0 {
		next += s.numbers[len(s.numbers)-1]
	}
	for ; len(s.numbers) >= files; s.numbers = s.numbers[1:] {
		if err := os.RemoveAll(s.path(s.numbers[0])); err != nil {
			return err
		}
	}
	if err := durable.Replace(s.path(next), nil, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(s.path(next), os.O_RDWR, 0)
	if err == nil {
		s.open, s.size, s.numbers = file, 0, append(s.numbers, next)
	}
	return err
}

func (s *Spool) closeFile() (err error) {
	if s.open != nil {
		err, s.open = errors.Join(s.open.Sync(), s.open.Close()), nil
	}
	return err
}

// Read returns the records from a cursor on, until they come to enoughBytes, and the cursor after them. At the end there are none.
func (s *Spool) Read(from Cursor, enoughBytes int) (records [][]byte, next Cursor, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, number := range s.numbers {
		if number < from>>32 {
			continue
		}
		file, err := os.Open(s.path(number))
		if err != nil {
			return nil, 0, err
		}
		for next = max(from, number<<32); enoughBytes > 0; {
			record := readAt(file, int(uint32(next)))
			if record == nil {
				break
			}
			records, enoughBytes, next = append(records, record), enoughBytes-len(record), next+uint64(headerBytes+len(record))
		}
		if err := file.Close(); err != nil || len(records) > 0 {
			return records, next, err
		}
	}
	return nil, from, nil
}

// Close syncs and releases the open file.
func (s *Spool) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.syncing != nil {
		s.syncing.Stop()
	}
	return s.closeFile()
}
