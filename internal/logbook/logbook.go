// Package logbook is the disk of a satellite or a station: a small state in
// bbolt, and beside it a log that people and auditors read.
//
// It promises that a commit is durable and whole when it returns, and that the
// log gains a commit's lines exactly once if the state has the commit, and not
// at all if it doesn't, wherever the process is killed. A state that is
// corrupt is set aside and taken as empty. The log is never rewritten, so it
// can be kept where a wipe or a rollback of the state doesn't reach.
package logbook

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
)

var (
	// ErrFormat means that the state was written by a program that this one
	// doesn't understand. It is left alone.
	ErrFormat = errors.New("unknown disk format")

	errCorrupt = errors.New("the disk is corrupt")
)

var (
	stateBucket = []byte("state")
	// The tail holds the lines that the log may not have yet, by their offset
	// in it. That spares each commit a second file to sync.
	tailBucket  = []byte("tail")
	labelBucket = []byte("label")
	formatKey   = []byte("format")
)

// maxTail is how many commits pass between syncs of the log.
const maxTail = 16

// Config says where a logbook is.
type Config struct {
	StatePath string
	LogPath   string // empty for no log
	Format    string // names the layout of the state
}

// A Logbook is not safe for concurrent use.
type Logbook struct {
	config Config
	db     *bbolt.DB
	file   *os.File // db's own
	log    *logFile
	tail   int
}

// Open opens or makes a logbook, and returns its state.
func Open(config Config) (*Logbook, map[string][]byte, error) {
	l := &Logbook{config: config}
	state, err := l.open()
	if errors.Is(err, errCorrupt) {
		if err = l.SetAside(err); err == nil {
			state, err = l.open()
		}
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("opening %s: %w", config.StatePath, err), l.Close())
	}
	return l, state, nil
}

func (l *Logbook) open() (map[string][]byte, error) {
	var state, tail map[string][]byte
	err := l.guard(func() error {
		if err := l.openState(); err != nil {
			return err
		}
		return l.db.Update(func(tx *bbolt.Tx) (err error) {
			if err := l.label(tx); err != nil {
				return err
			}
			if state, err = readBucket(tx, stateBucket); err != nil {
				return err
			}
			tail, err = readBucket(tx, tailBucket)
			return err
		})
	})
	if err != nil || l.config.LogPath == "" {
		return state, err
	}
	if l.log, err = openLog(l.config.LogPath); err != nil {
		return nil, err
	}
	for _, offset := range slices.Sorted(maps.Keys(tail)) {
		if err := l.log.complete(int64(binary.BigEndian.Uint64([]byte(offset))), tail[offset]); err != nil {
			return nil, err
		}
	}
	l.tail = maxTail // the next commit starts a new one
	return state, nil
}

func (l *Logbook) openState() error {
	folder := filepath.Dir(l.config.StatePath)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	var err error
	l.db, err = bbolt.Open(l.config.StatePath, 0o600, &bbolt.Options{
		Timeout: 2 * time.Second,
		OpenFile: func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
			l.file, err = os.OpenFile(name, flag, mode)
			return l.file, err
		},
	})
	switch {
	case err == nil:
		return syncFolder(folder)
	case errors.Is(err, bbolterrors.ErrTimeout):
		return errors.New("another process is using it")
	case errors.As(err, new(*fs.PathError)) || errors.As(err, new(syscall.Errno)):
		return err // the disk is failing, which says nothing of what is on it
	}
	return fmt.Errorf("%w: %w", errCorrupt, err)
}

func (l *Logbook) label(tx *bbolt.Tx) error {
	label, err := readBucket(tx, labelBucket)
	if err != nil {
		return err
	}
	if format, ok := label[string(formatKey)]; ok && string(format) != l.config.Format {
		return fmt.Errorf("%w: it is %q and this program reads %q; run the version that wrote it", ErrFormat, format, l.config.Format)
	}
	return put(tx.Bucket(labelBucket), formatKey, []byte(l.config.Format))
}

// Commit saves changes to the state, in which a nil value deletes its key, and
// then appends lines to the log. After an error the commit may or may not have
// happened: close the logbook and open it again.
func (l *Logbook) Commit(changes map[string][]byte, lines []byte) error {
	if l.db == nil {
		return fs.ErrClosed
	}
	if l.log == nil {
		lines = nil
	}
	if len(changes) > 0 {
		newTail := l.tail >= maxTail
		if newTail {
			if err := l.log.file.Sync(); err != nil {
				return err
			}
			l.tail = 0
		}
		err := l.guard(func() error {
			return l.db.Update(func(tx *bbolt.Tx) error { return l.write(tx, changes, lines, newTail) })
		})
		if errors.Is(err, errCorrupt) {
			return errors.Join(err, l.SetAside(err))
		} else if err != nil {
			return err
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return l.log.append(lines)
}

func (l *Logbook) write(tx *bbolt.Tx, changes map[string][]byte, lines []byte, newTail bool) error {
	state := tx.Bucket(stateBucket)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if err := put(state, []byte(key), changes[key]); err != nil {
			return err
		}
	}
	if newTail {
		if err := tx.DeleteBucket(tailBucket); err != nil {
			return err
		}
	}
	tail, err := tx.CreateBucketIfNotExists(tailBucket)
	if err != nil || len(lines) == 0 {
		return err
	}
	l.tail++
	return put(tail, binary.BigEndian.AppendUint64(nil, uint64(l.log.size)), lines)
}

// SetAside closes the logbook and renames its state, so that it next opens empty.
func (l *Logbook) SetAside(why error) error {
	aside := l.config.StatePath + ".corrupt"
	slog.Error("setting a disk aside, and carrying on without it", "to", aside, "why", why)
	_ = l.Close() // it is broken already
	return os.Rename(l.config.StatePath, aside)
}

// Close may be called more than once.
func (l *Logbook) Close() (err error) {
	if l.db != nil {
		err = l.db.Close()
	}
	if l.log != nil {
		err = errors.Join(err, l.log.file.Close())
	}
	l.db, l.log = nil, nil
	return err
}

// guard turns the ways in which bbolt meets a bad page, a panic or a fault in
// its mapping, into an error.
func (l *Logbook) guard(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			l.db = nil // it may still hold its own locks
			err = errors.Join(fmt.Errorf("%w: %v", errCorrupt, cause), l.file.Close())
		}
	}()
	return use()
}

// bbolt has checksums only for its first two pages, so each value ends in one.
func checksum(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value))
}

func put(bucket *bbolt.Bucket, key, value []byte) error {
	if value == nil {
		return bucket.Delete(key)
	}
	return bucket.Put(key, slices.Concat(value, checksum(key, value)))
}

func readBucket(tx *bbolt.Tx, name []byte) (map[string][]byte, error) {
	bucket, err := tx.CreateBucketIfNotExists(name)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	values := map[string][]byte{}
	var last []byte
	return values, bucket.ForEach(func(key, stored []byte) error {
		end := len(stored) - crc32.Size
		if end < 0 || bytes.Compare(key, last) <= 0 || !bytes.Equal(stored[end:], checksum(key, stored[:end])) {
			return fmt.Errorf("%w: a record in %s fails its checksum", errCorrupt, name)
		}
		values[string(key)], last = bytes.Clone(stored[:end]), key
		return nil
	})
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
