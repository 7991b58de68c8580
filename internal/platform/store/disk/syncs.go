package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// AroundSyncs returns a file system that leaves each fsync of a file or folder to around, which may time it or skip it.
func AroundSyncs(files vfs.FS, around func(sync func() error) error) vfs.FS {
	return aroundFS{files, around}
}

type aroundFS struct {
	vfs.FS
	around func(func() error) error
}

func (fs aroundFS) Unwrap() vfs.FS { return fs.FS }

func (fs aroundFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.Create(name, category))
}

func (fs aroundFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.ReuseForWrite(old, name, category))
}

func (fs aroundFS) OpenDir(name string) (vfs.File, error) { return fs.wrap(fs.FS.OpenDir(name)) }

func (fs aroundFS) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return aroundFile{file, fs.around}, nil
}

type aroundFile struct {
	vfs.File
	around func(func() error) error
}

func (f aroundFile) Sync() error     { return f.around(f.File.Sync) }
func (f aroundFile) SyncData() error { return f.around(f.File.SyncData) }

// SyncFolder puts a folder and all the files in it on the disk, side by side.
func SyncFolder(files vfs.FS, dir string) error {
	const atOnce = 16
	sync := func(file vfs.File, err error) error {
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	names, err := files.List(dir)
	var syncing errgroup.Group
	syncing.SetLimit(atOnce)
	for _, name := range names {
		syncing.Go(func() error { return sync(files.Open(files.PathJoin(dir, name))) })
	}
	return errors.Join(err, sync(files.OpenDir(dir)), syncing.Wait())
}
