// Package keyspace makes the keys of a ledger's store, and reads the records under them.
//
// A key is a prefix of one byte, and then big-endian numbers or a name. Each prefix belongs to package
// ledger or to one of its parts, and a test in package lint checks that no two are the same.
package keyspace

import (
	"encoding/binary"
	"fmt"
	"iter"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// KeyBytes is what a record counts for on top of its contents, wherever room in the store is rationed.
const KeyBytes = 32

// Key returns a key of numbers. Such keys sort as their numbers do.
func Key(prefix byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 1+8*len(numbers)), prefix)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

// Named returns the key of a name.
func Named(prefix byte, name string) []byte { return append([]byte{prefix}, name...) }

// Number returns one of the numbers that a key was made of.
func Number(k []byte, i int) uint64 { return binary.BigEndian.Uint64(k[1+8*i:]) }

// Scan yields the keys and values of a prefix, from the given numbers on.
func Scan(r store.Reader, prefix byte, from ...uint64) iter.Seq2[[]byte, []byte] {
	return r.Scan(Key(prefix, from...), Key(prefix+1))
}

// Decode reads what the ledger itself has stored, so a value that can't be read is damage.
func Decode[R msg.Record](value []byte, into R) R {
	if err := into.UnmarshalVT(value); err != nil {
		Damaged(err)
	}
	return into
}

// Records decodes the values of a scan.
func Records[T any, R interface {
	*T
	msg.Record
}](values iter.Seq2[[]byte, []byte]) iter.Seq[R] {
	return func(yield func(R) bool) {
		for _, value := range values {
			if !yield(Decode(value, R(new(T)))) {
				return
			}
		}
	}
}

// Damaged panics with store.ErrDamaged.
func Damaged(why error) { panic(fmt.Errorf("%w: in the ledger: %w", store.ErrDamaged, why)) }
