package replica

// A backup and a snapshot are the same stream: a line with the format, then blocks, then an empty block. A block is its
// length, its records, and a checksum that runs on from the block before, so none can be dropped or moved. A record is
// a key and a value, each after its length.
//
// Copying Pebble's files would be faster, but would copy any damage in them too.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/world/release"
)

const (
	backupLine    = "boreal replica backup %04d\n"
	backupFormat  = release.Backup
	blockBytes    = 256 << 10
	maxBlockBytes = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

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
	return restore(vfs.Default, dir, r, marks...)
}

func restore(files vfs.FS, dir string, r io.Reader, marks ...func(*pebble.DB) error) error {
	return restoreWith(files, dir, func(db *pebble.DB) (position, error) { return readState(db, r) }, marks)
}

func restoreWith(files vfs.FS, dir string, fill func(*pebble.DB) (position, error), marks []func(*pebble.DB) error) error {
	lock, err := lockDir(files, dir)
	if err != nil {
		return fmt.Errorf("restore into %s: %w", dir, err)
	}
	defer lock.Close()
	existing := files.PathJoin(dir, diskFolder)
	if _, err := files.Stat(existing); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s already holds a replica: move it away first", existing)
	}
	return createDisk(files, dir, slog.Default(), func(db *pebble.DB) (position, error) {
		at, err := fill(db)
		for _, mark := range marks {
			if err == nil {
				err = mark(db)
			}
		}
		return at, err
	})
}

func (d *disk) writeState(ctx context.Context, w io.Writer) error {
	state := d.borrowState()
	if state == nil {
		return errStopped
	}
	defer state.release()
	iter, err := state.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer iter.Close()
	if _, err := fmt.Fprintf(w, backupLine, backupFormat); err != nil {
		return err
	}
	var block []byte
	var sum uint32
	for iter.First(); ; {
		block = append(block[:0], 0, 0, 0, 0)
		for ; iter.Valid() && len(block) < blockBytes; iter.Next() {
			block = protowire.AppendBytes(protowire.AppendBytes(block, iter.Key()), iter.Value())
		}
		if err := errors.Join(iter.Error(), ctx.Err(), d.fuse.Err()); err != nil {
			return err
		}
		size := len(block) - 4
		if size > maxBlockBytes {
			return fmt.Errorf("the state holds a value of about %d bytes, which is too large to copy", size)
		}
		binary.BigEndian.PutUint32(block, uint32(size))
		sum = crc32.Update(sum, castagnoli, block[4:])
		block = binary.BigEndian.AppendUint32(block, sum)
		if _, err := w.Write(block); err != nil || size == 0 {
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
	var buffer []byte
	next := func(size int) error {
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := io.ReadFull(r, buffer); err != nil {
			return fmt.Errorf("the backup is cut short: %w", err)
		}
		return nil
	}
	if err := next(len(fmt.Sprintf(backupLine, backupFormat))); err != nil {
		return err
	}
	var format int
	if _, err := fmt.Sscanf(string(buffer), backupLine, &format); err != nil {
		return fmt.Errorf("%w: this is not a replica's backup", ErrFormat)
	}
	if format != backupFormat {
		return fmt.Errorf("%w: the backup has format %d and this program reads %d", ErrFormat, format, backupFormat)
	}
	for sum := uint32(0); ; {
		if err := next(4); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(buffer)
		if size > maxBlockBytes {
			return fmt.Errorf("the backup is damaged: a block claims %d bytes", size)
		}
		if err := next(int(size) + 4); err != nil {
			return err
		}
		if sum = crc32.Update(sum, castagnoli, buffer[:size]); sum != binary.BigEndian.Uint32(buffer[size:]) {
			return errors.New("the backup is damaged: a checksum is wrong")
		}
		if size == 0 {
			return nil
		}
		if err := visit(buffer[:size]); err != nil {
			return err
		}
	}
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
