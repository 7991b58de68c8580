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
	recreateEvery = 30 * time.Second
	recreateBurst = 3
)

// ErrMirrorDamaged lasts from when damage is found until the mirror has been emptied.
var ErrMirrorDamaged = errors.New("this replica's mirror is damaged or can't be written, and is being replaced")

// A mirrorStore owns the mirror and its database. It gives access while the disk is sound, and replaces
// the mirror with an empty one when it is damaged.
type mirrorStore struct {
	files   vfs.FS
	dir     string
	charter atomic.Pointer[charter.Charter]
	nation  int
	log     *slog.Logger

	damaged  atomic.Bool
	onDamage clock.Bell // rung once for each mirror that proves damaged

	mu     sync.RWMutex // held for reading while the mirror is in use
	lock   io.Closer    // nil if the disk has yet to allow one
	db     *pebble.DB   // nil if a new one could not be made
	mirror *mirror.Mirror
}

// open fails only if the mirror is another process's. Any other trouble marks the mirror as damaged, and
// the replica does without it.
func (k *mirrorStore) open(distrust bool) error {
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
		k.db, err = openMirror(k.files, k.dir, k.charter.Load(), k.log, k.markDamaged)
	}
	if err != nil {
		k.markDamaged(err)
		return nil
	}
	defer k.recoverDamage()
	k.mirror = mirror.New(k.charter.Load(), k.nation, disk.Reader(k.db), mirrorWriter(k.db))
	return nil
}

// amend passes a new edition of the charter to the mirror. It waits for one that is being replaced,
// since that may have been opened with the previous edition.
func (k *mirrorStore) amend(c *charter.Charter) {
	k.charter.Store(c)
	k.mu.RLock()
	defer k.mu.RUnlock()
	if !k.damaged.Load() {
		defer k.recoverDamage()
		k.mirror.Amend(c)
	}
}

func (k *mirrorStore) close() (err error) {
	if k.damaged.Load() {
		k.discard()
	} else {
		err = k.db.Close()
	}
	if k.lock != nil {
		err = errors.Join(err, k.lock.Close())
	}
	return err
}

// with calls use with the mirror, or returns ErrMirrorDamaged. It never waits for the mirror to be
// replaced, because orders may be waiting for the caller.
func (k *mirrorStore) with(use func(*pebble.DB, *mirror.Mirror)) error {
	if !k.mu.TryRLock() {
		return ErrMirrorDamaged
	}
	defer k.mu.RUnlock()
	if !k.damaged.Load() {
		func() {
			defer k.recoverDamage()
			use(k.db, k.mirror)
		}()
	}
	if k.damaged.Load() {
		return ErrMirrorDamaged
	}
	return nil
}

// recoverDamage must be deferred. It recovers from a store's panic, and marks the mirror as damaged. Any
// other panic is a bug, and goes on.
func (k *mirrorStore) recoverDamage() {
	cause := recover()
	if err, ok := cause.(error); ok && errors.Is(err, store.ErrDamaged) {
		k.markDamaged(err)
	} else if cause != nil {
		panic(cause)
	}
}

func (k *mirrorStore) markDamaged(cause error) {
	if !k.damaged.Swap(true) {
		k.log.Error("the mirror is damaged, and will be fetched again", "error", cause.Error())
		k.onDamage.Ring()
	}
}

// discard gives up a damaged mirror, and its room on the disk, which the ledger may need.
func (k *mirrorStore) discard() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.db != nil {
		_ = k.db.Close()       // it may well complain, and nothing in it is kept
		_ = emptyMirror(k.dir) // recreate tries again
		k.db = nil
	}
}

// recreate puts an empty mirror in the place of a discarded one. If it can't, onDamage rings again.
func (k *mirrorStore) recreate() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.damaged.Store(false)
	if err := k.open(true); err != nil {
		k.markDamaged(err)
	}
}

// diskUsage returns how much of the disk a nation's claims fill.
func (k *mirrorStore) diskUsage(nation int) (takenBytes uint64, err error) {
	damaged := k.with(func(db *pebble.DB, m *mirror.Mirror) {
		for _, prefix := range m.Prefixes(nation) {
			bytes, failed := db.EstimateDiskUsage(prefix, store.PrefixEnd(prefix))
			takenBytes, err = takenBytes+bytes, errors.Join(err, failed)
		}
	})
	return takenBytes, errors.Join(damaged, err)
}
