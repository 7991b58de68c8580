package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// NoPreallocate returns a file system that ignores Pebble's requests to preallocate, so that a file
// takes only the space that it fills.
//
// Pebble reserves more than a whole memtable for each of its logs, and a young
// store holds seven of them, most of which stay nearly empty. What makes a sync
// cheap is writing over an old log, and that goes on as before.
func NoPreallocate(files vfs.FS) vfs.FS { return noPreallocateFS{files} }

type noPreallocateFS struct{ vfs.FS }

func (fs noPreallocateFS) Unwrap() vfs.FS { return fs.FS }

func (fs noPreallocateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withoutPreallocate(fs.FS.Create(name, category))
}

func (fs noPreallocateFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withoutPreallocate(fs.FS.ReuseForWrite(old, name, category))
}

func withoutPreallocate(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return noPreallocateFile{file}, nil
}

type noPreallocateFile struct{ vfs.File }

func (noPreallocateFile) Preallocate(offset, length int64) error { return nil }
