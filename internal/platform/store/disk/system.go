package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/durable"
)

// System is the operating system's files, with every sync left to package durable. So other goroutines run during one, and a trial can slow it.
var System vfs.FS = systemFS{vfs.Default}

type systemFS struct{ vfs.FS }

func (fs systemFS) Unwrap() vfs.FS { return fs.FS }

func (fs systemFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return system(fs.FS.Create(name, category))
}

func (fs systemFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return system(fs.FS.ReuseForWrite(old, name, category))
}

func (fs systemFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return system(fs.FS.Open(name, options...))
}

func (fs systemFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return system(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs systemFS) OpenDir(name string) (vfs.File, error) { return system(fs.FS.OpenDir(name)) }

// system relies on each of Pebble's own files being an os.File with more methods.
func system(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return systemFile{file, file.(durable.File)}, nil
}

type systemFile struct {
	vfs.File
	os durable.File
}

func (f systemFile) Sync() error     { return durable.Sync(f.os) }
func (f systemFile) SyncData() error { return durable.SyncData(f.os) }
