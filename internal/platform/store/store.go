// Package store is the ordered key-value store that the pure packages keep
// their state in, so that the same rules run on a disk and in a simulator.
//
// No method returns an error. A disk that fails makes its store panic, because
// a process that can't trust its state must stop rather than answer.
package store

import (
	"errors"
	"iter"
)

// ErrDamaged marks the panics of a store that fails, and of a reader who finds in
// one what was never written. An owner who can do without the data may catch them.
var ErrDamaged = errors.New("a store is damaged")

// A Reader reads keys in byte order. Ranges run from from up to, but without,
// to; a nil to means no end.
type Reader interface {
	// Get returns a value that is the caller's to keep and change.
	Get(key []byte) ([]byte, bool)
	// Scan yields rising keys. Key and value last only until the next step.
	// Writes made during a scan are not seen by it.
	Scan(from, to []byte) iter.Seq2[[]byte, []byte]
	// ScanBack is Scan with falling keys.
	ScanBack(from, to []byte) iter.Seq2[[]byte, []byte]
}

// A ReaderAhead can look up keys that will soon be wanted all at once, which changes no answer.
type ReaderAhead interface{ ReadAhead(keys [][]byte) }

// LeastReadAhead is the fewest keys for which that pays.
const LeastReadAhead = 16

// A Store is a Reader that sees its own writes. It copies what it is given.
type Store interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange needs both ends.
	DeleteRange(from, to []byte)
}

// PrefixEnd returns the first key after all those that start with prefix, or
// nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}
