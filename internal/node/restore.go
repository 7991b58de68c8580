package node

import (
	cryptorand "crypto/rand"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
)

// Restore makes a replica's disk in dir from a backup. Its ledger is halted from the start, and has no live token.
// It returns a new bootstrap secret. No earlier one works, but for kept, if that is given.
func Restore(dir string, backup io.Reader, kept string) (secret string, err error) {
	err = replica.Restore(dir, backup, func(db *pebble.DB) error {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		if err := ledger.MarkRestored(disk.Batch(batch)); err != nil {
			return err
		}
		secret = ledger.EndBootstraps(disk.Batch(batch), rand.Uint64(), kept) + cryptorand.Text()
		return batch.Commit(pebble.NoSync)
	})
	return secret, err
}
