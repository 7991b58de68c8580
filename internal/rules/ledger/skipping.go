package ledger

// This file is all that joins package skipindex to the ledger's orders.

import (
	"cmp"
	"iter"
	"math"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/ledger/skipindex"
)

// backfillOrders is about a millisecond's reading, for each tick.
const backfillOrders = 512

func traitsOf(o *Order, horizonS int64) skipindex.Traits {
	g, r := glanceAt(o, horizonS), o.Request
	return skipindex.Traits{
		State: int(g.state), Start: g.span.Start, End: g.span.End, Satellite: g.satellite, Label: r.Label, Campaign: campaign.Of(r.Id), Desk: o.Desk(), Note: r.Note,
		Aimed: r.Target != nil, LonDeg: r.Target.GetLonDeg(), LatDeg: r.Target.GetLatDeg(),
	}
}

// backfill brings some more of an earlier release's orders into the index.
func (a Archive) backfill(index *skipindex.Index, s store.Store, horizonS int64) {
	index.Backfill(s, backfillOrders, func(last uint64) iter.Seq2[uint64, *skipindex.Traits] {
		return func(yield func(uint64, *skipindex.Traits) bool) {
			if last == 0 { // which a Listing would take for the newest
				return
			}
			for o := range a.Orders(Listing{From: last, Backward: true}) {
				if !yield(o.Filed(), new(traitsOf(o, horizonS))) {
					return
				}
			}
		}
	})
}

// within yields the stored orders under a prefix whose numbers are in a range.
func (a Archive) within(prefix byte, numbers skipindex.Range, backward bool) iter.Seq2[[]byte, []byte] {
	from, to := key(prefix, numbers.First), append(key(prefix, numbers.Last), 0)
	if backward {
		return a.Reader.ScanBack(from, to)
	}
	return a.Reader.Scan(from, to)
}

func (a Archive) hasOrders(numbers skipindex.Range) bool {
	for _, prefix := range [...]byte{endedPrefix, livePrefix} {
		for range a.within(prefix, numbers, false) {
			return true
		}
	}
	return false
}

// candidates yields the ranges of numbers that a search must read.
func (a Archive) candidates(s Search) iter.Seq[skipindex.Range] {
	all := skipindex.Range{First: s.From, Last: math.MaxUint64}
	if s.Backward {
		all = skipindex.Range{Last: cmp.Or(s.From, math.MaxUint64)}
	}
	if s.Index == nil {
		return func(yield func(skipindex.Range) bool) { yield(all) }
	}
	asked := *s.Index
	asked.Satellite = s.Satellite
	for _, state := range s.States {
		asked.States = append(asked.States, int(state))
	}
	if s.During != nil {
		asked.Start, asked.End = s.During.Start, s.During.End
	}
	return skipindex.Candidates(a.Reader, &asked, all, s.Backward)
}
