package ledger

// An order may name others that it replaces. Its grant cancels them, and nothing else does. So a desk that changes an order
// has the old one or the new one, and of two changes to one order only the first is granted.

import (
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// MaxReplaced is how many orders one may replace.
const MaxReplaced = 32

func (r *Request) checkReplaces() error {
	switch {
	case len(r.Replaces) > MaxReplaced:
		return invalid("replaces", "give at most %d ids", MaxReplaced)
	case len(r.Replaces) > 0 && r.Queue:
		return invalid("if_short", "an order that replaces others is granted now or not at all, so it can't be queued")
	}
	for i, id := range r.Replaces {
		if err := checkName("replaces", id); err != nil {
			return err
		} else if id == r.Id {
			return invalid("replaces", "the new order needs an id of its own, not %s", id)
		} else if slices.Contains(r.Replaces[:i], id) {
			return invalid("replaces", "%s is named twice", id)
		}
	}
	return nil
}

// unreplaceable returns the id of an order that a request may not replace, if there is one.
func (l *Ledger) unreplaceable(r *Request) (string, error) {
	for _, id := range r.Replaces {
		if l.waitlist.HasID(id) {
			return "", fmt.Errorf("it replaces %s: %w yet", id, ErrUndecided)
		}
		o := l.archive().Find(id)
		if r.Orphan && o != nil && id == r.Replaces[0] {
			return "", fmt.Errorf("%w, since the order that it replaces came only just now", ErrUndecided)
		}
		if o.GetReplacedBy() == r.Id { // a former life granted this very request, and only the cancellation reached the copy
			continue
		}
		if o == nil || o.State.Ended() || o.Cancelling || o.sealed() && o.Start <= l.Now() {
			return id, nil
		}
	}
	return "", nil
}

// refuseReplacement answers a request that can't replace all that it names. The refusal is saved, or a late
// copy could be granted once such an order exists. An all-or-nothing batch is judged as a whole, and not here.
func (l *Ledger) refuseReplacement(r *Request, by string) (_ Result, refused bool) {
	if r.Batch != 0 {
		return Result{}, false
	}
	if err := l.archive().CheckMayReplace(r, by); err != nil {
		return Result{Err: err}, true
	}
	id, err := l.unreplaceable(r)
	if id == "" {
		return Result{Err: err}, err != nil
	}
	if err := l.roomFor(refusedTo, by); err != nil {
		return Result{Err: err}, true
	}
	return Result{Order: l.saveRefusal(refusedFor(r, msg.Reason_NOT_REPLACEABLE, id), by)}, true
}

// refusedFor returns a refusal that is due to another order. It is not saved yet.
func refusedFor(r *Request, why msg.Reason, other string) *Order {
	o := &Order{Request: r, Satellite: r.Satellite, Reason: why, Advice: &Advice{DueTo: other}}
	if r.Target != nil && !r.OnSatellite {
		o.Satellite = -1
	}
	return o
}

func (l *Ledger) saveRefusal(o *Order, by string) *Order {
	o.Serial = l.newOrder(o.Request).Serial
	l.move(o, msg.State_REFUSED, &Event{By: by})
	l.chargeOrder(refusedTo, by, o)
	return o
}

// freedBy returns the bookings that a request replaces. It finds none where orders can't be looked up.
func (l *Ledger) freedBy(r *Request) (freed []*Freed) {
	if l.archive().Reader == nil {
		return nil
	}
	for _, id := range r.Replaces {
		if o := l.archive().Find(id); o.GetStart() != 0 {
			freed = append(freed, &Freed{Serial: o.Serial, Satellite: o.Satellite, Start: o.Start})
		}
	}
	return freed
}

// replace cancels the orders that a request replaces, as it is granted.
func (l *Ledger) replace(r *Request, by string) {
	for _, id := range r.Replaces {
		if o := l.archive().Find(id); o.ReplacedBy != r.Id {
			o.ReplacedBy = r.Id
			l.cancelOpen(o, by)
		}
	}
}
