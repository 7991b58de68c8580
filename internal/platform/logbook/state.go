package logbook

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"

	"accord.example/boreal/internal/platform/durable"
)

var errCorrupt = errors.New("the disk is corrupt")

var (
	stateBucket = []byte("state")
	// The tail holds the lines that the log may not have yet, by their offset
	// in it. That spares each commit a second file to sync.
	tailBucket  = []byte("tail")
	labelBucket = []byte("label")
)

const (
	formatKey, accordKey = "format", "accord"
	corruptSuffix        = ".corrupt"
)

// An otherAccord is the start of the fingerprint under which a state was saved. Order numbers, deeds and
// versions all begin again under a new charter, so nothing in that state is true here.
type otherAccord string

func (a otherAccord) Error() string { return "the disk is of another charter, " + string(a) }

// read trusts nothing in the file.
func read(config Config) (state, tail map[string][]byte, err error) {
	image, err := os.ReadFile(config.StatePath)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && len(image) == 0:
		return map[string][]byte{}, nil, nil
	case err != nil:
		return nil, nil, err
	}
	// A bad page sends an index out of range here, and makes bbolt panic or fault in its mapping.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errCorrupt, cause)
		}
	}()
	buckets, err := openPages(config.StatePath, image)
	if err != nil {
		return nil, nil, err
	}
	label, _, err := buckets.get(labelBucket)
	if err != nil {
		return nil, nil, err
	}
	migrate := config.Earlier[string(label[formatKey])]
	if format, ok := label[formatKey]; !ok {
		return nil, nil, fmt.Errorf("%w: it names no format", errCorrupt)
	} else if string(format) != config.Format && migrate == nil {
		return nil, nil, fmt.Errorf("%w: it is %q and this program reads %q; run the version that wrote it", ErrFormat, format, config.Format)
	}
	if accord := label[accordKey]; len(accord) != len(config.Accord) {
		return nil, nil, fmt.Errorf("%w: it names no charter", errCorrupt)
	} else if [32]byte(accord) != config.Accord {
		return nil, nil, otherAccord(fmt.Sprintf("%x", accord[:8]))
	}
	state, stateWhole, stateErr := buckets.get(stateBucket)
	tail, tailWhole, tailErr := buckets.get(tailBucket)
	if err = cmp.Or(stateErr, tailErr); err == nil && !(stateWhole && tailWhole) {
		err = fmt.Errorf("%w: its records are not those that were saved", errCorrupt)
	}
	if err == nil && migrate != nil {
		err = migrate(state) // the file changes only when rewrite replaces it, whole
	}
	return state, tail, err
}

// rewrite puts the state into a new file, which then replaces the old. Reading
// can't vouch for the old file's list of free pages, and a bad one would send
// later writes anywhere. It also gives back the room of deleted records.
func rewrite(config Config, state map[string][]byte) (*bbolt.DB, error) {
	fresh := config.StatePath + ".new"
	if err := os.RemoveAll(fresh); err != nil {
		return nil, err
	}
	db, err := bbolt.Open(fresh, 0o600, nil)
	if err != nil {
		return nil, err
	}
	err = update(db, func(tx *bbolt.Tx) error {
		label := map[string][]byte{formatKey: []byte(config.Format), accordKey: config.Accord[:]}
		return errors.Join(put(tx, labelBucket, label), put(tx, stateBucket, state), put(tx, tailBucket, nil))
	})
	if err == nil {
		err = durable.Rename(fresh, config.StatePath)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

func setAside(path, suffix string, why error) error {
	slog.Error("setting a disk aside, and carrying on without it", "to", path+suffix, "why", why)
	return durable.Rename(path, path+suffix)
}

// bbolt has checksums only for its first two pages, so each value ends in one.
func checksum(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value))
}

// weight is what a stored value adds to its bucket's tally: a count of one, and its checksum. The
// tally is kept as the bucket's sequence, and shows a record that is missing or from an older page.
func weight(stored []byte) uint64 {
	if len(stored) < crc32.Size {
		return 0
	}
	return 1<<32 + uint64(binary.BigEndian.Uint32(stored[len(stored)-crc32.Size:]))
}

func put(tx *bbolt.Tx, name []byte, changes map[string][]byte) error {
	bucket, err := tx.CreateBucketIfNotExists(name)
	if err != nil {
		return err
	}
	tally := bucket.Sequence()
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		tally -= weight(bucket.Get([]byte(key)))
		if value := changes[key]; value == nil {
			err = bucket.Delete([]byte(key))
		} else {
			stored := slices.Concat(value, checksum([]byte(key), value))
			tally += weight(stored)
			err = bucket.Put([]byte(key), stored)
		}
		if err != nil {
			return err
		}
	}
	return bucket.SetSequence(tally)
}
