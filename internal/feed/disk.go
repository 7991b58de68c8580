package feed

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/mirror"
	"accord.example/boreal/internal/store"
	"accord.example/boreal/internal/store/disk"
)

// retryDiskAfter holds Pebble back, which would try a failed flush again at once.
const retryDiskAfter = 500 * time.Millisecond

// labelFile says whose mirror a folder holds. Without it, the folder is emptied.
const labelFile = "label"

// lockMirror keeps a second process from taking a mirror in use for a damaged one.
func lockMirror(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("the mirror in %s is in use: %w", dir, err)
	}
	return lock, nil
}

// crashFile gets the last words of a process that panics.
const crashFile = "crash"

// distrustAfterCrash condemns the mirror if Pebble brought the last process down.
// Some damage shows only as a panic in Pebble's own goroutines, which nothing can
// catch, and which would come again at every start.
func distrustAfterCrash(dir string) error {
	path := filepath.Join(dir, crashFile)
	if words, _ := os.ReadFile(path); bytes.Contains(words, []byte("pebble: invariant violation")) {
		if err := os.Remove(filepath.Join(dir, labelFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return debug.SetCrashOutput(file, debug.CrashOptions{})
}

// openMirror opens the mirror's database. All in it can be fetched again, so
// one that is damaged, or of another layout or Accord, is replaced by an empty one.
// Damage that shows later is told to damaged, perhaps many times.
func openMirror(files vfs.FS, dir string, c *charter.Charter, log *slog.Logger, damaged func(error)) (*pebble.DB, error) {
	labelPath, dbPath := filepath.Join(dir, labelFile), filepath.Join(dir, "claims")
	label := fmt.Sprintf("mirror layout %d of Accord %x\n", mirror.Layout, c.Fingerprint())
	open := func() (*pebble.DB, error) {
		return pebble.Open(dbPath, &pebble.Options{
			FS:                    disk.Frugal(files),
			CacheSize:             16 << 20,
			MemTableSize:          16 << 20,
			L0StopWritesThreshold: 64,
			FormatMajorVersion:    pebble.FormatNewest,
			Merger:                disk.Adder,
			Logger:                pebbleLog{log},
			EventListener: &pebble.EventListener{
				DataCorruption: func(info pebble.DataCorruptionInfo) { damaged(info.Details) },
				BackgroundError: func(err error) {
					if pebble.IsCorruptionError(err) {
						damaged(err)
					} else {
						log.Error("the mirror waits for its disk", "error", err.Error()) // without Pebble's stack trace
					}
					time.Sleep(retryDiskAfter)
				},
			},
		})
	}

	if found, _ := os.ReadFile(labelPath); string(found) == label {
		db, err := open()
		if err == nil {
			if err = disk.CheckTallies(db); err == nil {
				return db, nil
			}
			_ = db.Close() // nothing in it is kept
		}
		log.Warn("the mirror can't be opened, and will be fetched again", "error", err)
	}
	if err := os.RemoveAll(dbPath); err != nil {
		return nil, err
	}
	if err := os.WriteFile(labelPath, []byte(label), 0o600); err != nil {
		return nil, err
	}
	return open()
}

// saver never waits for the disk. A power cut loses the newest chunks, each as
// a whole, and they are fetched again.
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
		if err := disk.Tally(db, batch, tally); err != nil {
			panic(fmt.Errorf("%w: %w", disk.ErrFailed, err))
		}
		if err := batch.Commit(pebble.NoSync); err != nil {
			panic(fmt.Errorf("the mirror's disk failed: %w", err))
		}
	}
}

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
