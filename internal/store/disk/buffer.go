package disk

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A Buffer is a store in front of an indexed batch, for many small reads and
// writes. It keeps only a key's last write, and passes writes on in the order of
// their keys, which Pebble takes fastest. Its reads share one iterator: Pebble's
// own Get builds a new one each time, and skips the last level's filters.
//
// Flush it before the batch is committed or closed.
type Buffer struct {
	to      batch
	writes  []write
	written map[string]int   // index into writes
	lookups *pebble.Iterator // over the batch as it was at the last Flush, or nil
}

type write struct {
	key, value []byte
	deletes    bool
}

// NewBuffer returns an empty buffer in front of b.
func NewBuffer(b *pebble.Batch) *Buffer {
	return &Buffer{to: batch{reader{b}, b}, written: map[string]int{}}
}

func (b *Buffer) Get(key []byte) ([]byte, bool) {
	if i, ok := b.written[string(key)]; ok {
		return bytes.Clone(b.writes[i].value), !b.writes[i].deletes
	}
	if b.lookups == nil {
		var err error
		b.lookups, err = b.to.from.NewIter(&pebble.IterOptions{UseL6Filters: true})
		must(err)
	}
	if !b.lookups.SeekPrefixGE(key) {
		must(b.lookups.Error())
		return nil, false
	}
	value, err := b.lookups.ValueAndErr()
	must(err)
	return bytes.Clone(value), true
}

func (b *Buffer) Set(key, value []byte) {
	both := slices.Concat(key, value)
	b.put(write{key: both[:len(key)], value: both[len(key):]})
}

func (b *Buffer) Delete(key []byte) { b.put(write{key: bytes.Clone(key), deletes: true}) }

func (b *Buffer) put(w write) {
	if i, ok := b.written[string(w.key)]; ok {
		b.writes[i] = w
		return
	}
	b.written[string(w.key)] = len(b.writes)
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
func (b *Buffer) Flush() {
	if b.lookups != nil {
		must(b.lookups.Close())
		b.lookups = nil
	}
	slices.SortFunc(b.writes, func(v, w write) int { return bytes.Compare(v.key, w.key) })
	for _, w := range b.writes {
		if w.deletes {
			b.to.Delete(w.key)
		} else {
			b.to.Set(w.key, w.value)
		}
	}
	b.writes = b.writes[:0]
	clear(b.written)
}
