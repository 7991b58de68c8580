// Package spool keeps the newest records of a stream in a folder: as many as fit a room, and all that are younger than some age.
//
// A record survives a loss of power once Append returns. One that is damaged costs only itself, and Read shows where it was.
// A read that fails is an error, and never the end.
package spool

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/durable"
)

const (
	// The room is split into this many files, and the oldest goes when the last is full, unless it is too young.
	files = 16
	// A gap in the files' dates that is over longestStep may be a clock that has jumped ahead.
	longestStep = 48 * time.Hour
	// spareFiles is how many files' worth of the disk a spool that has outgrown its room leaves to the rest of its process.
	spareFiles = 6
	// MaxRecordBytes bounds a record.
	MaxRecordBytes = 1 << 20
)

// ErrFull means that a record could be stored only in the place of others that are too young to go.
var ErrFull = errors.New("the disk is too full for more, and nothing is known to be old enough to be dropped: give it more space")

// Tests replace this with a smaller disk.
var diskUsage = vfs.Default.GetDiskUsage

// A Cursor is a place in a spool: a file's number, and below it 32 bits of offset. 0 is before all records.
type Cursor = uint64

// A Spool is safe for concurrent use.
type Spool struct {
	dir       string
	fileBytes int
	keep      time.Duration
	mostBytes uint64 // see Confine; 0 if it isn't confined

	mu           sync.Mutex // guards the rest
	numbers      []uint64   // of the files, oldest first
	open         *os.File   // the last of them, or nil if the next record needs a new one
	size         int        // of its sound records
	previous     []byte     // see Previous
	last, beyond []byte     // see Last and Beyond
	torn         bool       // see Torn
	idleSince    time.Time  // the last record, or Open, by the monotonic clock
}

// Open reads the spool in dir, which need not exist. It holds roomBytes, which must be under 64 GiB,
// and grows beyond that sooner than drop a record that is younger than keep.
func Open(dir string, roomBytes int, keep time.Duration) (*Spool, error) {
	s := &Spool{dir: dir, fileBytes: roomBytes / files, keep: keep, idleSince: time.Now()}
	entries, err := os.ReadDir(dir)
	if err == nil { // a writer that was killed as it began a file may not have synced its name
		err = syncFolders(s.path(0))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			s.numbers = append(s.numbers, number)
		}
	}
	for i := len(s.numbers) - 1; i >= 0 && s.last == nil; i-- {
		if err := s.load(s.numbers[i], i == len(s.numbers)-1); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

// Confine is for another's records, which must neither fill the disk nor be refused. Beyond its room the spool then grows only to
// mostBytes, and to a quarter of what is left free on its disk. After that it drops its oldest records, however young.
// It must come before any other call.
func (s *Spool) Confine(mostBytes uint64) { s.mostBytes = mostBytes }

// load looks for the last record in one file. The newest file loses most of any torn end, and stays open unless it is damaged before that.
func (s *Spool) load(number uint64, newest bool) error {
	file, err := os.OpenFile(s.path(number), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var beyond []byte
	size, damaged, torn := 0, false, false
	err = walk(file, 0, func(record []byte, end int) bool {
		switch torn = record == nil; {
		case torn:
			damaged = true
		case damaged:
			beyond, size = record, end
		default:
			s.previous, s.last, size = s.last, record, end
		}
		return true
	})
	if s.torn = s.torn || torn; s.beyond == nil {
		s.beyond = beyond
	}
	if err == nil && newest {
		err = cut(file, s.withMark(size)) // which also syncs a record whose writer was killed before it could
	}
	if err != nil || !newest || beyond != nil {
		return errors.Join(err, file.Close())
	}
	s.open, s.size = file, size
	return nil
}

// withMark is the length to which the newest file is cut. One byte of a torn end stays, for the next Open to find, until a record covers it.
func (s *Spool) withMark(soundBytes int) int {
	if s.torn {
		return soundBytes + 1
	}
	return soundBytes
}

func cut(file *os.File, size int) error {
	return errors.Join(file.Truncate(int64(size)), syncFile(file))
}

func (s *Spool) path(number uint64) string { return filepath.Join(s.dir, fmt.Sprintf("%010d", number)) }

// Last returns the record from which the writer should go on, or nil. That is the newest, unless Open found damage: then it is the
// one before the damage, so that the writer adds again what was lost. The caller must not change it.
func (s *Spool) Last() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// Previous returns the record before Last, or nil if Open found none in the same file. The caller must not change it.
func (s *Spool) Previous() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.previous
}

// Beyond returns the newest record that Open found after damage, or nil. The caller must not change it.
func (s *Spool) Beyond() []byte { return s.beyond }

// Torn reports whether the spool ended in damage, and has taken no record since, in this process or an earlier one.
// That may have been a write that never returned, or any number of records that were flushed.
func (s *Spool) Torn() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.torn
}

