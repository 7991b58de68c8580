package disk

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pavement is some hundreds of small commits' worth.
var pavement [128 << 10]byte

// Paved returns a file system that writes zeros a little ahead of the end of each of Pebble's
// logs, so that a commit overwrites blocks that already exist. Its fsync then saves only data.
// An fsync that also has to save a new length and new blocks takes twice as long, and waits for
// other files' changes.
//
// Pebble gets the same gain by reusing old logs, but a lightly loaded store has none for its
// first minutes. It reads the zeros as the end of the log.
func Paved(files vfs.FS) vfs.FS { return pavedFS{files} }

type pavedFS struct{ vfs.FS }

func (fs pavedFS) Unwrap() vfs.FS { return fs.FS }

func (fs pavedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || filepath.Ext(name) != ".log" {
		return file, err
	}
	return &pavedFile{File: file}, nil
}

func (fs pavedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, name, category)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, err
	}
	return &pavedFile{File: file, lengthBytes: info.Size()}, nil
}

type pavedFile struct {
	vfs.File
	writtenBytes, lengthBytes int64
}

func (f *pavedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.writtenBytes += int64(n); err == nil && f.writtenBytes > f.lengthBytes {
		// On a disk that is nearly full this fails, and the log does without.
		paved, _ := f.File.WriteAt(pavement[:], f.writtenBytes)
		f.lengthBytes = f.writtenBytes + int64(paved)
	}
	return n, err
}
