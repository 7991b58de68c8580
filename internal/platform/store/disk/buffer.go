package disk

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A Buffer is a store in front of an indexed batch, for many small reads and
// writes. It keeps only a key's last write, and passes writes on in the order of
// their keys, which Pebble takes fastest. Its reads share one iterator: Pebble's
// own Get builds a new one each time, and skips the last level's filters.
//
// A buffer can follow one that is not committed yet, and then sees its writes. So one goroutine
// can fill a buffer while another commits the last and reads ahead for the next.
type Buffer struct {
	to           batch
	data         []byte // the keys and values of writes
	writes       []write
	flushed      int              // how many of writes the batch has
	written      map[string]int   // index into writes; it has every write since the last DeleteRange
	deletedRange bool             // there has been a DeleteRange
	previous     *Buffer          // or nil
	prefetched   map[string]found // perhaps without previous's writes
	lookups      *pebble.Iterator // likewise, or nil

	commit    sync.Once
	commitErr error
}

// A write has its key at text[from:mid], and its value at text[mid:to].
type write struct {
	from, mid, to int
	deletes       bool
}

type found struct {
	value []byte
	ok    bool
}

// NewBuffer returns an empty buffer in front of b.
func NewBuffer(b *pebble.Batch) *Buffer {
	return &Buffer{to: batch{reader{b}, b}, written: map[string]int{}}
}

// Prefetch looks up keys that will soon be wanted. It comes before any other use of the buffer.
// Every earlier buffer must have been committed, except for the one that this will follow.
func (b *Buffer) Prefetch(keys [][]byte) {
	const least, writesPerRead, bytesPerRead = 32, 3, 256
	if len(keys) < least {
		return
	}
	// Growing these a step at a time took a tenth of a flood's applying.
	b.writes, b.written = make([]write, 0, writesPerRead*len(keys)), make(map[string]int, writesPerRead*len(keys))
	b.data, b.prefetched = make([]byte, 0, bytesPerRead*len(keys)), make(map[string]found, len(keys))
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		b.prefetched[string(key)] = b.lookUp(key)
	}
	b.CloseIterator()
}

// Follow puts this buffer after one that is written no more, if that is not nil. Any buffer before
// that one must have been committed.
func (b *Buffer) Follow(before *Buffer) {
	if b.previous = before; before != nil && before.deletedRange {
		must(before.Commit())
		b.prefetched = nil
	}
}

func (b *Buffer) Get(key []byte) ([]byte, bool) {
	for _, in := range [...]*Buffer{b, b.previous} {
		if in == nil {
			continue
		}
		if i, ok := in.written[string(key)]; ok {
			w := in.writes[i]
			return bytes.Clone(in.data[w.mid:w.to]), !w.deletes
		}
	}
	if f, ok := b.prefetched[string(key)]; ok {
		return bytes.Clone(f.value), f.ok
	}
	f := b.lookUp(key)
	return f.value, f.ok
}

func (b *Buffer) lookUp(key []byte) found {
	if b.lookups == nil {
		var err error
		b.lookups, err = b.to.from.NewIter(&pebble.IterOptions{UseL6Filters: true})
		must(err)
	}
	if !b.lookups.SeekPrefixGE(key) {
		must(b.lookups.Error())
		return found{}
	}
	value, err := b.lookups.ValueAndErr()
	must(err)
	return found{bytes.Clone(value), true}
}

// CloseIterator releases the iterator that reads share. The next read opens another.
func (b *Buffer) CloseIterator() {
	if b.lookups != nil {
		must(b.lookups.Close())
		b.lookups = nil
	}
}

func (b *Buffer) Set(key, value []byte) { b.put(key, value, false) }

func (b *Buffer) Delete(key []byte) { b.put(key, nil, true) }

func (b *Buffer) put(key, value []byte, deletes bool) {
	from := len(b.data)
	b.data = append(append(b.data, key...), value...)
	w := write{from, from + len(key), len(b.data), deletes}
	if i, ok := b.written[string(key)]; ok && i >= b.flushed {
		b.writes[i] = w
		return
	}
	b.written[string(key)] = len(b.writes)
	b.writes = append(b.writes, w)
}

func (b *Buffer) DeleteRange(from, to []byte) {
	b.Flush()
	b.to.DeleteRange(from, to)
	clear(b.written)
	b.deletedRange, b.previous, b.prefetched = true, nil, nil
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

// Flush passes all writes on to the batch, and commits the buffer that this one follows. The buffer can be used again.
func (b *Buffer) Flush() {
	b.CloseIterator()
	if b.previous != nil {
		must(b.previous.Commit())
	}
	key := func(w write) []byte { return b.data[w.from:w.mid] }
	writes := slices.Clone(b.writes[b.flushed:]) // a follower may be reading them
	slices.SortFunc(writes, func(v, w write) int { return bytes.Compare(key(v), key(w)) })
	for _, w := range writes {
		if w.deletes {
			b.to.Delete(key(w))
		} else {
			b.to.Set(key(w), b.data[w.mid:w.to])
		}
	}
	b.flushed = len(b.writes)
}

// Commit flushes the buffer and commits its batch, without a sync. Once the buffer is written no
// more, any goroutine may call it, any number of times.
func (b *Buffer) Commit() error {
	b.commit.Do(func() {
		if b.previous != nil {
			b.commitErr = b.previous.Commit()
		}
		if b.previous, b.prefetched = nil, nil; b.commitErr == nil {
			b.Flush()
			b.commitErr = b.to.to.Commit(pebble.NoSync)
		}
	})
	return b.commitErr
}
