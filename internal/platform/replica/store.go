package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	storedisk "accord.example/boreal/internal/platform/store/disk"
)

// stores opens Pebble stores in one folder, all behind one fuse.
type stores struct {
	fs     vfs.FS
	logFS  vfs.FS // the same files, for the log, whose syncs every order waits for
	dir    string
	fuse   *storedisk.Fuse
	logger *slog.Logger

	readOnly bool
}

func newStores(fs vfs.FS, dir string, logger *slog.Logger) stores {
	fuse := storedisk.NewFuse()
	return stores{fuse.Guard(storedisk.Frugal(fs)), fuse.Guard(storedisk.Paved(storedisk.Frugal(fs))), dir, fuse, logger, false}
}

func (s stores) path(name string) string { return s.fs.PathJoin(s.dir, name) }

func (s stores) options() *pebble.Options {
	return &pebble.Options{
		FS:                 s.fs,
		ReadOnly:           s.readOnly,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             storedisk.LibraryLog{To: s.logger},
		// Reads slow down when compaction lags, but a stalled write would stall the nation.
		L0StopWritesThreshold:       1000,
		MemTableStopWritesThreshold: 4,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.fuse.Blow(fmt.Errorf("%w: %s: %v", ErrCorrupt, info.Path, info.Details))
			},
			BackgroundError: s.fuse.OnBackgroundError(s.logger),
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) { s.logger.Warn("the disk can't keep up", "why", info.Reason) },
		},
	}
}

// logOptions suit entries that are written in order, seldom read and soon dropped: compacting them is wasted work.
func (s stores) logOptions() *pebble.Options {
	options := s.options()
	options.FS = s.logFS
	options.MemTableSize = 16 << 20
	options.CacheSize = 8 << 20
	options.L0CompactionThreshold = 64
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// stateOptions suit small keys in random order, and lookups that mostly miss. The cache's size counts the memtables.
func (s stores) stateOptions() *pebble.Options {
	options := s.options()
	options.MemTableSize = 16 << 20 // a restart replays up to four
	options.CacheSize = 160 << 20
	options.Merger = storedisk.Adder
	options.WALBytesPerSync = 1 << 20 // or the log's next fsync may queue behind a whole memtable's worth
	options.LBaseMaxBytes = 256 << 20
	options.TargetFileSizes[0] = 8 << 20
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 2 }
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	return options
}

func (s stores) open(name string, options *pebble.Options) (*pebble.DB, error) {
	options.ErrorIfNotExists = true
	return storedisk.Open(s.path(name), options)
}

// create makes a store, fills it and closes it. When it returns nil, the store is on disk.
// Nothing names the store until then, so one round of syncs at the end takes the place of Pebble's long series.
func (s stores) create(name string, options *pebble.Options, fill func(*pebble.DB) error) error {
	options.FS = storedisk.AroundSyncs(options.FS, func(func() error) error { return nil })
	db, err := storedisk.Open(s.path(name), options)
	if err == nil {
		if err = fill(db); err == nil {
			err = db.Flush()
		}
		s.close(db)
	}
	if err == nil {
		err = errors.Join(storedisk.SyncFolder(s.fs, s.path(name)), syncDir(s.fs, s.dir))
	}
	if blown := s.fuse.Err(); blown != nil {
		return blown
	}
	if err != nil {
		s.remove(name)
	}
	return err
}

func (s stores) close(db *pebble.DB) {
	if err := db.Close(); err != nil {
		s.logger.Warn("a store didn't close cleanly", "error", err)
	}
}

// remove deletes a store that isn't needed. If it can't, the next start tries again.
func (s stores) remove(name string) {
	if err := s.fs.RemoveAll(s.path(name)); err != nil {
		s.logger.Warn("an unused store wasn't removed", "error", err)
	}
}

func syncDir(fs vfs.FS, name string) error {
	dir, err := fs.OpenDir(name)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// appliedKey holds the position of the last entry that a state has applied.
var appliedKey = []byte("\x00applied")

func readApplied(db *pebble.DB) (position, error) {
	value, closer, err := db.Get(appliedKey)
	if err != nil {
		return position{}, fmt.Errorf("read the applied index: %w", err)
	}
	defer closer.Close()
	if len(value) != 16 {
		return position{}, fmt.Errorf("the applied index has %d bytes", len(value))
	}
	return position{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}, nil
}

// A state is the machine's store. Its last user closes it, so a backup can outlast a snapshot that replaces it.
type state struct {
	stores   stores
	name     string
	db       *pebble.DB
	opened   position // what it had applied then
	users    atomic.Int32
	replaced atomic.Bool
}

func (s stores) openState(name string) (*state, error) {
	db, err := s.open(name, s.stateOptions())
	if err != nil {
		return nil, err
	}
	opened := &state{stores: s, name: name, db: db}
	opened.users.Store(1)
	opened.opened, err = readApplied(db)
	if err = errors.Join(err, storedisk.CheckTallies(db)); err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

func (s *state) release() {
	if s.users.Add(-1) > 0 {
		return
	}
	s.stores.close(s.db)
	if s.replaced.Load() {
		s.stores.remove(s.name)
	}
}
