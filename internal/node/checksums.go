package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

const (
	compareChecksumsEvery = 10 * time.Second
	// keptChecksums covers the lag between replicas, also on a fast clock.
	keptChecksums = 32
)

// checksums holds the ledger's latest checksums, by the batch at which each was taken.
type checksums struct {
	mu      sync.Mutex
	byBatch map[uint64][]byte
}

func (c *checksums) observe(outcome *ledger.Outcome) {
	if outcome.Checksum == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byBatch == nil {
		c.byBatch = map[uint64][]byte{}
	}
	if c.byBatch[outcome.Version] = outcome.Checksum; len(c.byBatch) > keptChecksums {
		delete(c.byBatch, slices.Min(slices.Collect(maps.Keys(c.byBatch))))
	}
}

func (c *checksums) latest() map[uint64][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.byBatch)
}

func (c *checksums) reset() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.byBatch)
}

// compareChecksums regularly compares this replica's ledger with its siblings'. If a majority has
// another ledger, it marks its own disk as corrupt, and so copies theirs at the next start.
func (n *Node) compareChecksums(ctx context.Context) {
	for clock.Pause(ctx, compareChecksumsEvery) {
		switch batch, outvoted := findMismatch(n.askSiblings(ctx), n.machine.checksums.latest()); {
		case outvoted:
			n.replica.MarkCorrupt(fmt.Errorf("at batch %d its ledger differs from the majority's", batch))
		case batch != 0:
			n.metrics.disagreements.Inc()
			n.log.Error("a sibling's ledger differs from this one's", "batch", batch)
		}
	}
}

// findMismatch returns a batch at which a sibling's checksum differs from ours, or 0. We are outvoted if a
// majority of all the replicas agrees on another.
func findMismatch(siblings []*wire.Health, ours map[uint64][]byte) (at uint64, outvoted bool) {
	for batch, sum := range ours {
		others := map[string]int{}
		for _, sibling := range siblings {
			if theirs := sibling.GetChecksums()[batch]; theirs != nil && !slices.Equal(theirs, sum) {
				at = batch
				if others[string(theirs)]++; others[string(theirs)] > len(siblings)/2 {
					return batch, true
				}
			}
		}
	}
	return at, false
}
