package node

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

// charterCopyFile, in a replica's folder, lets Salvage apply the log that is there.
const charterCopyFile = "charter-copy.yaml"

// Restore makes a replica's disk in dir from a backup. Its ledger is halted from the start, and has no live token.
// It returns a new bootstrap secret. No earlier one works, but for kept, if that is given.
func Restore(dir string, backup io.Reader, kept string) (secret string, err error) {
	err = replica.Restore(dir, backup, markRestored(kept, &secret))
	return secret, err
}

// Salvage is Restore from the folder of a stopped replica. If charterFile is empty, it uses the copy in that folder.
func Salvage(ctx context.Context, dir, from, charterFile, kept string) (secret string, err error) {
	replay := replayUnder(cmp.Or(charterFile, filepath.Join(from, charterCopyFile)))
	err = replica.Salvage(ctx, dir, from, replay, markRestored(kept, &secret))
	return secret, err
}

func markRestored(kept string, secret *string) func(*pebble.DB) error {
	return func(db *pebble.DB) error {
		return changeStore(db, func(s store.Store) error {
			if err := ledger.MarkRestored(s); err != nil {
				return err
			}
			*secret = ledger.EndBootstraps(s, rand.Uint64(), kept) + cryptorand.Text()
			return nil
		})
	}
}

func changeStore(db *pebble.DB, write func(store.Store) error) error {
	batch := db.NewIndexedBatch()
	defer batch.Close()
	if err := write(disk.Batch(batch)); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func replayUnder(charterFile string) replica.Replayer {
	return func(db *pebble.DB, isUnder func(rules string) bool) (func([]byte) error, error) {
		c, err := charter.Load(charterFile)
		if err != nil {
			return nil, fmt.Errorf("its last writes are only in its log, and applying that takes the charter: give --charter (%w)", err)
		}
		for nation := range c.Nations {
			if isUnder(ledger.Rules(c, nation)) {
				m := newMachine(c, nation, nil)
				return m.replay, m.Load(db)
			}
		}
		return nil, fmt.Errorf("its log was written under another charter than %s", charterFile)
	}
}

// replay is Apply for a machine that nobody else uses.
func (m *machine) replay(proposal []byte) error {
	entry, err := compat.Decode(proposal)
	if err != nil {
		return err
	}
	return changeStore(m.db, func(s store.Store) error {
		_, err := m.applyEntry(s, entry)
		return err
	})
}

// copyCharter writes charterCopyFile, unless that is up to date.
func (n *Node) copyCharter() {
	path := filepath.Join(n.config.Dir, charterCopyFile)
	text, err := n.charter.Marshal()
	if saved, _ := os.ReadFile(path); err == nil && !bytes.Equal(saved, text) {
		err = durable.Replace(path, text, 0o600)
	}
	if err != nil {
		n.log.Warn("a restore from this folder would need --charter", "error", err)
	}
}
