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
// A tally shows the hole. Each batch sets one key to the batch's own number, and adds one to
// another key. The first key shows only the newest batch, while the second counts every batch
// that is still there, so they agree only if none is missing.
const (
	tallyNumber = 'n'
	tallySum    = 's'
	// Tallies is how many writers can keep a tally at once.
	Tallies = 8
)

// ErrHole means that writes are missing from the middle of a store's history.
var ErrHole = errors.New("some of the store's writes are missing")

func tallyKey(tally int, part byte) []byte { return []byte{0, 't', byte(tally), part} }

// Tally counts a batch. Nobody else may use the same tally until it is committed.
// The database must have been opened with Adder.
func Tally(db *pebble.DB, b *pebble.Batch, tally int) error {
	number, err := readCount(db, tallyKey(tally, tallyNumber))
	return errors.Join(err,
		b.Set(tallyKey(tally, tallyNumber), binary.AppendUvarint(nil, number+1), nil),
		b.Merge(tallyKey(tally, tallySum), binary.AppendUvarint(nil, 1), nil))
}

// CheckTallies is for a database that has just been opened.
func CheckTallies(db *pebble.DB) error {
	for tally := range Tallies {
		number, err1 := readCount(db, tallyKey(tally, tallyNumber))
		sum, err2 := readCount(db, tallyKey(tally, tallySum))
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

// Adder merges values by adding them up.
var Adder = &pebble.Merger{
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
