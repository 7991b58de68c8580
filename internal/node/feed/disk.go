package feed

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
)

const (
	// labelFile says whose mirror a folder holds. Without it, the folder is emptied.
	labelFile    = "label"
	claimsFolder = "claims"
)

var errInUse = errors.New("another process is using the mirror")

// lockMirror keeps a second process from taking a mirror in use for a damaged one.
func lockMirror(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, "lock"))
	if _, unwritable := errors.AsType[*fs.PathError](err); err != nil && !unwritable {
		return nil, fmt.Errorf("%w in %s: %w", errInUse, dir, err)
	}
	return lock, err
}

// emptyMirror takes the label off first, so that a crash leaves no half of a mirror.
func emptyMirror(dir string) error {
	if err := os.Remove(filepath.Join(dir, labelFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(filepath.Join(dir, claimsFolder))
}

// openMirror opens the mirror's database. All in it can be fetched again, so
// one that is damaged, or of another layout or Accord, is replaced by an empty one.
// Damage that shows later is told to damaged, and so is any write that fails:
// Pebble would panic over that, or wait for the disk for ever.
func openMirror(files vfs.FS, dir string, c *charter.Charter, log *slog.Logger, damaged func(error)) (*pebble.DB, error) {
	labelPath := filepath.Join(dir, labelFile)
	labelOf := func(layout int) string {
		return fmt.Sprintf("mirror layout %d of Accord %x\n", layout, c.Fingerprint())
	}
	label := labelOf(mirror.Layout)
	open := func(exists bool) (*pebble.DB, error) {
		fuse := disk.NewFuse()
		fuse.OnBlow = damaged
		return disk.Open(filepath.Join(dir, claimsFolder), &pebble.Options{
			FS:                    fuse.Guard(disk.Hasty(disk.Frugal(files))),
			ErrorIfNotExists:      exists,
			CacheSize:             48 << 20, // which counts two memtables
			MemTableSize:          16 << 20,
			L0StopWritesThreshold: 64,
			FormatMajorVersion:    pebble.FormatValueSeparation,
			Merger:                disk.Adder,
			Logger:                disk.LibraryLog{To: log},
			EventListener: &pebble.EventListener{
				DataCorruption:  func(info pebble.DataCorruptionInfo) { fuse.Blow(info.Details) },
				BackgroundError: fuse.OnBackgroundError(log),
			},
		})
	}

	found, _ := os.ReadFile(labelPath)
	// The label changes first, since the former release can't read what this one writes.
	relabelled := string(found) == labelOf(mirror.FormerLayout) && durable.Replace(labelPath, []byte(label), 0o600) == nil
	if relabelled || string(found) == label {
		db, err := open(true)
		if err == nil {
			if err = disk.CheckTallies(db); err == nil {
				return db, nil
			}
			_ = db.Close() // nothing in it is kept
		}
		log.Warn("the mirror can't be opened, and will be fetched again", "error", err.Error())
	}
	if err := emptyMirror(dir); err != nil {
		return nil, err
	}
	db, err := open(false)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(labelPath, []byte(label), 0o600); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// saver returns the function through which the mirror writes. Its commits ask for a sync, but the
// file system is disk.Hasty, so they never wait for the disk. A kill loses nothing. A power cut
// loses the newest chunks, each as a whole, and they are fetched again.
func saver(db *pebble.DB) func(func(store.Store)) {
	tallies := make(chan int, disk.Tallies)
	for tally := range disk.Tallies {
		tallies <- tally
	}
	return func(write func(store.Store)) {
		batch := db.NewBatch()
		defer batch.Close()
		write(disk.Batch(batch))
		tally := <-tallies
		defer func() { tallies <- tally }()
		err := disk.Tally(db, batch, tally)
		if err == nil {
			err = batch.Commit(pebble.Sync)
		}
		if err != nil {
			panic(fmt.Errorf("%w: %w", store.ErrDamaged, err))
		}
	}
}
