package disk

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NoLogSync returns a file system that skips the fsync of Pebble's logs. A commit with pebble.Sync
// then reaches the kernel without waiting for the disk, so it survives a kill but not a power
// cut. Pebble has no such option of its own: with pebble.NoSync it keeps the end of the log in
// the process's memory.
func NoLogSync(files vfs.FS) vfs.FS { return noLogSyncFS{files} }

type noLogSyncFS struct{ vfs.FS }

func (fs noLogSyncFS) Unwrap() vfs.FS { return fs.FS }

func (fs noLogSyncFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return skipSyncIfLog(name, file, err)
}

func (fs noLogSyncFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, name, category)
	return skipSyncIfLog(name, file, err)
}

func skipSyncIfLog(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || filepath.Ext(name) != ".log" {
		return file, err
	}
	return noSyncFile{file}, nil
}

type noSyncFile struct{ vfs.File }

func (noSyncFile) Sync() error     { return nil }
func (noSyncFile) SyncData() error { return nil }

// Close does sync, since only the newest log may lack its end.
func (f noSyncFile) Close() error { return errors.Join(f.File.SyncData(), f.File.Close()) }
