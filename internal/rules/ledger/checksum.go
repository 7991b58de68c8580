package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/skipindex"
	"accord.example/boreal/internal/world/msg"
)

// These bound what one checksum reads. Each goes on where the last stopped.
const checksumRecords, checksumBytes = 256, 256 << 10

// unswept are the prefixes of Raft's own keys, which differ between replicas, and of the logs and the orders' history. That history is
// nearly all of the store. To read it would take months, and would keep blocks in the cache that nobody has asked for.
var unswept = []byte{0, 'f', endedPrefix, idPrefix, submittedPrefix, dayPrefix, skipindex.SummaryPrefix}

// sweep yields the other records, from a key on.
func sweep(r store.Reader, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, skipped := range append(slices.Sorted(slices.Values(unswept)), 0xff) {
			if bytes.Compare(from, key(skipped)) < 0 {
				for k, value := range r.Scan(from, key(skipped)) {
					if !yield(k, value) {
						return
					}
				}
			}
			if after := key(skipped + 1); bytes.Compare(from, after) < 0 {
				from = after
			}
		}
	}
}

// TakeChecksum lets replicas tell whether their stores agree, so all must call it after the same batches. Each
// checksum includes the one before, so a difference never goes away. The logs' hashes cover every grant, change of
// state and deed at once. The records that later decisions rest on are covered a part at a time.
func TakeChecksum(s store.Store, nation int) []byte {
	sum := sha256.New()
	add := func(field []byte) {
		sum.Write(binary.AppendUvarint(nil, uint64(len(field))))
		sum.Write(field)
	}
	last, _ := s.Get(nameKey(upgradePrefix, "checksum"))
	totals, _ := s.Get(totalsKey)
	add(last)
	add(totals)
	for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
		_, hash := logOf(nation, kind).End(s)
		add(hash)
	}
	next, records, bytes := new(Checksum), 0, 0
	for k, value := range sweep(s, decode(last, new(Checksum)).NextKey) {
		if records == checksumRecords || bytes > checksumBytes {
			next.NextKey = slices.Clone(k)
			break
		}
		add(k)
		add(value)
		records, bytes = records+1, bytes+len(value)
	}
	next.Sum = sum.Sum(nil)
	s.Set(nameKey(upgradePrefix, "checksum"), msg.Encode(next))
	return next.Sum
}
