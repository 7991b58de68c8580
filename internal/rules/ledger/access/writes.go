package access

// A client or a proxy may send one write to several replicas, and a paused replica may propose its copy much later. By then
// another write may have decided otherwise. So the ledger remembers how each write ended, and no later copy changes anything.

import (
	"errors"
	"iter"
	"math"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

var (
	// ErrWriteRefused means that another copy of a write was refused. Ended says why.
	ErrWriteRefused = errors.New("that write has been refused")
	// ErrWriteReused means that a write's id belongs to a different request.
	ErrWriteReused = errors.New("that write id belongs to a different request")
)

// writtenKey is the key of a write's record if ended is 0, and otherwise its key in the index by age.
func writtenKey(ended int64, id []byte) []byte {
	return append(keyspace.Key(writtenPrefix, uint64(ended)), id...)
}

func idIn(k []byte) []byte { return k[len(writtenKey(0, nil)):] }

// Ended returns how the write with an id ended, or nil if it has not.
func Ended(r store.Reader, id []byte) *Written {
	if value, ok := r.Get(writtenKey(0, id)); ok {
		return keyspace.Decode(value, new(Written))
	}
	return nil
}

// End records how a write ended, unless that is known, and reports whether it was news.
// Its age counts from settled, the time by which the ledger forgets records.
func End(s store.Store, id []byte, how *Written, settled int64) (news bool) {
	if Ended(s, id) != nil {
		return false
	}
	s.Set(writtenKey(0, id), msg.Encode(how))
	s.Set(writtenKey(max(settled, 1), id), []byte{})
	return true
}

// EndedBetween yields the time and id of each write that ended in a range of settled times, oldest first. The range begins above 0.
func EndedBetween(r store.Reader, from, through uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for k := range r.Scan(keyspace.Key(writtenPrefix, from), keyspace.Key(writtenPrefix, through+1)) {
			if !yield(keyspace.Number(k, 0), slices.Clone(idIn(k))) {
				return
			}
		}
	}
}

// Reopen forgets those of some writes that ended at or after a settled time, so that each takes effect if it is sent again.
func Reopen(s store.Store, ids map[string]bool, from int64) {
	for ended, id := range EndedBetween(s, uint64(max(from, 1)), math.MaxInt64) {
		if ids[string(id)] {
			s.Delete(writtenKey(0, id))
			s.Delete(writtenKey(int64(ended), id))
		}
	}
}

// ForgetWrites forgets up to limit of the writes that ended by some settled time, oldest first.
func ForgetWrites(s store.Store, endedBy int64, limit int) (forgotten int) {
	for k := range keyspace.Scan(s, writtenPrefix, 1) {
		if forgotten == limit || int64(keyspace.Number(k, 0)) > endedBy {
			break
		}
		s.Delete(writtenKey(0, idIn(k)))
		s.Delete(k)
		forgotten++
	}
	return forgotten
}
