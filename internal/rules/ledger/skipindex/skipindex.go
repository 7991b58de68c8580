// Package skipindex lets a filtered list pass over the orders that can't match.
//
// Orders are stored by number. For each block of 256 numbers there is one summary of all that its orders have ever been, and a
// list reads only the blocks whose summaries may match. It promises never to rule out an order that matches.
//
// An index with a key for each order and trait would at least double what an order writes. A summary is written once for each commit
// that adds to it, however many orders that has. See journal/finding-orders.md.
package skipindex

import (
	"encoding/binary"
	"iter"
	"math"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/keyspace"
)

// SummaryPrefix and a block make the key of its summary. Alone, it is the key of the number from which all orders are in summaries.
// A store of an earlier release lacks both, so all its orders are read until Backfill has come to them.
const SummaryPrefix = '^'

const (
	blockOrders = 256
	// cachedBlocks spares the reads for four million open orders, in 8 to 24 MB.
	cachedBlocks = 16384
)

// A Range is the numbers from First to Last, with both.
type Range struct{ First, Last uint64 }

func blockRange(block uint64) Range {
	return Range{block * blockOrders, block*blockOrders + blockOrders - 1}
}

// An Index gathers one commit's changes to the summaries. Its zero value is ready for use.
type Index struct {
	cache   map[uint64]*cached // by block. After a Flush each is as in the store, so what is cached changes no write
	changed []*cached
	thinned []uint64 // blocks that have lost orders
	whole   bool     // Backfill has nothing left to do
}

type cached struct {
	summary
	block   uint64
	changed bool
}

// Add notes an order as it now is.
func (x *Index) Add(r store.Reader, number uint64, t *Traits) {
	block := number / blockOrders
	c := x.cache[block]
	if c == nil {
		c = &cached{block: block}
		if c.summary, _ = r.Get(keyspace.Key(SummaryPrefix, block)); c.summary == nil {
			c.summary = newSummary()
		}
		if x.cache == nil {
			x.cache = map[uint64]*cached{}
		}
		x.cache[block] = c
	}
	if c.add(t) && !c.changed {
		c.changed, x.changed = true, append(x.changed, c)
	}
}

// Removed notes that an order has been deleted.
func (x *Index) Removed(number uint64) {
	if block, n := number/blockOrders, len(x.thinned); n == 0 || x.thinned[n-1] != block {
		x.thinned = append(x.thinned, block)
	}
}

// Flush ends a commit. It saves the summaries that have changed, and deletes those whose orders are all gone.
func (x *Index) Flush(s store.Store, hasOrders func(Range) bool) {
	for _, c := range x.changed {
		s.Set(keyspace.Key(SummaryPrefix, c.block), c.summary)
		c.changed = false
	}
	for _, block := range x.thinned {
		if !hasOrders(blockRange(block)) {
			s.Delete(keyspace.Key(SummaryPrefix, block))
			delete(x.cache, block)
		}
	}
	if x.changed, x.thinned = x.changed[:0], x.thinned[:0]; len(x.cache) > cachedBlocks {
		x.cache = nil
	}
}

// indexedFrom is the number from which every order is in its block's summary.
func indexedFrom(r store.Reader) uint64 {
	if value, ok := r.Get(keyspace.Key(SummaryPrefix)); ok {
		return binary.BigEndian.Uint64(value)
	}
	return math.MaxUint64
}

// Backfill adds up to so many of the orders that an earlier release stored, newest first. upTo yields the orders from a number down.
func (x *Index) Backfill(s store.Store, most int, upTo func(last uint64) iter.Seq2[uint64, *Traits]) {
	if x.whole {
		return
	}
	from := indexedFrom(s)
	if x.whole = from == 0; x.whole {
		return
	}
	reached := uint64(0)
	for number, traits := range upTo(from - 1) {
		if x.Add(s, number, traits); most == 1 {
			reached = number
			break
		}
		most--
	}
	s.Set(keyspace.Key(SummaryPrefix), binary.BigEndian.AppendUint64(nil, reached))
}

// Candidates yields, in order, the parts of a range in which some order may pass a filter.
func Candidates(r store.Reader, f *Filter, within Range, backward bool) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		from, probe := indexedFrom(r), f.probe()
		offer := func(part Range) bool {
			part = Range{max(part.First, within.First), min(part.Last, within.Last)}
			return part.First > part.Last || yield(part)
		}
		unindexed := func() bool { return from == 0 || offer(Range{0, from - 1}) }
		scan := r.Scan
		if backward {
			scan = r.ScanBack
		} else if !unindexed() {
			return
		}
		if first := max(from, within.First); first <= within.Last {
			for k, value := range scan(keyspace.Key(SummaryPrefix, first/blockOrders), keyspace.Key(SummaryPrefix, within.Last/blockOrders+1)) {
				if block := blockRange(keyspace.Number(k, 0)); probe.passes(value) && !offer(Range{max(block.First, from), block.Last}) {
					return
				}
			}
		}
		if backward {
			unindexed()
		}
	}
}
