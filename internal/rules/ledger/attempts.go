package ledger

// A refusal is saved even if it is retryable, or a late copy of its request could be granted after the desk was told
// no. A desk that wants to try again says so with a higher attempt, which becomes a new order under the same id.

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"accord.example/boreal/internal/world/msg"
)

// SameOrder reports whether two requests differ in nothing but their attempts.
func (r *Request) SameOrder(other *Request) bool {
	if r.Attempt != other.Attempt {
		r = decode(msg.Encode(r), new(Request))
		r.Attempt = other.Attempt
	}
	return bytes.Equal(msg.Encode(r), msg.Encode(other))
}

// Answers reports whether a saved order is the answer to a request with its id, so that the request is not decided again. The order may be nil.
func (o *Order) Answers(r *Request) bool {
	return o != nil && !(o.Retryable() && r.Attempt > o.Request.Attempt)
}

// answered returns the saved order that answers a request, or nil if the request is to be decided.
func (l *Ledger) answered(r *Request) (*Order, error) {
	earlier := l.archive().Find(r.Id)
	if earlier != nil && !earlier.Request.SameOrder(r) {
		return nil, fmt.Errorf("order %q: %w", r.Id, ErrConflict)
	}
	// A later attempt may have been granted in entries that are lost, so a doubtful refusal is tried no more.
	if !earlier.Answers(r) && (earlier == nil || earlier.Serial > l.DoubtfulSerials()) {
		return nil, nil
	}
	return earlier, nil
}

// newOrder gives a request its serial and its id. The refusal of an earlier attempt is forgotten, but for its line
// in the audit trail, so that lists have one order for each id.
func (l *Ledger) newOrder(r *Request) *Order {
	if r.Attempt > 0 {
		if earlier := l.archive().Find(r.Id); earlier != nil {
			l.forget(earlier)
			l.store.Delete(key(stragglerPrefix, earlier.Serial))
		}
	}
	l.totals.Orders++
	l.store.Set(nameKey(idPrefix, r.Id), binary.AppendUvarint(nil, l.totals.Orders))
	return &Order{Serial: l.totals.Orders, Request: r}
}
