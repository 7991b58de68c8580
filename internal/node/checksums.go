package node

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

const (
	// checksumEveryS is in mission time, so that all replicas take their checksums after the same batches.
	checksumEveryS        = 60
	compareChecksumsEvery = 10 * time.Second
	// keptChecksums covers the lag between replicas, also on a fast clock.
	keptChecksums = 32
)

// checksums holds the ledger's latest checksums, by the revision at which each was taken.
type checksums struct {
	mismatches atomic.Uint64

	mu         sync.Mutex
	byRevision map[uint64][]byte
}

func (c *checksums) add(revision uint64, sum []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byRevision == nil {
		c.byRevision = map[uint64][]byte{}
	}
	if c.byRevision[revision] = sum; len(c.byRevision) > keptChecksums {
		delete(c.byRevision, slices.Min(slices.Collect(maps.Keys(c.byRevision))))
	}
}

func (c *checksums) latest() map[uint64][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.byRevision)
}

// compareChecksums regularly compares this replica's ledger with its siblings'. If a majority has
// another, it marks its own disk as corrupt, and so starts over and copies theirs.
func (n *Node) compareChecksums(ctx context.Context) {
	n.Metrics().MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "boreal_checksum_mismatches_total", Help: "Comparisons in which a sibling's ledger differed from this replica's.",
	}, func() float64 { return float64(n.machine.checksums.mismatches.Load()) }))
	for clock.Pause(ctx, compareChecksumsEvery) {
		if revision, outvoted := findMismatch(n.Ledgers(ctx), n.config.Replica); outvoted {
			n.replica.MarkCorrupt(fmt.Errorf("at revision %d its ledger differs from the majority's", revision))
		}
	}
}

// noteMismatch is for the replica that is called, since the caller may start over before anyone has read its metrics.
func (n *Node) noteMismatch(ours, theirs *wire.LedgerStatus, sibling int) {
	if revision, _ := findMismatch([]*wire.LedgerStatus{ours, theirs}, 0); revision != 0 {
		n.machine.checksums.mismatches.Add(1)
		n.log.Error("a sibling's ledger differs from this one's", "sibling", sibling, "revision", revision)
	}
}

// findMismatch returns a revision at which a sibling's checksum differs from ours, or 0. We are outvoted if a
// majority of all the replicas agrees on another.
func findMismatch(all []*wire.LedgerStatus, self int) (at uint64, outvoted bool) {
	for revision, ours := range all[self].Checksums {
		for _, sibling := range all {
			theirs := sibling.GetChecksums()[revision]
			if theirs == nil || bytes.Equal(theirs, ours) {
				continue
			}
			if at = revision; most(all, func(s *wire.LedgerStatus) bool { return bytes.Equal(s.Checksums[revision], theirs) }) {
				return revision, true
			}
		}
	}
	return at, false
}
