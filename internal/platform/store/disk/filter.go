package disk

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/store"
)

const (
	// filterWords take 8 MiB. They let through one missing key in 200 with four million keys, and one in seven with filterKeys.
	filterWords, filterKeys = 1 << 20, 16 << 20
	// learntPerLookup is how many stored keys a filter reads for each lookup that it can't spare yet. That about doubles their cost.
	learntPerLookup = 16
	leastLookups    = 32 // in one commit, for it to learn
)

// A Filter is a Bloom filter of all a database's keys that begin with one byte, for lookups that mostly miss. Pebble has
// filters only for its files, and must still search each memtable.
//
// It takes no memory until many such keys are looked up at once. From then on it reads the stored keys bit by bit, and rules none
// out until it has them all. Every write to the database must go through a Buffer that has the filter, one at a time.
type Filter struct {
	prefix byte
	words  []uint64
	added  int
	unread []byte // the key from which it has yet to read; nil once it has read all
}

// NewFilter returns a filter that knows nothing yet.
func NewFilter(prefix byte) *Filter { return &Filter{prefix: prefix} }

// UseFilter must come before the buffer's first write. It is given the keys that will be looked up, and deletes those that db lacks
// from the slice, as far as the filter knows.
func (b *Buffer) UseFilter(f *Filter, db *pebble.DB, keys [][]byte) [][]byte {
	if b.filter = f; len(keys) >= leastLookups && slices.ContainsFunc(keys, f.covers) {
		f.learn(db, learntPerLookup*len(keys))
	}
	return slices.DeleteFunc(keys, f.rulesOut)
}

func (f *Filter) covers(key []byte) bool { return f != nil && len(key) > 0 && key[0] == f.prefix }

// place gives a key four bits of one word, which costs one miss of the processor's cache.
func (f *Filter) place(key []byte) (word *uint64, mask uint64) {
	hash := maphash.Bytes(tableSeed, key)
	for i := range 4 {
		mask |= 1 << (bits.RotateLeft64(hash, 6*i+6) % 64)
	}
	return &f.words[hash%filterWords], mask
}

func (f *Filter) add(key []byte) {
	if f.covers(key) && f.words != nil {
		word, mask := f.place(key)
		*word |= mask
		f.added++
	}
}

func (f *Filter) rulesOut(key []byte) bool {
	if !f.covers(key) || f.words == nil || f.unread != nil {
		return false
	}
	word, mask := f.place(key)
	return *word&mask != mask
}

// learn reads some more of the stored keys. A filter that has been crowded by later writes starts again, which drops the deleted keys.
func (f *Filter) learn(db *pebble.DB, keys int) {
	if f.words == nil || f.added > filterKeys {
		f.words, f.unread = make([]uint64, filterWords), []byte{f.prefix}
	} else if f.unread == nil {
		return
	}
	var unread []byte
	for key := range Reader(db).Scan(f.unread, store.PrefixEnd([]byte{f.prefix})) {
		if keys--; keys < 0 {
			unread = bytes.Clone(key)
			break
		}
		f.add(key)
	}
	f.unread, f.added = unread, 0
}
