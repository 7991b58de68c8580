package logbook

import (
	"bytes"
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
	"syscall"

	"go.etcd.io/bbolt"

	"accord.example/boreal/internal/platform/durable"
)

var errCorrupt = errors.New("the disk is corrupt")

var (
	stateBucket = []byte("state")
	// The tail holds the lines of the last commits, by their offset in the log. If the process is killed
	// between saving the state and writing the log, the next start completes the log from here.
	tailBucket  = []byte("tail")
	labelBucket = []byte("label")
)

const formatKey = "format"

// read trusts nothing in the file. bbolt meets a bad page with a panic, or with
// a fault in its mapping.
func read(config Config) (state, tail map[string][]byte, err error) {
	switch info, err := os.Stat(config.StatePath); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0:
		return map[string][]byte{}, nil, nil
	case err != nil:
		return nil, nil, err
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errCorrupt, cause)
		}
	}()
	db, err := bbolt.Open(config.StatePath, 0o600, &bbolt.Options{ReadOnly: true})
	if errors.As(err, new(syscall.Errno)) {
		return nil, nil, err // the disk is failing, which says nothing of what is on it
	} else if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	defer db.Close()
	err = db.View(func(tx *bbolt.Tx) error {
		label, err := get(tx, labelBucket)
		if err != nil {
			return err
		}
		format, ok := label[formatKey]
		migrate := config.Migrations[string(format)]
		if !ok {
			return fmt.Errorf("%w: it names no format", errCorrupt)
		} else if string(format) != config.Format && migrate == nil {
			return fmt.Errorf("%w: it is %q and this program reads %q; run the version that wrote it", ErrFormat, format, config.Format)
		}
		if state, err = get(tx, stateBucket); err == nil && migrate != nil {
			err = migrate(state)
		}
		if err != nil {
			return err
		}
		tail, err = get(tx, tailBucket)
		return err
	})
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
	err = db.Update(func(tx *bbolt.Tx) error {
		label := map[string][]byte{formatKey: []byte(config.Format)}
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

func setAside(path string, why error) error {
	slog.Error("setting a disk aside, and carrying on without it", "to", path+".corrupt", "why", why)
	return durable.Rename(path, path+".corrupt")
}

// bbolt has checksums only for its first two pages, so each value ends in one.
func checksum(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value))
}

func put(tx *bbolt.Tx, name []byte, changes map[string][]byte) error {
	bucket, err := tx.CreateBucketIfNotExists(name)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if err != nil {
			break
		}
		if value := changes[key]; value == nil {
			err = bucket.Delete([]byte(key))
		} else {
			err = bucket.Put([]byte(key), slices.Concat(value, checksum([]byte(key), value)))
		}
	}
	return err
}

func get(tx *bbolt.Tx, name []byte) (map[string][]byte, error) {
	bucket := tx.Bucket(name)
	if bucket == nil {
		return nil, fmt.Errorf("%w: it has no %s", errCorrupt, name)
	}
	values := map[string][]byte{}
	var last []byte
	return values, bucket.ForEach(func(key, stored []byte) error {
		end := len(stored) - crc32.Size
		if end < 0 || bytes.Compare(key, last) <= 0 || !bytes.Equal(stored[end:], checksum(key, stored[:end])) {
			return fmt.Errorf("%w: a record in %s fails its checksum", errCorrupt, name)
		}
		values[string(key)], last = bytes.Clone(stored[:end]), key
		return nil
	})
}
