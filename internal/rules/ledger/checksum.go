package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// These bound what one checksum reads. Each goes on where the last stopped.
const checksumRecords, checksumBytes = 256, 256 << 10

// TakeChecksum lets replicas tell whether their stores agree, so all must call it after the same batches. Each
// checksum includes the one before, so a difference never goes away. The logs' hashes cover every grant, change of
// state and deed at once. The rest of the store is covered a part at a time.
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
	from := decode(last, new(Checksum)).NextKey
	if len(from) == 0 {
		from = []byte{1} // the keys before are Raft's, and differ between replicas
	}
	next, records, bytes := new(Checksum), 0, 0
	for k, value := range s.Scan(from, nil) {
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
