package node

import (
	"crypto/ed25519"
	"os"

	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
)

// Restore makes a replica's disk in dir from a backup file, or an empty ledger if backup is "". The
// ledger stays dormant until the partners vote it a new life under key, which must be used for no other
// disk.
func Restore(dir, backup string, key ed25519.PublicKey) error {
	await := func(s store.Store) { ledger.Restore(s, key) }
	if backup == "" {
		return replica.Refound(dir, nil, await)
	}
	file, err := os.Open(backup)
	if err != nil {
		return err
	}
	defer file.Close()
	return replica.Refound(dir, file, await)
}
