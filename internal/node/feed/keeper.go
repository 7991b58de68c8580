package feed

import (
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
)

// These keep a disk that spoils every mirror from flooding the log and the links.
const (
	renewEvery     = 30 * time.Second
	renewalsAtOnce = 3
	reopenEvery    = 5 * time.Second // while no mirror can be made, so that nothing is fetched
)

// ErrMirrorDamaged lasts from when damage is found until the mirror has been emptied.
var ErrMirrorDamaged = errors.New("this replica's mirror is damaged or can't be written, and is being replaced")

// A keeper lends the mirror for as long as its disk is sound, and then replaces it.
type keeper struct {
	files   vfs.FS
	dir     string
	charter *charter.Charter
	log     *slog.Logger

	damaged atomic.Bool
	renewed atomic.Bool // at least once
	alarm   clock.Bell  // rung once for each mirror that proves damaged
	stall   stallDetector

	mu     sync.RWMutex // shared while the mirror is lent
	lock   io.Closer    // nil if the disk has yet to allow one
	db     *pebble.DB   // nil if a new one could not be made
	mirror *mirror.Mirror
}

// open fails only if the mirror is another process's. Any other trouble condemns
// the mirror, and the replica does without it.
func (k *keeper) open(distrust bool) error {
	var err error
	if k.lock == nil {
		k.lock, err = lockMirror(k.dir)
	}
	if errors.Is(err, errInUse) {
		return err
	}
	if err == nil && distrust {
		err = emptyMirror(k.dir)
	}
	if err == nil {
		k.db, err = openMirror(k.files, k.dir, k.charter, k.log, k.condemn)
	}
	if err != nil {
		k.condemn(err)
		return nil
	}
	defer k.catch()
	k.mirror = mirror.New(k.charter, disk.Reader(k.db), k.stall.watch(saver(k.db)))
	return nil
}

// close waits for those who have the mirror. Later callers are told that it is damaged.
func (k *keeper) close() (err error) {
	k.mu.Lock()
	if !k.damaged.Swap(true) {
		err, k.db = k.db.Close(), nil
	}
	k.mu.Unlock()
	k.discard()
	if k.lock != nil {
		err = errors.Join(err, k.lock.Close())
	}
	return err
}

// lend calls use with the mirror, or returns ErrMirrorDamaged. It never waits for the mirror to be
// replaced, because orders may be waiting for the caller.
func (k *keeper) lend(use func(*pebble.DB, *mirror.Mirror)) error {
	if !k.mu.TryRLock() {
		return ErrMirrorDamaged
	}
	defer k.mu.RUnlock()
	if !k.damaged.Load() {
		func() {
			defer k.catch()
			use(k.db, k.mirror)
		}()
	}
	if k.damaged.Load() {
		return ErrMirrorDamaged
	}
	return nil
}

// catch must be deferred. It recovers from a store's panic, and condemns the mirror. Any other
// panic is a bug, and goes on.
func (k *keeper) catch() {
	cause := recover()
	if err, ok := cause.(error); ok && errors.Is(err, store.ErrDamaged) {
		k.condemn(err)
	} else if cause != nil {
		panic(cause)
	}
}

func (k *keeper) condemn(cause error) {
	if !k.damaged.Swap(true) {
		k.log.Error("the mirror is damaged, and will be fetched again", "error", cause.Error())
		k.alarm.Ring()
	}
}

// discard gives up a damaged mirror, and its room on the disk, which the ledger may need.
func (k *keeper) discard() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.db != nil {
		_ = k.db.Close()       // it may well complain, and nothing in it is kept
		_ = emptyMirror(k.dir) // renew tries again
		k.db = nil
	}
}

// renew puts an empty mirror in the place of a discarded one. If it can't, the alarm rings again.
func (k *keeper) renew() (made bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.renewed.Store(true)
	k.damaged.Store(false)
	if err := k.open(true); err != nil {
		k.condemn(err)
	}
	return k.db != nil
}

// weigh returns how much of the disk a nation's claims fill.
func (k *keeper) weigh(nation int) (takenBytes uint64, err error) {
	damaged := k.lend(func(db *pebble.DB, m *mirror.Mirror) {
		for _, prefix := range m.Prefixes(nation) {
			bytes, failed := db.EstimateDiskUsage(prefix, store.PrefixEnd(prefix))
			takenBytes, err = takenBytes+bytes, errors.Join(err, failed)
		}
	})
	return takenBytes, errors.Join(damaged, err)
}
