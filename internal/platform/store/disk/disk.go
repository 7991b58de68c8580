// Package disk makes Pebble a store. Any error from Pebble is a panic with store.ErrDamaged.
//
// It also makes up for what Pebble does with a bad disk. A store that has lost
// synced writes from the middle of its past is found out as it opens (manifest.go,
// tally.go). A write that fails neither panics nor hangs (fuse.go), and a crash inside
// Pebble is known at the next start (crash.go). The other files save time or room.
package disk

import (
	"bytes"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/store"
)

// Reader reads a database, a snapshot or an indexed batch.
func Reader(r pebble.Reader) store.Reader { return reader{r} }

// Sequential lends one goroutine a reader that is several times quicker at getting keys that lie in a row, if r is from Reader.
func Sequential(r store.Reader, read func(store.Reader)) {
	if plain, ok := r.(reader); ok {
		lookups := newLookups(plain.from)
		defer func() { must(lookups.Close()) }()
		r = sequential{plain, lookups}
	}
	read(r)
}

type sequential struct {
	reader
	lookups *pebble.Iterator
}

func (s sequential) Get(key []byte) ([]byte, bool) {
	f := lookUp(s.lookups, key)
	return f.value, f.ok
}

// Batch writes to b, which the caller commits. Reading needs b to be indexed.
func Batch(b *pebble.Batch) store.Store { return batch{reader{b}, b} }

type reader struct{ from pebble.Reader }

func (r reader) Get(key []byte) ([]byte, bool) {
	value, closer, err := r.from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	must(err)
	value = bytes.Clone(value)
	must(closer.Close())
	return value, true
}

func (r reader) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return r.scan(from, to, (*pebble.Iterator).First, (*pebble.Iterator).Next)
}

func (r reader) ScanBack(from, to []byte) iter.Seq2[[]byte, []byte] {
	return r.scan(from, to, (*pebble.Iterator).Last, (*pebble.Iterator).Prev)
}

func (r reader) scan(from, to []byte, first, next func(*pebble.Iterator) bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if to != nil && bytes.Compare(from, to) >= 0 {
			return
		}
		it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		must(err)
		defer func() { must(it.Close()) }()
		for ok := first(it); ok; ok = next(it) {
			value, err := it.ValueAndErr()
			must(err)
			if !yield(it.Key(), value) {
				return
			}
		}
	}
}

type batch struct {
	reader
	to *pebble.Batch
}

func (b batch) Set(key, value []byte) { must(b.to.Set(key, value, nil)) }

func (b batch) Delete(key []byte) { must(b.to.Delete(key, nil)) }

func (b batch) DeleteRange(from, to []byte) {
	if bytes.Compare(from, to) < 0 {
		must(b.to.DeleteRange(from, to, nil))
	}
}

func must(err error) {
	if err != nil {
		panic(fmt.Errorf("%w: %w", store.ErrDamaged, err))
	}
}
