package replica

// Founding makes a disk. It is no setting, because a setting outlives the disk that it was meant for.

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	storedisk "accord.example/boreal/internal/platform/store/disk"
)

// Found makes the first disk of a new group in dir, and refuses to replace one that holds anything. Other replicas with
// empty disks copy it. If the group exists already, this disk counts as a lost one.
func Found(dir string) error { return foundDisk(storedisk.System, dir) }

func foundDisk(files vfs.FS, dir string) error {
	lock, err := lockDir(files, dir)
	if err != nil {
		return fmt.Errorf("found a replica in %s: %w", dir, err)
	}
	defer lock.Close()
	if err := checkNoneSetAside(files, dir); err != nil {
		return err
	}
	if err := removeBlankDisk(files, dir); err != nil {
		return err
	}
	return createDisk(files, dir, slog.Default(), startAt(founding))
}

// removeBlankDisk removes the disk of a replica that was started before its group had begun, and fails for any other.
func removeBlankDisk(files vfs.FS, dir string) error {
	d := &disk{stores: newStores(files, files.PathJoin(dir, diskFolder), slog.Default())}
	if _, err := files.Stat(d.dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err := d.openStores()
	if err == nil && d.log.last().index > founding.index {
		err = errors.New("its group has been founded")
	}
	d.closeStores()
	if err != nil {
		return fmt.Errorf("%s already holds a replica: %w", d.dir, err)
	}
	return files.RemoveAll(d.dir)
}

func startAt(start position) func(*pebble.DB) (position, error) {
	return func(db *pebble.DB) (position, error) { return start, db.Set(appliedKey, start.encode(), pebble.NoSync) }
}

// checkNoneSetAside keeps an operator from overlooking that a replica has replaced its disk by itself.
func checkNoneSetAside(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, asidePrefix) }); i >= 0 {
		return fmt.Errorf("the damaged disk %s was set aside, and may hold more than its replacement: if it doesn't, move it away",
			files.PathJoin(dir, names[i]))
	}
	return err
}
