package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"accord.example/boreal/internal/platform/store"
)

// findTwins looks for a key that two tables have with the same sequence number, which makes the
// compaction of those tables panic. Pebble's own check passes it, and its iterators show only one
// of the two. So tables that could share one are read side by side, two at a time.
func findTwins(db *pebble.DB) error {
	tables, pin := pinTables(db)
	defer pin.Close()
	for i := range tables {
		for j := range i {
			if a, b := &tables[i], &tables[j]; mayShare(a, b) {
				if err := compareTables(db.ObjProvider(), a, b); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// pinTables lists the tables, and keeps compactions from deleting them until pin is closed. An
// iterator does that for the tables of its moment, and those listed both before and after are such.
func pinTables(db *pebble.DB) (tables []pebble.SSTableInfo, pin io.Closer) {
	list := func() []pebble.SSTableInfo {
		levels, err := db.SSTables()
		must(err)
		return slices.Concat(levels...)
	}
	for {
		tables = list()
		it, err := db.NewIter(nil)
		must(err)
		if slices.EqualFunc(tables, list(), func(a, b pebble.SSTableInfo) bool { return a.FileNum == b.FileNum }) {
			return tables, it
		}
		must(it.Close())
	}
}

func mayShare(a, b *pebble.SSTableInfo) bool {
	return a.SmallestSeqNum <= b.LargestSeqNum && b.SmallestSeqNum <= a.LargestSeqNum &&
		reaches(a, b.Smallest.UserKey) && reaches(b, a.Smallest.UserKey)
}

// reaches reports whether a key is not past a table's end. The table's file may go on, with keys that no longer count.
func reaches(table *pebble.SSTableInfo, key []byte) bool {
	order := bytes.Compare(key, table.Largest.UserKey)
	return order < 0 || order == 0 && !table.Largest.IsExclusiveSentinel()
}

func compareTables(files objstorage.Provider, a, b *pebble.SSTableInfo) error {
	left, closeLeft, err := openTable(files, a)
	if err != nil {
		return err
	}
	defer closeLeft()
	right, closeRight, err := openTable(files, b)
	if err != nil {
		return err
	}
	defer closeRight()
	from := slices.MaxFunc([][]byte{a.Smallest.UserKey, b.Smallest.UserKey}, bytes.Compare)
	l, r := left.SeekGE(from, 0), right.SeekGE(from, 0)
	for l != nil && r != nil && reaches(a, l.K.UserKey) && reaches(b, r.K.UserKey) {
		// A key's versions come newest first.
		switch order := bytes.Compare(l.K.UserKey, r.K.UserKey); {
		case order < 0 || order == 0 && l.SeqNum() > r.SeqNum():
			l = left.Next()
		case order > 0 || l.SeqNum() < r.SeqNum():
			r = right.Next()
		default:
			return fmt.Errorf("%w: tables %s and %s both have a key with the sequence number %d", store.ErrDamaged, a.FileNum, b.FileNum, l.SeqNum())
		}
	}
	return errors.Join(left.Error(), right.Error())
}

// tableFile is Pebble's number for that type of file, whose name it doesn't export.
const tableFile = 2

func openTable(files objstorage.Provider, table *pebble.SSTableInfo) (_ sstable.Iterator, done func(), _ error) {
	ctx, options := context.Background(), new(pebble.Options)
	options.EnsureDefaults()
	reading := options.MakeReaderOptions()
	reading.Mergers = sstable.Mergers{Adder.Name: Adder}
	file, err := files.OpenForReading(ctx, tableFile, table.BackingSSTNum, objstorage.OpenOptions{})
	if err != nil {
		return nil, nil, err
	}
	reader, err := sstable.NewReader(ctx, file, reading)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	keys, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, nil, errors.Join(err, reader.Close())
	}
	return keys, func() { keys.Close(); reader.Close() }, nil
}
