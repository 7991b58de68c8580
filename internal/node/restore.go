package node

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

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
// With withoutLog it takes only the saved state.
func Salvage(ctx context.Context, dir, from, charterFile, kept string, withoutLog bool) (secret string, err error) {
	source := replica.Source{Dir: from, Suspect: disk.StoreCrashed(filepath.Join(from, crashFile)), WithoutLog: withoutLog}
	var log replay
	gather := log.gather(cmp.Or(charterFile, filepath.Join(from, charterCopyFile)))
	err = replica.Salvage(ctx, dir, source, gather, log.apply, markRestored(kept, &secret))
	if errors.Is(err, replica.ErrLog) {
		err = fmt.Errorf("%w; give --without-log to restore only its saved state, and leave its last writes to the nation's copy", err)
	}
	return secret, err
}

func markRestored(kept string, secret *string) func(*pebble.DB) error {
	return func(db *pebble.DB) error {
		return changeStore(db, func(s store.Store) error {
			if err := ledger.MarkRestored(s); err != nil {
				return err
			}
			compat.BreakDigest(s)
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

// A replay is the end of a folder's log, which its saved state lacks.
type replay struct {
	charter *charter.Charter
	nation  int
	entries []compat.Entry
}

func (r *replay) gather(charterFile string) replica.Replayer {
	return func(_ *pebble.DB, isUnder func(rules string) bool) (_ func([]byte) error, err error) {
		if r.charter, err = charter.Load(charterFile); err != nil {
			return nil, fmt.Errorf("its last writes are only in its log, and applying that takes the charter: give --charter (%w)", err)
		}
		for r.nation = range r.charter.Nations {
			if isUnder(ledger.Rules(r.charter, r.nation)) {
				return r.add, nil
			}
		}
		return nil, fmt.Errorf("its log was written under another charter than %s", charterFile)
	}
}

func (r *replay) add(proposal []byte) error {
	entry, err := compat.Decode(bytes.Clone(proposal))
	r.entries = append(r.entries, entry)
	return err
}

// apply applies the entries that were surely committed, or may have been confirmed without the stations. It sets the records of the rest aside.
func (r *replay) apply(db *pebble.DB) error {
	if len(r.entries) == 0 {
		return nil
	}
	trial := db.NewIndexedBatch()
	defer trial.Close()
	count, unproven, err := r.split(disk.Batch(trial))
	if err != nil {
		return err
	}
	return changeStore(db, func(s store.Store) error {
		err := r.run(s, r.entries[:count], func(*ledger.Ledger) {})
		if unproven != nil {
			ledger.SetAside(s, unproven)
		}
		return err
	})
}

// split tries all the entries on a store. It returns how many to apply, and the records that the others change, if any.
func (r *replay) split(s store.Store) (count int, unproven *ledger.Records, err error) {
	archive, log := ledger.Archive{Reader: s}, ledger.ChangeLog(r.nation)
	proven, _ := log.End(s)  // a saved state has only what was committed
	ends := []uint64{proven} // of the log of changes, after so many entries
	err = r.run(s, r.entries, func(l *ledger.Ledger) {
		end, _ := log.End(s)
		ends, proven = append(ends, end), max(proven, archive.CopiedThrough())
		if !r.waitsForStations(l) {
			proven = end
		}
	})
	if count = slices.IndexFunc(ends[1:], func(end uint64) bool { return end > proven }); count < 0 || err != nil {
		return len(r.entries), nil, err
	}
	unproven, _ = archive.Piece(r.nation, ends[count], math.MaxUint64, math.MaxInt)
	return count, unproven, nil
}

// waitsForStations reports whether the copy must say what a ledger confirmed. An earlier release's, which is nil here, didn't wait for
// its stations. And all of a lone replica's log is committed.
func (r *replay) waitsForStations(l *ledger.Ledger) bool {
	if l == nil || len(r.charter.Nations[r.nation].Replicas) == 1 {
		return false
	}
	return len(l.Keepers().Set.Quorum(l.Charter(), r.nation).Everyone) > 0 && l.Halted() == ""
}

func (r *replay) run(s store.Store, entries []compat.Entry, after func(*ledger.Ledger)) (err error) {
	m := newMachine(r.charter, r.nation, nil)
	if m.applier, m.ledger, err = compat.Load(r.charter, r.nation, s); err != nil {
		return err
	}
	for _, entry := range entries {
		if _, err := m.applyEntry(s, entry); err != nil {
			return fmt.Errorf("apply its log: %w", err)
		}
		after(m.ledger)
	}
	return nil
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
