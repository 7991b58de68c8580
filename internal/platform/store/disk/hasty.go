package disk

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Hasty returns a file system that skips the fsync of Pebble's logs. A commit with pebble.Sync
// then reaches the kernel without waiting for the disk, so it survives a kill but not a power
// cut. Pebble has no such option of its own: with pebble.NoSync it keeps the end of the log in
// the process's memory.
func Hasty(files vfs.FS) vfs.FS { return hastyFS{files} }

type hastyFS struct{ vfs.FS }

func (fs hastyFS) Unwrap() vfs.FS { return fs.FS }

func (fs hastyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return hasten(name, file, err)
}

func (fs hastyFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, name, category)
	return hasten(name, file, err)
}

func hasten(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || filepath.Ext(name) != ".log" {
		return file, err
	}
	return hastyLog{file}, nil
}

type hastyLog struct{ vfs.File }

func (hastyLog) Sync() error     { return nil }
func (hastyLog) SyncData() error { return nil }

// Close does sync, since only the newest log may lack its end.
func (f hastyLog) Close() error { return errors.Join(f.File.SyncData(), f.File.Close()) }
