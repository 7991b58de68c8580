package disk

import (
	"bytes"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/store"
)

// A Buffer is a store in front of an indexed batch, for many small reads and
// writes. It keeps only a key's last write, and passes writes on in the order of
// their keys, which Pebble takes fastest. Its reads share one iterator: Pebble's
// own Get builds a new one each time, and skips the last level's filters.
//
// Flush it before the batch is committed or closed, or else Commit it.
type Buffer struct {
	to      batch
	filter  *Filter          // may be nil
	lookups *pebble.Iterator // over the batch as it was at the last Flush, or nil
	*table                   // nil until it is needed, and after a Flush
}

// NewBuffer returns an empty buffer in front of b.
func NewBuffer(b *pebble.Batch) *Buffer { return &Buffer{to: batch{reader{b}, b}} }

func (b *Buffer) entries() *table {
	if b.table == nil {
		b.table = tables.Get().(*table)
	}
	return b.table
}

func (b *Buffer) Get(key []byte) ([]byte, bool) {
	if e := b.entries().find(key); e != nil && e.present {
		return append([]byte{}, b.value(e)...), true
	} else if e != nil || b.filter.rulesOut(key) {
		return nil, false
	}
	if b.lookups == nil {
		b.lookups = newLookups(b.to.from)
	}
	f := lookUp(b.lookups, key)
	return f.value, f.ok
}

type found struct {
	value []byte
	ok    bool
}

func newLookups(r pebble.Reader) *pebble.Iterator {
	it, err := r.NewIter(&pebble.IterOptions{UseL6Filters: true})
	must(err)
	return it
}

func lookUp(it *pebble.Iterator, key []byte) found {
	if !it.SeekPrefixGE(key) {
		must(it.Error())
		return found{}
	}
	value, err := it.ValueAndErr()
	must(err)
	return found{bytes.Clone(value), true}
}

// ReadAhead looks up keys that will soon be wanted, in order and on several cores. It changes the slice.
func (b *Buffer) ReadAhead(keys [][]byte) {
	const mostReaders, each = 4, 16
	if len(keys) < store.LeastReadAhead {
		return
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return b.entries().find(key) != nil })
	slices.SortFunc(keys, bytes.Compare)
	results := make([]found, len(keys))
	// The caller does whatever no helper has begun, since on busy cores a helper may wait for milliseconds to start.
	parts := (len(keys) + each - 1) / each
	var taken atomic.Int64
	var unread sync.WaitGroup
	unread.Add(parts)
	read := func(it *pebble.Iterator) {
		for part := int(taken.Add(1)) - 1; part < parts; part = int(taken.Add(1)) - 1 {
			for i := part * each; i < min((part+1)*each, len(keys)); i++ {
				results[i] = lookUp(it, keys[i])
			}
			unread.Done()
		}
	}
	for helpers := min(max(len(keys)-1, 0)/store.LeastReadAhead, mostReaders-1); helpers >= 0; helpers-- {
		it := newLookups(b.to.from) // here, since making one may write to the batch
		defer func() { must(it.Close()) }()
		if helpers > 0 {
			go read(it)
		} else {
			read(it)
		}
	}
	unread.Wait()
	for i, key := range keys {
		b.entries().put(key, results[i].value, results[i].ok)
	}
}

func (b *Buffer) Set(key, value []byte) {
	b.filter.add(key)
	b.entries().put(key, value, true).written = true
}

func (b *Buffer) Delete(key []byte) { b.entries().put(key, nil, false).written = true }

func (b *Buffer) DeleteRange(from, to []byte) {
	b.Flush()
	b.to.DeleteRange(from, to)
}

func (b *Buffer) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return b.afterFlush(b.to.Scan(from, to))
}

func (b *Buffer) ScanBack(from, to []byte) iter.Seq2[[]byte, []byte] {
	return b.afterFlush(b.to.ScanBack(from, to))
}

func (b *Buffer) afterFlush(scan iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		b.Flush()
		scan(yield)
	}
}

// Flush passes all writes on to the batch. The buffer can be used again.
func (b *Buffer) Flush() { b.flushTo(b.to.to) }

// Commit commits the batch's writes and the buffer's, as one. It spares the buffer's the batch's index, which nobody will read any more.
func (b *Buffer) Commit(db *pebble.DB, options *pebble.WriteOptions) error {
	plain := db.NewBatch()
	defer plain.Close()
	if err := plain.Apply(b.to.to, nil); err != nil {
		return err
	}
	b.flushTo(plain)
	return plain.Commit(options)
}

func (b *Buffer) flushTo(to *pebble.Batch) {
	if b.lookups != nil {
		must(b.lookups.Close())
		b.lookups = nil
	}
	if b.table == nil {
		return
	}
	for _, e := range b.drainWritten() {
		if e.present {
			must(to.Set(b.key(&e), b.value(&e), nil))
		} else {
			must(to.Delete(b.key(&e), nil))
		}
	}
	b.release()
	b.table = nil
}
