package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Frugal returns a file system on which a file takes only the room that it fills.
//
// Pebble reserves more than a whole memtable for each of its logs, and a young
// store holds seven of them, most of which stay nearly empty. What makes a sync
// cheap is writing over an old log, and that goes on as before.
func Frugal(files vfs.FS) vfs.FS { return frugalFS{files} }

type frugalFS struct{ vfs.FS }

func (fs frugalFS) Unwrap() vfs.FS { return fs.FS }

func (fs frugalFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return frugal(fs.FS.Create(name, category))
}

func (fs frugalFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return frugal(fs.FS.ReuseForWrite(old, name, category))
}

func frugal(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return frugalFile{file}, nil
}

type frugalFile struct{ vfs.File }

func (frugalFile) Preallocate(offset, length int64) error { return nil }
