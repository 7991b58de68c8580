package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble mistakes damage near the end of its manifest for a write that a crash cut short. It
// then opens without its newest tables, but with the later writes from its log. The store has a
// hole in its past, and no error says so.
//
// A counter shows the hole. Each batch sets one key to the batch's own number, and adds one to
// another key. The first key shows only the newest batch, while the second counts every batch
// that is still there, so they agree only if none is missing.
const (
	counterNumber = 'n'
	counterSum    = 's'
	// Counters is how many writers can keep a counter at once.
	Counters = 8
)

// ErrHole means that writes are missing from the middle of a store's history.
var ErrHole = errors.New("some of the store's writes are missing")

func counterKey(counter int, part byte) []byte { return []byte{0, 't', byte(counter), part} }

// CountBatch counts a batch. Nobody else may use the same counter until it is committed.
// The database must have been opened with Adder.
func CountBatch(db *pebble.DB, b *pebble.Batch, counter int) error {
	number, err := LastBatch(db, counter)
	return errors.Join(err, CountBatchAs(b, counter, number+1))
}

// LastBatch is the number of a counter's last committed batch.
func LastBatch(db *pebble.DB, counter int) (uint64, error) {
	return readCount(db, counterKey(counter, counterNumber))
}

// CountBatchAs is CountBatch for a writer that numbers its batches itself, and commits them in that order.
func CountBatchAs(b *pebble.Batch, counter int, number uint64) error {
	return errors.Join(
		b.Set(counterKey(counter, counterNumber), binary.AppendUvarint(nil, number), nil),
		b.Merge(counterKey(counter, counterSum), binary.AppendUvarint(nil, 1), nil))
}

// CheckCounters is for a database that has just been opened.
func CheckCounters(db *pebble.DB) error {
	for counter := range Counters {
		number, err1 := readCount(db, counterKey(counter, counterNumber))
		sum, err2 := readCount(db, counterKey(counter, counterSum))
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		if sum != number {
			return fmt.Errorf("%w: it has %d of %d", ErrHole, sum, number)
		}
	}
	return nil
}

func readCount(db *pebble.DB, key []byte) (uint64, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	count, _ := binary.Uvarint(value)
	return count, closer.Close()
}

// SumMerger merges values by adding them up.
var SumMerger = &pebble.Merger{
	Name: "boreal.add",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		s := new(sum)
		return s, s.MergeNewer(value)
	},
}

type sum uint64

func (s *sum) MergeNewer(value []byte) error {
	n, _ := binary.Uvarint(value)
	*s += sum(n)
	return nil
}

func (s *sum) MergeOlder(value []byte) error { return s.MergeNewer(value) }

func (s *sum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendUvarint(nil, uint64(*s)), nil, nil
}
