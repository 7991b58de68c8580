package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
)

// mostPooledBytes keeps one huge commit from holding its memory for good.
const mostPooledBytes = 4 << 20

var (
	tables    = sync.Pool{New: func() any { return &table{byHash: map[uint64]int{}} }}
	tableSeed = maphash.MakeSeed()
)

// A table is what a Buffer knows of some keys. It holds no pointers to them and is used again, so a write
// allocates nothing and finds its memory in the processor's cache.
type table struct {
	text   []byte // keys and values
	all    []entry
	byHash map[uint64]int // index into all. A key whose hash is taken by another has the next that is free
}

// An entry says where a key and its value are in the text.
type entry struct {
	keyAt, keyEnd, valueAt, valueEnd int
	lead                             uint64 // the key's first eight bytes, which spare a sort most comparisons of keys
	present                          bool   // or the key has no value
	written                          bool   // or it was only read
}

func (t *table) key(e *entry) []byte   { return t.text[e.keyAt:e.keyEnd] }
func (t *table) value(e *entry) []byte { return t.text[e.valueAt:e.valueEnd] }

// seek returns a key's entry, or nil and the hash under which to add it.
func (t *table) seek(key []byte) (*entry, uint64) {
	for hash := maphash.Bytes(tableSeed, key); ; hash++ {
		i, taken := t.byHash[hash]
		if !taken {
			return nil, hash
		} else if e := &t.all[i]; bytes.Equal(t.key(e), key) {
			return e, hash
		}
	}
}

func (t *table) find(key []byte) *entry {
	e, _ := t.seek(key)
	return e
}

// put returns the key's entry, which is good until the next put.
func (t *table) put(key, value []byte, present bool) *entry {
	e, hash := t.seek(key)
	if e == nil {
		var lead [8]byte
		copy(lead[:], key)
		t.byHash[hash] = len(t.all)
		t.all = append(t.all, entry{keyAt: len(t.text), keyEnd: len(t.text) + len(key), lead: binary.BigEndian.Uint64(lead[:])})
		t.text, e = append(t.text, key...), &t.all[len(t.all)-1]
	}
	if len(value) > e.valueEnd-e.valueAt {
		e.valueAt, t.text = len(t.text), append(t.text, value...)
	} else {
		copy(t.text[e.valueAt:], value)
	}
	e.valueEnd, e.present = e.valueAt+len(value), present
	return e
}

// drainWritten returns the entries that were written, by key. After it no key can be found or put.
func (t *table) drainWritten() []entry {
	written := slices.DeleteFunc(t.all, func(e entry) bool { return !e.written })
	slices.SortFunc(written, func(a, b entry) int {
		if a.lead != b.lead {
			return cmp.Compare(a.lead, b.lead)
		}
		return bytes.Compare(t.key(&a), t.key(&b))
	})
	return written
}

// release empties the table for another buffer.
func (t *table) release() {
	if cap(t.text) <= mostPooledBytes {
		t.text, t.all = t.text[:0], t.all[:0]
		clear(t.byHash)
		tables.Put(t)
	}
}
