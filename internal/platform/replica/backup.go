package replica

// A backup and a snapshot are the same stream, which package backup frames. Its blocks hold records. A record is
// a key and a value, each after its length.
//
// Copying Pebble's files would be faster, but would copy any damage in them too.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/client/backup"
	storedisk "accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/world/release"
)

const blockBytes = 256 << 10

// Backup writes the whole state, with everything that was acknowledged before the call. The replica serves meanwhile.
func (r *Replica) Backup(ctx context.Context, w io.Writer) error {
	if err := r.Barrier(ctx); err != nil {
		return err
	}
	return r.disk.writeState(ctx, w)
}

// Restore makes a replica's disk in dir from a backup, and refuses to replace one. It begins a new history, which
// replicas with empty disks copy. If a majority is serving when it first starts, it copies theirs instead.
// The marks change the state before the disk appears.
func Restore(dir string, r io.Reader, marks ...func(*pebble.DB) error) error {
	return restore(storedisk.System, dir, r, marks...)
}

func restore(files vfs.FS, dir string, r io.Reader, marks ...func(*pebble.DB) error) error {
	return restoreWith(files, dir, func(db *pebble.DB) (position, error) { return readState(db, r) }, marks)
}

// CheckNoDisk fails if Restore would refuse a folder for what it holds.
func CheckNoDisk(dir string) error { return checkNoDisk(storedisk.System, dir) }

func checkNoDisk(files vfs.FS, dir string) error {
	existing := files.PathJoin(dir, diskFolder)
	if _, err := files.Stat(existing); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s already holds a replica: move it away first", existing)
	}
	return nil
}

func restoreWith(files vfs.FS, dir string, fill func(*pebble.DB) (position, error), marks []func(*pebble.DB) error) error {
	lock, err := lockDir(files, dir)
	if err != nil {
		return fmt.Errorf("restore into %s: %w", dir, err)
	}
	defer lock.Close()
	if err := checkNoDisk(files, dir); err != nil {
		return err
	}
	return createDisk(files, dir, slog.Default(), func(db *pebble.DB) (position, error) {
		_, err := fill(db)
		for _, mark := range marks {
			if err == nil {
				err = mark(db)
			}
		}
		if err != nil {
			return position{}, err
		}
		return readApplied(db) // which a mark may have moved
	})
}

func (d *disk) writeState(ctx context.Context, w io.Writer) error {
	still, err := d.freeze()
	if err != nil {
		return err
	}
	defer still.close()
	return still.write(ctx, w)
}

// A frozen state is the state as it was at one moment. Each write of it gives the same bytes.
type frozen struct {
	disk  *disk
	state *state
	iter  *pebble.Iterator
}

func (d *disk) freeze() (*frozen, error) {
	state := d.borrowState()
	if state == nil {
		return nil, errStopped
	}
	iter, err := state.db.NewIter(nil)
	if err != nil {
		state.release()
		return nil, err
	}
	return &frozen{d, state, iter}, nil
}

func (f *frozen) close() {
	_ = f.iter.Close() // write has reported its error
	f.state.release()
}

func (f *frozen) write(ctx context.Context, w io.Writer) error {
	d, iter := f.disk, f.iter
	out, err := backup.NewWriter(w, release.Backup)
	if err != nil {
		return err
	}
	var block []byte
	for iter.First(); ; {
		for block = block[:0]; iter.Valid() && len(block) < blockBytes; iter.Next() {
			block = protowire.AppendBytes(protowire.AppendBytes(block, iter.Key()), iter.Value())
		}
		if err := errors.Join(iter.Error(), ctx.Err(), d.fuse.Err()); err != nil {
			return err
		}
		if err := out.WriteBlock(block); err != nil || len(block) == 0 {
			return err
		}
	}
}

// readState copies a stream into an empty store, and returns the position that it has applied.
func readState(db *pebble.DB, r io.Reader) (position, error) {
	err := readBlocks(r, func(block []byte) error {
		batch := db.NewBatch()
		defer batch.Close()
		if err := readRecords(block, func(key, value []byte) error { return batch.Set(key, value, nil) }); err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	})
	if err != nil {
		return position{}, err
	}
	return readApplied(db)
}

func readBlocks(r io.Reader, visit func(block []byte) error) error {
	in, err := backup.NewReader(r)
	switch {
	case errors.Is(err, backup.ErrNotABackup):
		return fmt.Errorf("%w: %w", ErrFormat, err)
	case err != nil:
		return err
	case in.Format != release.Backup:
		return fmt.Errorf("%w: the backup has format %d and this program reads %d", ErrFormat, in.Format, release.Backup)
	}
	return in.EachBlock(visit)
}

func readRecords(block []byte, visit func(key, value []byte) error) error {
	for len(block) > 0 {
		var record [2][]byte
		for i := range record {
			var n int
			if record[i], n = protowire.ConsumeBytes(block); n < 0 {
				return errors.New("the backup is damaged: a record overruns its block")
			}
			block = block[n:]
		}
		if err := visit(record[0], record[1]); err != nil {
			return err
		}
	}
	return nil
}
