package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"sync"

	"github.com/tidwall/btree"
)

// Memory is a Store without a disk. It is safe for concurrent use, and a scan sees the store as it
// was when the scan began.
type Memory struct {
	mu   sync.Mutex
	tree *btree.BTreeG[pair]
	// scans counts those under way on tree. A write then leaves that tree to them, and goes on with
	// a copy. Copying at every scan instead would make the next writes copy nodes for nothing.
	scans int
}

// A pair repeats its key's first bytes as numbers, so that most comparisons follow no pointer.
type pair struct {
	high, low  uint64
	key, value []byte
}

func pairOf(key, value []byte) pair {
	var first [16]byte
	copy(first[:], key)
	return pair{binary.BigEndian.Uint64(first[:]), binary.BigEndian.Uint64(first[8:]), key, value}
}

func (a pair) less(b pair) bool {
	switch {
	case a.high != b.high:
		return a.high < b.high
	case a.low != b.low:
		return a.low < b.low
	}
	return bytes.Compare(a.key, b.key) < 0
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{tree: btree.NewBTreeGOptions(pair.less, btree.Options{NoLocks: true, Degree: 16})}
}

// Clone returns an independent copy, in constant time.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{tree: m.tree.Copy()}
}

func (m *Memory) Get(key []byte) ([]byte, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p, ok := m.tree.Get(pairOf(key, nil))
	return bytes.Clone(p.value), ok
}

// scan lends a tree that nothing changes meanwhile.
func (m *Memory) scan(read func(*btree.BTreeG[pair])) {
	m.mu.Lock()
	tree := m.tree
	m.scans++
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.tree == tree {
			m.scans--
		}
	}()
	read(tree)
}

func (m *Memory) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		m.scan(func(tree *btree.BTreeG[pair]) {
			tree.Ascend(pairOf(from, nil), func(p pair) bool {
				return (to == nil || bytes.Compare(p.key, to) < 0) && yield(p.key, p.value)
			})
		})
	}
}

func (m *Memory) ScanBack(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		step := func(p pair) bool {
			if to != nil && bytes.Equal(p.key, to) {
				return true
			}
			return bytes.Compare(p.key, from) >= 0 && yield(p.key, p.value)
		}
		m.scan(func(tree *btree.BTreeG[pair]) {
			if to == nil {
				tree.Reverse(step)
			} else {
				tree.Descend(pairOf(to, nil), step)
			}
		})
	}
}

// writable returns a tree that no scan is reading. The caller holds mu.
func (m *Memory) writable() *btree.BTreeG[pair] {
	if m.scans > 0 {
		m.tree, m.scans = m.tree.Copy(), 0
	}
	return m.tree
}

func (m *Memory) Set(key, value []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.writable().Set(pairOf(bytes.Clone(key), bytes.Clone(value)))
}

func (m *Memory) Delete(key []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.writable().Delete(pairOf(key, nil))
}

func (m *Memory) DeleteRange(from, to []byte) {
	for key := range m.Scan(from, to) {
		m.Delete(key)
	}
}
