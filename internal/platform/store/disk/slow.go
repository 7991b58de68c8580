package disk

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/durable"
)

// DelayFlushes is durable.DelayFlushes, for Pebble's files too. It must come before any store is opened.
func DelayFlushes(by time.Duration) {
	durable.DelayFlushes(by)
	vfs.Default = flushingFS{aroundFS{vfs.Default, durable.Flush}}
}

// A flushingFS also covers the files that are opened again only to be synced, as SyncFolder does.
type flushingFS struct{ aroundFS }

func (fs flushingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrap(fs.FS.Open(name, options...))
}

func (fs flushingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrap(fs.FS.OpenReadWrite(name, category, options...))
}
