package store

import (
	"bytes"
	"iter"

	"github.com/tidwall/btree"
)

// Memory is a Store without a disk. It is safe for concurrent use.
type Memory struct {
	tree *btree.BTreeG[pair]
}

type pair struct{ key, value []byte }

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{btree.NewBTreeG(func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Clone returns an independent copy, in constant time.
func (m *Memory) Clone() *Memory { return &Memory{m.tree.Copy()} }

func (m *Memory) Get(key []byte) ([]byte, bool) {
	p, ok := m.tree.Get(pair{key: key})
	return bytes.Clone(p.value), ok
}

func (m *Memory) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		m.tree.Copy().Ascend(pair{key: from}, func(p pair) bool {
			return (to == nil || bytes.Compare(p.key, to) < 0) && yield(p.key, p.value)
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
		if to == nil {
			m.tree.Copy().Reverse(step)
		} else {
			m.tree.Copy().Descend(pair{key: to}, step)
		}
	}
}

func (m *Memory) Set(key, value []byte) {
	m.tree.Set(pair{bytes.Clone(key), bytes.Clone(value)})
}

func (m *Memory) Delete(key []byte) { m.tree.Delete(pair{key: key}) }

func (m *Memory) DeleteRange(from, to []byte) {
	for key := range m.Scan(from, to) {
		m.Delete(key)
	}
}
