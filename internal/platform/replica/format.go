package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/store"
	storedisk "accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/world/release"
)

const (
	formatFile = "FORMAT"
	formatLine = "boreal replica disk %d\n"
)

// writeFormat leaves either the old file or the new.
func (s stores) writeFormat() error {
	fresh := s.path(formatFile + ".new")
	if err := writeFile(s.fs, fresh, strings.Repeat(fmt.Sprintf(formatLine, release.ReplicaDisk), 2)); err != nil {
		return err
	}
	return errors.Join(s.fs.Rename(fresh, s.path(formatFile)), syncDir(s.fs, s.dir))
}

// readFormat fails unless this program opens the disk's format.
func (s stores) readFormat() (format int, err error) {
	file, err := s.fs.Open(s.path(formatFile))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 64))
	if err != nil {
		return 0, err
	}
	if _, err := fmt.Sscanf(string(text), formatLine, &format); err != nil {
		return 0, fmt.Errorf("read %s: %w", formatFile, err)
	}
	for known := release.OldestReplicaDisk; known <= release.ReplicaDisk; known++ {
		if format != known && strings.HasSuffix(string(text), fmt.Sprintf(formatLine, known)) {
			return 0, fmt.Errorf("the two lines of %s differ", formatFile)
		}
	}
	if format < release.OldestReplicaDisk || format > release.ReplicaDisk {
		return 0, fmt.Errorf("%w: the disk has format %d and this program reads %d to %d; run the version that wrote it",
			ErrFormat, format, release.OldestReplicaDisk, release.ReplicaDisk)
	}
	return format, nil
}

// raiseFormat shuts out the release before, which would misread the entries to come. It is called only when Raft is
// about to start, so a replica that was upgraded alone can still go back.
func (s stores) raiseFormat() error {
	if format, err := s.readFormat(); err != nil || format == release.ReplicaDisk {
		return err
	}
	return s.writeFormat()
}

// CheckDisk fails if a stopped replica's disk has a format that Open would refuse, or if check refuses its state.
// It writes nothing. A disk that is missing or damaged passes, since Open has its own ways with those.
func CheckDisk(dir string, check func(store.Reader) error) error {
	d := readOnlyDisk(storedisk.System, dir)
	defer d.closeStores()
	if err := d.openStores(); errors.Is(err, ErrFormat) {
		return err
	} else if err != nil {
		return nil
	}
	defer func() {
		if cause := recover(); cause != nil {
			if err, _ := cause.(error); !errors.Is(err, store.ErrDamaged) {
				panic(cause)
			}
		}
	}()
	return check(storedisk.Reader(d.state.db))
}

func readOnlyDisk(files vfs.FS, dir string) *disk {
	d := &disk{stores: newStores(files, files.PathJoin(dir, diskFolder), slog.New(slog.DiscardHandler))}
	d.readOnly = true
	return d
}

func setAside(files vfs.FS, dir, prefix string) (aside string, err error) {
	aside = files.PathJoin(dir, prefix+time.Now().UTC().Format("20060102T150405.000"))
	return aside, files.Rename(files.PathJoin(dir, diskFolder), aside)
}

// MarkCorrupt stops the replica as damage to its disk would.
func (r *Replica) MarkCorrupt(why error) { r.disk.fuse.Blow(fmt.Errorf("%w: %w", ErrCorrupt, why)) }
