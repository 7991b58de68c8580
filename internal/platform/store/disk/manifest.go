package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble reads its manifest up to the first bad record, and takes the rest for a
// write that a crash cut short. If those records had been synced, it opens a store
// that never existed. The worst case is a manifest with only its first record,
// which lists the tables but not the last sequence number. Pebble then numbers
// writes from the beginning again. The old keys are hidden at first, come back
// one by one among the new, and in the end two meet and a compaction panics.
//
// So each sync of a manifest also records its length, in the name of an empty file.
const (
	manifestMarker = "manifest" // Pebble's own
	syncedMarker   = "synced"
	manifestPrefix = "MANIFEST-"
	// firstManifest alone starts with one record, since it has no tables to list.
	firstManifest = manifestPrefix + "000001"
)

// ErrManifest means that a store's manifest has lost records that were on disk.
var ErrManifest = errors.New("the end of the store's manifest is damaged or missing")

// Open is pebble.Open, but refuses a manifest that has lost its end, and does not panic.
func Open(dir string, options *pebble.Options) (_ *pebble.DB, err error) {
	defer recoverAs(&err)
	if err := checkManifest(options.FS, dir); err != nil {
		return nil, err
	}
	options = options.Clone()
	options.FS = measuringFS{options.FS}
	return pebble.Open(dir, options)
}

func checkManifest(files vfs.FS, dir string) error {
	name, err := atomicfs.ReadMarker(files, dir, manifestMarker)
	if errors.Is(err, fs.ErrNotExist) || err == nil && name == "" {
		return nil // Pebble knows whether there ought to be a store
	} else if err != nil {
		return err
	}
	synced, err := atomicfs.ReadMarker(files, dir, syncedMarker)
	if err != nil {
		return err
	}
	// It is another manifest's after a crash between the two markers' moves.
	var syncedBytes int64
	if length, ok := strings.CutPrefix(synced, name+"."); ok {
		if syncedBytes, err = strconv.ParseInt(length, 10, 64); err != nil {
			return fmt.Errorf("%w: %w", ErrManifest, err)
		}
	}
	records, soundBytes, err := readManifest(files, files.PathJoin(dir, name))
	if err == nil && (soundBytes < syncedBytes || records < 2 && name != firstManifest) {
		return fmt.Errorf("%w: %s has %d sound records in %d bytes, and %d were synced", ErrManifest, name, records, soundBytes, syncedBytes)
	}
	return err
}

func readManifest(files vfs.FS, path string) (records int, soundBytes int64, err error) {
	file, err := files.Open(path)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	for reader := record.NewReader(file, 0); ; records, soundBytes = records+1, reader.Offset() {
		next, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return records, soundBytes, nil
		} else if err != nil {
			return 0, 0, err
		}
	}
}

type measuringFS struct{ vfs.FS }

func (fs measuringFS) Unwrap() vfs.FS { return fs.FS }

func (fs measuringFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(path), manifestPrefix) {
		return file, err
	}
	return &manifestFile{File: file, fs: fs.FS, path: path}, nil
}

type manifestFile struct {
	vfs.File
	fs           vfs.FS
	path         string
	writtenBytes int
}

func (f *manifestFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.writtenBytes += n
	return n, err
}

// Sync moves the marker before it returns, and so before Pebble deletes what the new records replace.
func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	marker, _, err := atomicfs.LocateMarker(f.fs, f.fs.PathDir(f.path), syncedMarker)
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(fmt.Sprintf("%s.%d", f.fs.PathBase(f.path), f.writtenBytes)), marker.RemoveObsolete(), marker.Close())
}
