package replica

// A state and the proposals after it can be kept elsewhere, and put together again there.

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"

	"accord.example/boreal/internal/platform/store"
)

// ErrCompacted means that the log no longer reaches back so far.
var ErrCompacted = errors.New("the log no longer has that entry")

// AppliedIn returns the index of the last entry that a machine's store has applied.
func AppliedIn(r store.Reader) uint64 {
	if value, _ := r.Get(appliedKey); len(value) == 16 {
		return binary.BigEndian.Uint64(value[8:])
	}
	return 0
}

// SetApplied is for a mark of Restore's that has applied more entries. It says where the restored replica's log is to begin.
func SetApplied(db *pebble.DB, term, index uint64) error {
	return db.Set(appliedKey, position{term, index}.encode(), pebble.NoSync)
}

// Committed visits the proposals after one index and up to another, which the machine must have applied. It takes at least
// one entry, and stops at about mostBytes. It returns the index that it has got to. The caller must not change a proposal.
func (r *Replica) Committed(after, through uint64, mostBytes int, visit func(index uint64, proposal []byte)) (uint64, error) {
	entries, err := storage{raftLog: r.disk.log}.Entries(after+1, through+1, uint64(mostBytes))
	if errors.Is(err, raft.ErrCompacted) {
		err = ErrCompacted
	}
	for _, entry := range entries {
		if len(entry.Data) >= len(entryID{}) {
			visit(entry.GetIndex(), entry.Data[len(entryID{}):])
		}
	}
	return after + uint64(len(entries)), err
}

// ReadBackup checks a whole backup, and visits its records. They are valid only during the call.
func ReadBackup(r io.Reader, visit func(key, value []byte)) error {
	return readBlocks(r, func(block []byte) error {
		return readRecords(block, func(key, value []byte) error { visit(key, value); return nil })
	})
}
