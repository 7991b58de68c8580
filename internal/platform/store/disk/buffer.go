package disk

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A Buffer is a store in front of an indexed batch, for many small reads and
// writes. It keeps only a key's last write, and passes writes on in the order of
// their keys, which Pebble takes fastest. Its reads share one iterator: Pebble's
// own Get builds a new one each time, and skips the last level's filters.
//
// Flush it before the batch is committed or closed, or else Commit it.
type Buffer struct {
	to      batch
	writes  []write
	written map[string]int   // index into writes
	ahead   map[string]found // read ahead, and true until the next Flush
	lookups *pebble.Iterator // over the batch as it was at the last Flush, or nil
}

type write struct {
	key, value string // of one allocation
	deletes    bool
}

type found struct {
	value []byte
	ok    bool
}

// NewBuffer returns an empty buffer in front of b.
func NewBuffer(b *pebble.Batch) *Buffer {
	return &Buffer{to: batch{reader{b}, b}, written: map[string]int{}}
}

func (b *Buffer) Get(key []byte) ([]byte, bool) {
	if i, ok := b.written[string(key)]; ok {
		return []byte(b.writes[i].value), !b.writes[i].deletes
	}
	if f, ok := b.ahead[string(key)]; ok {
		return bytes.Clone(f.value), f.ok
	}
	if b.lookups == nil {
		b.lookups = newLookups(b.to.from)
	}
	f := lookUp(b.lookups, key)
	return f.value, f.ok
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

// ReadAhead looks up keys that will soon be wanted, in order and on several cores.
// It reads db, so the batch must not have written any of them yet.
func (b *Buffer) ReadAhead(db *pebble.DB, keys [][]byte) {
	const mostReaders, leastEach = 4, 32
	if len(keys) < leastEach {
		return
	}
	slices.SortFunc(keys, bytes.Compare)
	results := make([]found, len(keys))
	read := func(from, to int) {
		it := newLookups(db)
		for i := from; i < min(to, len(keys)); i++ {
			results[i] = lookUp(it, keys[i])
		}
		must(it.Close())
	}
	each := max(len(keys)/mostReaders+1, leastEach)
	var readers sync.WaitGroup
	for from := each; from < len(keys); from += each {
		readers.Go(func() { read(from, from+each) })
	}
	read(0, each)
	readers.Wait()
	if len(b.writes) == 0 { // most that is read is then written, along with a record
		b.writes, b.written = make([]write, 0, 3*len(keys)), make(map[string]int, 3*len(keys))
	}
	b.ahead = make(map[string]found, len(keys))
	for i, key := range keys {
		b.ahead[string(key)] = results[i]
	}
}

func (b *Buffer) Set(key, value []byte) {
	both := string(key) + string(value)
	b.put(write{key: both[:len(key)], value: both[len(key):]})
}

func (b *Buffer) Delete(key []byte) { b.put(write{key: string(key), deletes: true}) }

func (b *Buffer) put(w write) {
	if i, ok := b.written[w.key]; ok {
		b.writes[i] = w
		return
	}
	b.written[w.key] = len(b.writes)
	b.writes = append(b.writes, w)
}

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
	slices.SortFunc(b.writes, func(v, w write) int { return strings.Compare(v.key, w.key) })
	for _, w := range b.writes {
		if w.deletes {
			must(to.Delete([]byte(w.key), nil))
			continue
		}
		set := to.SetDeferred(len(w.key), len(w.value))
		copy(set.Key, w.key)
		copy(set.Value, w.value)
		must(set.Finish())
	}
	b.writes, b.ahead = b.writes[:0], nil
	clear(b.written)
}
