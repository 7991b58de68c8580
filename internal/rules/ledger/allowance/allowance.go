// Package allowance counts how many seconds of work a group of orders has been granted on borrowed quota, so that a desk can cap that.
//
// A group has a name. Each of its orders that borrowed has one draw, which is set again whenever the order is saved.
// So the counts follow from the orders alone, and a recovery that brings those back brings the counts too.
package allowance

import (
	"encoding/binary"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/keyspace"
)

const drawPrefix = '&' // an order's number: its seconds, and its group's name

type draw struct {
	group   string
	seconds int64
}

// A Book has all the draws.
type Book struct {
	draws    map[uint64]draw  // by order
	drawnS   map[string]int64 // by group
	supposed map[string]int64 // by group: what a rehearsal has added to that
}

// Load reads the book from a store.
func Load(r store.Reader) *Book {
	b := &Book{draws: map[uint64]draw{}, drawnS: map[string]int64{}}
	for k, value := range keyspace.Scan(r, drawPrefix) {
		d := draw{string(value[8:]), int64(binary.BigEndian.Uint64(value))}
		b.draws[keyspace.Number(k, 0)] = d
		b.drawnS[d.group] += d.seconds
	}
	return b
}

// Set records an order's draw, in place of any that it had.
func (b *Book) Set(s store.Store, order uint64, group string, seconds int64) {
	if d := (draw{group, seconds}); b.draws[order] != d {
		b.Drop(s, order)
		b.draws[order] = d
		b.drawnS[group] += seconds
		s.Set(keyspace.Key(drawPrefix, order), append(binary.BigEndian.AppendUint64(nil, uint64(seconds)), group...))
	}
}

// Drop gives an order's draw back to its group, if it has one.
func (b *Book) Drop(s store.Store, order uint64) {
	d, has := b.draws[order]
	if !has {
		return
	}
	if b.drawnS[d.group] -= d.seconds; b.drawnS[d.group] == 0 {
		delete(b.drawnS, d.group)
	}
	delete(b.draws, order)
	s.Delete(keyspace.Key(drawPrefix, order))
}

// DrawnS is the sum of a group's draws.
func (b *Book) DrawnS(group string) int64 { return b.drawnS[group] + b.supposed[group] }

// Draw returns an order's, or no group if it has none.
func (b *Book) Draw(order uint64) (group string, seconds int64) {
	return b.draws[order].group, b.draws[order].seconds
}

// Rehearsal returns a view on which Suppose may be called. It is good until the book next changes.
func (b *Book) Rehearsal() *Book { return &Book{b.draws, b.drawnS, map[string]int64{}} }

// Suppose adds to a group's sum in a Rehearsal.
func (b *Book) Suppose(group string, seconds int64) { b.supposed[group] += seconds }
