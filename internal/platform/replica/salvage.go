package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	storedisk "accord.example/boreal/internal/platform/store/disk"
)

// A Replayer loads a machine from db, and returns what applies a proposal to it. It is told whether a Config.Rules is the log's.
type Replayer func(db *pebble.DB, isUnder func(rules string) bool) (apply func(proposal []byte) error, err error)

// ErrLog means that a disk's log can't be read, though its state may be sound.
var ErrLog = errors.New("its log is damaged")

// A Source is the folder of a stopped replica.
type Source struct {
	Dir string
	// Suspect is as in Config.
	Suspect bool
	// WithoutLog takes only the saved state, which is then like a backup from a little before the replica stopped.
	WithoutLog bool
}

// Salvage is Restore from the disk of a stopped replica, which it leaves as it is. That disk may have lagged behind the others.
//
// The state is saved without a sync, so the last acknowledged entries may be only in the log. No disk records which
// entries were committed, so all are applied. Some may be of proposals that were never answered.
func Salvage(ctx context.Context, dir string, from Source, replay Replayer, marks ...func(*pebble.DB) error) error {
	return salvage(ctx, storedisk.System, dir, from, replay, marks...)
}

func salvage(ctx context.Context, files vfs.FS, dir string, from Source, replay Replayer, marks ...func(*pebble.DB) error) error {
	return restoreWith(files, dir, func(db *pebble.DB) (position, error) {
		if err := copyDisk(ctx, files, from, db, replay); err != nil {
			return position{}, fmt.Errorf("read the replica in %s: %w", from.Dir, err)
		}
		return readApplied(db)
	}, marks)
}

func copyDisk(ctx context.Context, files vfs.FS, from Source, to *pebble.DB, replay Replayer) error {
	lock, err := lockDir(files, from.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	d := readOnlyDisk(files, from.Dir)
	defer d.closeStores()
	if d.config.Suspect = from.Suspect; from.WithoutLog {
		err = d.openOnlyState()
	} else {
		err = d.openStores()
	}
	if err != nil {
		return err
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	reader, writer := io.Pipe()
	defer reader.Close()
	writing.Go(func() { writer.CloseWithError(d.writeState(ctx, writer)) })
	if _, err := readState(to, reader); err != nil || from.WithoutLog {
		return err
	}
	return d.replayLog(ctx, to, replay)
}

// openOnlyState always scrubs, since what damaged the log may have struck the state too.
func (d *disk) openOnlyState() error {
	if err := d.checkMarks(); err != nil {
		return err
	}
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, statePrefix) }); len(names) != 1 {
		return fmt.Errorf("it has %d states, and only its log says which is in use", len(names))
	}
	if d.state, err = d.openState(names[0]); err != nil {
		return err
	}
	return storedisk.Scrub(d.state.db)
}

// replayLog brings a copy of the disk's state up to the end of its log. It loads a machine only if there is a proposal for it.
func (d *disk) replayLog(ctx context.Context, db *pebble.DB, replay Replayer) error {
	history, last := d.log.currentHead().History, d.log.last()
	load := sync.OnceValues(func() (func([]byte) error, error) {
		return replay(db, func(rules string) bool { return under(rules, history) == history })
	})
	for index := d.state.opened.index + 1; index <= last.index; index++ {
		entries, err := d.log.read(index, 1)
		if err = cmp.Or(d.blameLog(err), ctx.Err()); err != nil {
			return err
		}
		if data := entries[0].Data; len(data) >= len(entryID{}) { // a new leader's first entry is empty
			apply, err := load()
			if err != nil {
				return err
			}
			if err := apply(data[len(entryID{}):]); err != nil {
				return fmt.Errorf("apply entry %d: %w", index, err)
			}
		}
	}
	return db.Set(appliedKey, last.encode(), pebble.NoSync)
}

// blameLog marks an error of the log's as ErrLog, if that is damage to a disk which is only being read.
func (d *disk) blameLog(err error) error {
	if d.readOnly && errors.Is(d.blame(err), ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrLog, err)
	}
	return err
}
