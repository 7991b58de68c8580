package ledger

import (
	"errors"
	"iter"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// The ledger remembers for a day which orders each batch changed. Batches have the same numbers on every replica, so
// a client that loses its stream of changes can resume at any replica.

const keepChangesS = dayS

// ErrForgotten means that the ledger can't say what has changed since a position.
var ErrForgotten = errors.New("that place is over a day old, or of another ledger")

// A ChangePosition locates one change: its batch's version, and its index among that batch's changes.
type ChangePosition struct {
	Batch uint64
	Index int
}

// Before reports whether p comes before q.
func (p ChangePosition) Before(q ChangePosition) bool {
	return p.Batch < q.Batch || p.Batch == q.Batch && p.Index < q.Index
}

// Orders returns each order that the batch changed in any way, as often as it did.
func (o *Outcome) Orders() []*Order {
	if len(o.DataNoted) == 0 {
		return o.Changed
	}
	return slices.Concat(o.Changed, o.DataNoted)
}

func (l *Ledger) saveChanges() {
	if orders := l.outcome.Orders(); len(orders) > 0 {
		changes := &Changes{At: l.Now(), Serials: make([]uint64, len(orders))}
		for i, o := range orders {
			changes.Serials[i] = o.Serial
		}
		l.store.Set(key(changesPrefix, l.Version()), msg.Encode(changes))
	}
}

func (l *Ledger) sweepChanges(limit int) (swept int) {
	for k, value := range scan(l.store, changesPrefix, l.totals.ChangesSweptThrough+1) {
		// A record dated in the future is from before the time was set back. Waiting for it to age would stop the
		// sweep.
		if at := decode(value, new(Changes)).At; swept == limit || at <= l.Now() && at+keepChangesS > l.Settled() {
			break
		}
		l.store.Delete(k)
		l.totals.ChangesSweptThrough = keyNumber(k, 0)
		swept++
	}
	return swept
}

// NextChange returns the position of the first change that is still to come.
func (a Archive) NextChange() ChangePosition { return ChangePosition{Batch: a.totals().Batches + 1} }

func (a Archive) totals() *Totals {
	value, _ := a.Reader.Get(totalsKey)
	return decode(value, new(Totals))
}

// Changes yields the serial of each order that changed, from a position on.
func (a Archive) Changes(from ChangePosition) (iter.Seq2[ChangePosition, uint64], error) {
	if totals := a.totals(); from.Batch <= totals.ChangesSweptThrough || from.Batch > totals.Batches+1 {
		return nil, ErrForgotten
	}
	return func(yield func(ChangePosition, uint64) bool) {
		for k, value := range scan(a.Reader, changesPrefix, from.Batch) {
			for i, serial := range decode(value, new(Changes)).Serials {
				if at := (ChangePosition{keyNumber(k, 0), i}); !at.Before(from) && !yield(at, serial) {
					return
				}
			}
		}
	}, nil
}
