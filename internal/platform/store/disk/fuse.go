package disk

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// A Fuse holds the first fatal error of a store. Once it has one, the fuse has blown, and the
// store's owner must stop using the store.
type Fuse struct {
	// OnBlow runs before anyone else hears of the error. Set it before the fuse is used.
	OnBlow func(cause error)

	blown chan struct{}
	once  sync.Once
	cause error
}

// NewFuse returns one that has not blown.
func NewFuse() *Fuse { return &Fuse{blown: make(chan struct{}), OnBlow: func(error) {}} }

// Blow does nothing after the first time.
func (f *Fuse) Blow(err error) {
	f.once.Do(func() {
		f.cause = err
		f.OnBlow(err)
		close(f.blown)
	})
}

// OnBackgroundError returns a listener for Pebble's background errors. Failed writes never come that way, since they blow the fuse
// themselves. What does is a failed read, which Pebble tries again, or a failed look at the free space, which it does without.
// But it tries again at once and for ever, so the fuse blows if the errors keep coming.
func (f *Fuse) OnBackgroundError(log *slog.Logger) func(error) {
	const perSecond, inARow = 10, 1000
	tolerated, warning := rate.NewLimiter(perSecond, inARow), &rate.Sometimes{Interval: time.Minute}
	return func(err error) {
		if pebble.IsCorruptionError(err) || !tolerated.Allow() {
			f.Blow(fmt.Errorf("the disk is failing: %w", err))
			return
		}
		warning.Do(func() { log.Warn("the store's background work met an error, and goes on", "error", err) })
	}
}

// Blown is closed when the fuse blows.
func (f *Fuse) Blown() <-chan struct{} { return f.blown }

// Err is nil while the fuse is whole.
func (f *Fuse) Err() error {
	select {
	case <-f.blown:
		return f.cause
	default:
		return nil
	}
}

// write runs an operation that changes the disk, unless the fuse has blown, and says whether it was done.
func (f *Fuse) write(operation func() error) bool {
	if f.Err() != nil {
		return false
	}
	err := operation()
	if err != nil {
		f.Blow(fmt.Errorf("the disk is full or failing: %w", err))
	}
	return err == nil
}

// A fusedFS keeps write errors from Pebble, which would panic with its locks held or retry for ever. The first one
// blows the fuse instead, and from then on the disk stays as a crash would have left it, while Pebble writes to nowhere
// until it is closed. So a write counts only if the fuse is whole after it.
type fusedFS struct {
	vfs.FS
	fuse    *Fuse
	scratch *vfs.MemFS // files made after the fuse blew, which Pebble may read back
}

// Guard puts all writes to a file system behind the fuse.
func (f *Fuse) Guard(fs vfs.FS) vfs.FS { return fusedFS{fs, f, vfs.NewMem()} }

func (fs fusedFS) Unwrap() vfs.FS { return fs.FS }

func (fs fusedFS) create(name string, create func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if fs.fuse.write(func() (err error) { file, err = create(); return err }) {
		return fusedFile{file, fs.fuse}, nil
	}
	if err := fs.scratch.MkdirAll(fs.PathDir(name), 0o700); err != nil {
		return nil, err
	}
	return fs.scratch.Create(name, vfs.WriteCategoryUnspecified)
}

func (fs fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.create(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs fusedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.create(name, func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

func (fs fusedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if file, err := fs.scratch.Open(name); err == nil {
		return file, nil
	}
	return fs.FS.Open(name, options...)
}

func (fs fusedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fusedFile{dir, fs.fuse}, nil
}

func (fs fusedFS) Rename(old, name string) error {
	fs.fuse.write(func() error { return fs.FS.Rename(old, name) })
	return nil
}

func (fs fusedFS) Remove(name string) error {
	if fs.fuse.Err() != nil {
		return nil
	}
	return fs.FS.Remove(name)
}

func (fs fusedFS) RemoveAll(name string) error {
	if fs.fuse.Err() != nil {
		return nil
	}
	return fs.FS.RemoveAll(name)
}

type fusedFile struct {
	vfs.File
	fuse *Fuse
}

func (f fusedFile) Write(p []byte) (int, error) {
	f.fuse.write(func() error { _, err := f.File.Write(p); return err })
	return len(p), nil
}

func (f fusedFile) Sync() error {
	f.fuse.write(f.File.Sync)
	return nil
}

func (f fusedFile) SyncData() error {
	f.fuse.write(f.File.SyncData)
	return nil
}

func (f fusedFile) SyncTo(length int64) (full bool, _ error) {
	f.fuse.write(func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, nil
}

func (f fusedFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.fuse.write(func() error { return err })
	}
	return nil
}
