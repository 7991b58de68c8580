// Package logbook is the disk of a satellite or a station: a small state in
// bbolt, and beside it a log that people and auditors read.
//
// It promises that a commit is durable and whole when it returns, and that the
// log gains a commit's lines exactly once if the state has the commit, and not
// at all if it doesn't, wherever the process is killed. A state that is
// corrupt, or another Accord's, is set aside and taken as empty. The log is never rewritten, so it
// can be kept where a wipe or a rollback of the state doesn't reach.
//
// A log that is full becomes the earlier log, in place of the one before. So the
// two have at least the last MaxLogBytes of lines, and take about twice that at most.
package logbook

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/bbolt"

	"accord.example/boreal/internal/platform/durable"
)

// ErrFormat means that the state was written by a program that this one
// doesn't understand. It is left alone.
var ErrFormat = errors.New("unknown disk format")

// MaxLogBytes is the size at which a log is full. It holds weeks of the reference load, and far more than any drill writes.
const MaxLogBytes = 128 << 20

// maxTail is the most commits whose lines the state keeps a copy of, to
// complete a log that lacks its end.
const maxTail = 16

// Config says where a logbook is.
type Config struct {
	StatePath string
	LogPath   string   // empty for no log
	Format    string   // names the layout of the state
	Accord    [32]byte // the charter's fingerprint
	// Earlier has, for each older format that is opened, the function that brings its state up to Format.
	Earlier map[string]func(state map[string][]byte) error
}

// A Logbook is not safe for concurrent use.
type Logbook struct {
	config Config
	db     *bbolt.DB
	lock   *os.File
	log    *logFile
	tail   int
	loose  bool // the log has unsynced lines that the tail has no copy of
}

// Open opens or makes a logbook, and returns its state.
func Open(config Config) (*Logbook, map[string][]byte, error) {
	l := &Logbook{config: config}
	state, err := l.open()
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("opening %s: %w", config.StatePath, err), l.Close())
	}
	return l, state, nil
}

func (l *Logbook) open() (state map[string][]byte, err error) {
	if l.lock, err = lock(l.config.StatePath + ".lock"); err != nil {
		return nil, err
	}
	state, tail, err := read(l.config)
	if other, ok := errors.AsType[otherAccord](err); ok {
		state, tail, err = map[string][]byte{}, nil, setAside(l.config.StatePath, ".accord-"+string(other), err)
	} else if errors.Is(err, errCorrupt) {
		state, tail, err = map[string][]byte{}, nil, setAside(l.config.StatePath, corruptSuffix, err)
	}
	if err != nil {
		return nil, err
	}
	if l.config.LogPath != "" {
		if l.log, err = openLog(l.config.LogPath, tail); err != nil {
			return nil, err
		}
	}
	l.db, err = rewrite(l.config, state)
	return state, err
}

// Commit saves changes to the state, in which a nil value deletes its key, and
// then appends lines to the log. After an error the commit may or may not have
// happened: close the logbook and open it again.
//
// Lines that come with no change don't wait for the disk. They are durable once
// a commit of any other kind returns, even an empty one.
func (l *Logbook) Commit(changes map[string][]byte, lines []byte) error {
	if l.db == nil {
		return fs.ErrClosed
	}
	if l.log == nil {
		lines = nil
	}
	if len(lines) > 0 && l.log.size >= MaxLogBytes {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	if len(changes) == 0 && len(lines) > 0 {
		l.loose = true
	} else if l.loose {
		if err := l.log.sync(); err != nil {
			return err
		}
		l.loose = false
	}
	if len(changes) > 0 {
		if err := update(l.db, func(tx *bbolt.Tx) error { return l.write(tx, changes, lines) }); err != nil {
			return err
		}
	}
	if len(lines) == 0 {
		return nil
	}
	if err := l.log.append(lines); err != nil || l.loose {
		return err
	}
	// The state has a copy of these lines, but that isn't enough: the power cut that loses the
	// log's end may come with the loss of the state's disk.
	return l.log.sync()
}

// rotate makes the log the earlier one, and begins another. The tail goes first, since its offsets are the old log's.
func (l *Logbook) rotate() error {
	if err := l.log.sync(); err != nil {
		return err
	}
	if l.tail > 0 {
		if err := update(l.db, emptyTail); err != nil {
			return err
		}
	}
	l.tail, l.loose = 0, false
	if err := durable.Rename(l.config.LogPath, EarlierPath(l.config.LogPath)); err != nil {
		return err
	}
	next, err := openLog(l.config.LogPath, nil)
	if err != nil {
		return err
	}
	full := l.log
	l.log = next
	return full.file.Close()
}

func (l *Logbook) write(tx *bbolt.Tx, changes map[string][]byte, lines []byte) error {
	if err := put(tx, stateBucket, changes); err != nil {
		return err
	}
	if len(lines) == 0 {
		return nil
	}
	if l.tail == maxTail {
		if err := emptyTail(tx); err != nil {
			return err
		}
		l.tail = 0
	}
	l.tail++
	return put(tx, tailBucket, map[string][]byte{string(binary.BigEndian.AppendUint64(nil, uint64(l.log.size))): lines})
}

// update is db.Update, whose two fsyncs, of the pages and then of the root, are bbolt's own. A trial must slow those too.
func update(db *bbolt.DB, change func(*bbolt.Tx) error) error {
	durable.Delay(2)
	return db.Update(change)
}

// emptyTail leaves the bucket there, since a state without it is taken for corrupt.
func emptyTail(tx *bbolt.Tx) error {
	if err := tx.DeleteBucket(tailBucket); err != nil {
		return err
	}
	return put(tx, tailBucket, nil)
}

// SetAside closes the logbook and renames its state, so that it next opens empty.
func (l *Logbook) SetAside(why error) error {
	return errors.Join(setAside(l.config.StatePath, corruptSuffix, why), l.Close())
}

// Close may be called more than once.
func (l *Logbook) Close() (err error) {
	if l.db != nil {
		err = l.db.Close()
	}
	if l.log != nil {
		err = errors.Join(err, l.log.file.Close())
	}
	if l.lock != nil {
		err = errors.Join(err, l.lock.Close())
	}
	l.db, l.log, l.lock = nil, nil, nil
	return err
}

// lock keeps a second process out, for as long as the file is open.
func lock(path string) (*os.File, error) {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another process is using it: %w", err), file.Close())
	}
	return file, nil
}
