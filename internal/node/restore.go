package node

import (
	"io"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/replica"
	"accord.example/boreal/internal/store/disk"
)

// Restore makes a replica's disk in dir from a backup. Its ledger is halted from the start, and has no live token.
func Restore(dir string, backup io.Reader) error {
	return replica.Restore(dir, backup, func(db *pebble.DB) error {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		if err := ledger.MarkRestored(disk.Batch(batch)); err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	})
}
