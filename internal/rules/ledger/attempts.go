package ledger

// A refusal is saved even if it is retryable, or a late copy of its request could be granted after the desk was told
// no. A desk that wants to try again says so with a higher attempt, which becomes a new order under the same id.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// SameOrder reports whether two requests differ in nothing but their attempts. An amount that both left out is the same,
// whatever was filled in for each. One that is spelled out is the same as a default of that size.
func (r *Request) SameOrder(other *Request) bool {
	inTurn := func(r *Request) bool { return r.Acknowledge == Request_IN_TURN }
	leftOut := func(r *Request) bool { return r.Acknowledge == Request_UNSTATED || r.ByPolicy }
	if inTurn(r) != inTurn(other) && !(leftOut(r) && leftOut(other)) { // the policy may change between a request and its retry
		return false
	}
	r = r.clone()
	r.Acknowledge, r.ByPolicy = other.Acknowledge, other.ByPolicy
	if r.EnergySource == Request_DEFAULT && other.EnergySource == Request_DEFAULT {
		r.EnergyJ = other.EnergyJ
	}
	if r.StorageSource == Request_DEFAULT && other.StorageSource == Request_DEFAULT {
		r.StorageMb = other.StorageMb
	}
	r.Attempt, r.EnergySource, r.StorageSource = other.Attempt, other.EnergySource, other.StorageSource
	return bytes.Equal(msg.Encode(r), msg.Encode(other))
}

// AskedFor reports whether an order's request was a given one, apart from the batch, campaign or replacement that it came by.
func (o *Order) AskedFor(r *Request, c *charter.Charter) bool {
	own := o.Request.withSources(c).clone()
	if own.Id, own.Batch, own.Scene = r.Id, 0, nil; r.Replaces == nil {
		own.Replaces, own.Orphan = nil, false
	}
	return own.SameOrder(r)
}

// withoutDefaults returns a request less the amounts that were filled in for it.
func (r *Request) withoutDefaults() *Request {
	r = r.clone()
	if r.EnergySource == Request_DEFAULT {
		r.EnergyJ = 0
	}
	if r.StorageSource == Request_DEFAULT {
		r.StorageMb = 0
	}
	return r
}

// withSources guesses the sources that an earlier release did not record, where a default can have changed since.
// An amount counts as left out if it has ever been the request's default.
func (r *Request) withSources(c *charter.Charter) *Request {
	if r.EnergySource != Request_UNRECORDED || r.Target == nil || r.OnSatellite {
		return r
	}
	r = decode(msg.Encode(r), new(Request))
	r.EnergySource, r.StorageSource = Request_GIVEN, Request_GIVEN
	usual := charter.Imaging.Draw(r.DurationS)
	for i := range c.Satellites {
		if r.allows(c, i) {
			usual = escrow.Most(usual, c.Satellites[i].LeastCost(r.DurationS))
		}
		if i+1 >= c.Founders() && r.EnergyJ == usual.EnergyJ {
			r.EnergySource = Request_DEFAULT
		}
		if i+1 >= c.Founders() && r.StorageMb == usual.StorageMB {
			r.StorageSource = Request_DEFAULT
		}
	}
	return r
}

// Answers reports whether a saved order is the answer to a request with its id, so that the request is not decided again. The order may be nil.
func (o *Order) Answers(r *Request) bool {
	return o != nil && !(o.Retryable() && r.Attempt > o.Request.Attempt)
}

// answered returns the saved order that answers a request, or nil if the request is to be decided.
func (l *Ledger) answered(r *Request) (*Order, error) {
	earlier := l.archive().Find(r.Id)
	// The copy may have a later state of the order, or the revocation of the caller's token.
	if earlier != nil && l.halted() && (l.unconfirmed.Has(earlier) || l.AwaitsCopy() || replaced(l.totals, l.life)) {
		return nil, l.Ready()
	}
	if earlier != nil && !earlier.Request.withSources(l.charter).SameOrder(r) {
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
			// A next attempt may spell out what the first left out, and a late copy of the first is still the same order.
			first := earlier.Request.withSources(l.charter)
			r = decode(msg.Encode(r), new(Request))
			r.EnergySource, r.StorageSource = max(r.EnergySource, first.EnergySource), max(r.StorageSource, first.StorageSource)
			l.forget(earlier)
			l.store.Delete(key(stragglerPrefix, earlier.Serial))
			l.store.Set(key(retriedPrefix, l.totals.Orders+1), binary.AppendUvarint(nil, earlier.Filed()))
		}
	}
	l.totals.Orders++
	l.store.Set(nameKey(idPrefix, r.Id), binary.AppendUvarint(nil, l.totals.Orders))
	return &Order{Serial: l.totals.Orders, Request: r}
}

// placesSince maps the serial of each order that has been tried again since some serial to the number that it had then, or first.
func (a Archive) placesSince(serial uint64) map[uint64]uint64 {
	if serial == 0 {
		return nil
	}
	places := map[uint64]uint64{}
	for k, value := range scan(a.Reader, retriedPrefix, serial+1) {
		refusal, _ := binary.Uvarint(value)
		places[keyNumber(k, 0)] = cmp.Or(places[refusal], refusal)
		delete(places, refusal)
	}
	return places
}

// holdsUp says how a request that has waited bears on the rest of its desk's batch: it still waits, or it was
// released without an answer. If it has one, or is nil, the result is empty.
func (l *Ledger) holdsUp(r *Request) Result {
	if r == nil {
		return Result{}
	}
	if w := l.waitlist.byID[r.Id]; w != nil {
		return Result{Waits: w.Turn}
	}
	if !l.archive().Find(r.Id).Answers(r) {
		return Result{Err: fmt.Errorf("%w, since one before it in its batch was not", ErrUndecided)}
	}
	return Result{}
}