// Append adds a record, and keeps the slice. After an error the spool is as it was.
func (s *Spool) Append(record []byte) error {
	if len(record) == 0 || len(record) > min(MaxRecordBytes, s.fileBytes-headerBytes) {
		return fmt.Errorf("the spool takes no record of %d bytes", len(record))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil || !s.torn && s.size+headerBytes+len(record) > s.fileBytes { // a mark that was left behind would read as damage
		if err := s.rotate(); err != nil {
			return err
		}
	}
	framed := frame(record)
	_, err := s.open.WriteAt(framed, int64(s.size))
	if err == nil {
		err = syncFile(s.open)
	}
	if err != nil { // the kernel may now show bytes that it will never write, and that the next Open would believe
		return errors.Join(err, s.open.Truncate(int64(s.withMark(s.size))))
	}
	s.previous, s.last, s.size, s.torn, s.idleSince = s.last, record, s.size+len(framed), false, time.Now()
	return nil
}

// rotate begins the next file, and first makes room for it.
func (s *Spool) rotate() error {
	if err := errors.Join(s.closeFile(), durable.MkdirAll(s.dir, 0o700)); err != nil {
		return err
	}
	next := uint64(1)
	if len(s.numbers) > 0 {
		next += s.numbers[len(s.numbers)-1]
	}
	if err := s.makeRoom(); err != nil {
		return err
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

// makeRoom drops the files that are neither young nor within the room.
func (s *Spool) makeRoom() error {
	young, err := s.youngFiles()
	if err != nil {
		return err
	}
	if s.mostBytes > 0 && young >= files {
		usage, err := diskUsage(s.dir)
		if err != nil {
			return err
		}
		young = min(young, int(min(s.mostBytes, usage.AvailBytes/4)/uint64(s.fileBytes))-1)
	}
	for ; len(s.numbers) > max(young, files-1); s.numbers = s.numbers[1:] {
		if err := os.RemoveAll(s.path(s.numbers[0])); err != nil {
			return err
		}
	}
	if len(s.numbers) < files || s.mostBytes > 0 {
		return nil
	}
	usage, err := diskUsage(s.dir)
	if err == nil && usage.AvailBytes < uint64((1+spareFiles)*s.fileBytes) {
		return fmt.Errorf("%s: %w", s.dir, ErrFull)
	}
	return err
}

// youngFiles counts the newest files that may hold a record younger than keep. It doubts the time since the newest was written,
// as far as this process has not seen that pass, and the longest gap since the file in question. More such gaps come of a light load.
func (s *Spool) youngFiles() (young int, _ error) {
	steps, err := s.steps()
	if err != nil || len(steps) == 0 || s.keep == 0 {
		return 0, err
	}
	steps[0] = min(steps[0], max(longestStep, time.Since(s.idleSince)))
	for age, doubted := time.Duration(0), time.Duration(0); young < len(steps); young++ {
		if young > 0 {
			doubted = max(doubted, steps[young]-longestStep)
		}
		if age += steps[young]; age-doubted >= s.keep {
			break
		}
	}
	return young, nil
}

// steps returns, newest first, by how long each file's last write came before the next file's, or before now.
func (s *Spool) steps() (steps []time.Duration, _ error) {
	later := time.Now()
	for _, number := range slices.Backward(s.numbers) {
		written := later // if an operator has moved it away, or its date is wrong
		if info, err := os.Stat(s.path(number)); err == nil && info.ModTime().Before(later) {
			written = info.ModTime()
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		steps, later = append(steps, later.Sub(written)), written
	}
	return steps, nil
}

func (s *Spool) closeFile() (err error) {
	if s.open != nil {
		err, s.open = errors.Join(cut(s.open, s.withMark(s.size)), s.open.Close()), nil
	}
	return err
}

// Drop removes the files that lie wholly before a cursor, however young they are.
func (s *Spool) Drop(before Cursor) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(s.numbers) > 1 && s.numbers[0] < before>>32; s.numbers = s.numbers[1:] {
		if err := os.RemoveAll(s.path(s.numbers[0])); err != nil {
			return err
		}
	}
	return nil
}

// Read returns the records from a cursor on, until they come to enoughBytes, and the cursor after them. At the end there are none.
// A nil record stands for a stretch that is damaged.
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
		size := int64(math.MaxUint32)
		if s.open != nil && number == s.numbers[len(s.numbers)-1] {
			size = int64(s.size)
		}
		err = walk(io.NewSectionReader(file, 0, size), int(uint32(max(from, number<<32))), func(record []byte, end int) bool {
			records, enoughBytes, next = append(records, record), enoughBytes-len(record), number<<32|uint64(end)
			return enoughBytes > 0
		})
		if err := errors.Join(err, file.Close()); err != nil || len(records) > 0 {
			return records, next, err
		}
	}
	return nil, from, nil
}

// Before returns the record of some size that ends at a cursor, or nil if there is none.
func (s *Spool) Before(end Cursor, size int) ([]byte, error) {
	records, next, err := s.Read(end-uint64(headerBytes+size), 1)
	if len(records) != 1 || next != end {
		return nil, err
	}
	return records[0], nil
}

// End returns the cursor after the newest record, or 0 if no file is open for more.
func (s *Spool) End() Cursor {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		return 0
	}
	return s.numbers[len(s.numbers)-1]<<32 | uint64(s.size)
}

// Close releases the open file.
func (s *Spool) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closeFile()
}
