package ledger

// An all-or-nothing batch is rehearsed on what the nation holds. If every order has a window, all are granted in that commit.
//
// Otherwise the first that has none waits for the leader like any other order, but in a lane that has the windows of those before it.
// If the leader finds it a window, by a loan or a search, that is only noted, and the batch is rehearsed again. If not, all are refused.
// So a batch holds nothing while it waits, and its loans go back by themselves if it fails.

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// MaxTogether is how many orders an all-or-nothing batch may have.
const MaxTogether = 100

// Bind marks some requests as one all-or-nothing batch. None is then the same order as one that is sent alone, or in another batch.
func Bind(requests []*Request) {
	ids := sha256.New()
	for _, r := range requests {
		ids.Write(append([]byte(r.Id), 0))
	}
	for _, r := range requests {
		r.Batch = binary.BigEndian.Uint64(ids.Sum(nil)) | 1
	}
}

// Check says what is wrong with a batch, whenever it is sent.
func (t *Together) Check(c *charter.Charter) error {
	if len(t.GetOrders()) == 0 || len(t.Orders) > MaxTogether {
		return invalid("orders", "give 1 to %d in an all-or-nothing batch", MaxTogether)
	}
	named, first := map[string]bool{}, t.Orders[0].GetRequest()
	for _, a := range t.Orders {
		r := a.GetRequest()
		if err := r.Check(c); err != nil {
			return err
		} else if r.Queue {
			return invalid("if_short", "an all-or-nothing batch is granted now or not at all, so %s can't be queued", r.Id)
		} else if r.Batch == 0 || r.Batch != first.Batch || r.Attempt != first.Attempt {
			return invalid("attempt", "give every order of an all-or-nothing batch the same")
		}
		for _, id := range append(slices.Clip(r.Replaces), r.Id) {
			if named[id] {
				return invalid("orders", "%s is named twice in an all-or-nothing batch", id)
			}
			named[id] = true
		}
	}
	return nil
}

func (l *Ledger) admitTogether(given *Together, by string) Result {
	saved, w, err := l.screenTogether(given)
	if saved != nil || err != nil {
		return Result{Orders: saved, Err: err}
	}
	if w != nil {
		if attempt := given.Orders[0].Request.Attempt; attempt > w.Request.Attempt {
			w.Together = w.Together.clone()
			for _, a := range w.Together.Orders {
				a.Request.Attempt = attempt
			}
			l.waitlist.join(l.store, w, given.Orders[0].Request)
		}
		return Result{Waits: w.Together.Turn}
	}
	if err := l.takesOrders(access.Shown(by)); err != nil {
		return Result{Err: err}
	}
	t := &Together{Orders: given.clone().Orders}
	for _, a := range t.Orders {
		a.Request = l.Policy().complete(a.Request)
	}
	return l.tryTogether(t, by)
}

func (t *Together) clone() *Together { return decode(msg.Encode(t), new(Together)) }

// screenTogether returns the answer that a batch has had already, or the order that waits on its behalf, or what is wrong with it.
func (l *Ledger) screenTogether(t *Together) (saved []*Order, waits *Waiting, err error) {
	if err := t.Check(l.charter); err != nil {
		return nil, nil, err
	}
	var untimely error
	for i, a := range t.Orders {
		r := a.Request
		if earlier, err := l.answered(r); err != nil {
			return nil, nil, err
		} else if earlier != nil {
			saved = append(saved, earlier)
		}
		if w := l.waitlist.byID[r.Id]; w != nil {
			if others := w.Together.GetOrders(); i >= len(others) || !others[i].Request.SameOrder(r) {
				return nil, nil, fmt.Errorf("order %q: %w", r.Id, ErrConflict)
			}
			waits = w
		}
		untimely = cmp.Or(untimely, r.CheckTimely(l.Now(), l.charter.HorizonS), l.checkSightings(a))
	}
	switch {
	case saved != nil && len(saved) < len(t.Orders):
		return nil, nil, fmt.Errorf("the batch of order %q has been decided, and some of it is forgotten: %w", saved[0].Request.Id, ErrConflict)
	case saved != nil || waits != nil:
		return saved, waits, nil
	}
	return nil, nil, untimely
}

// tryTogether rehearses a batch. It then grants it, refuses it, or has one of its orders wait.
func (l *Ledger) tryTogether(t *Together, by string) Result {
	freed, refusal, err := l.freedByAll(t)
	for _, a := range t.Orders {
		err = cmp.Or(err, l.archive().CheckMayReplace(a.Request, by))
	}
	if err != nil {
		return Result{Err: err}
	} else if refusal != nil {
		return l.refuseTogether(t, refusal, access.Shown(by))
	}
	h, noted := l.rehearse(l.store), t.Windows
	h.free(freed)
	t.Windows = nil
	var placements []Placement
	for i, a := range t.Orders {
		var p Placement
		if i < len(noted) {
			p = h.placeAt(a.Request, noted[i], noted[i].Start)
		}
		if p.Start == 0 || p.Reason != msg.Reason_NO_REASON {
			p, a.PassedOver = h.Place(a.Request, a.Sightings), nil
		}
		p.decided = &Decide{PassedOver: a.PassedOver}
		if p.Reason != msg.Reason_NO_REASON || i >= len(noted) && (a.needsSearch(p) || l.waitlist.crosses(a.Request, p)) {
			t.BorrowedS = h.allowances.DrawnS(a.Request.CapGroup()) - l.allowances.DrawnS(a.Request.CapGroup())
			return l.waitTogether(&Waiting{Request: a.Request, Sightings: a.Sightings, By: by, Freed: freed, Together: t}, p)
		}
		h.take(a.Request, p)
		t.note(a.Request, p)
		placements = append(placements, p)
	}
	for _, a := range t.Orders {
		l.replace(a.Request, access.Shown(by))
	}
	var granted Result
	for i, a := range t.Orders {
		o := l.newOrder(a.Request)
		o.Sightings, granted.Orders = a.Sightings, append(granted.Orders, o)
		l.grant(o, placements[i], access.Shown(by))
	}
	return granted
}

func (t *Together) note(r *Request, p Placement) {
	t.Windows = append(t.Windows, &Sighting{Satellite: int32(p.Satellite), Start: p.Start, End: p.Start + r.DurationS})
}

// freedByAll returns the bookings that a batch replaces, or the refusal of an order that can't replace what it names.
func (l *Ledger) freedByAll(t *Together) (freed []*Freed, refusal *Order, _ error) {
	for _, a := range t.Orders {
		if id, err := l.unreplaceable(a.Request); err != nil {
			return nil, nil, err
		} else if id != "" {
			return nil, refusedFor(a.Request, msg.Reason_NOT_REPLACEABLE, id), nil
		}
		freed = append(freed, l.freedBy(a.Request)...)
	}
	return freed, nil, nil
}

// waitTogether has one order wait on its batch's behalf. p is its placement. Other orders may keep taking the batch's windows, so its rounds are bounded.
func (l *Ledger) waitTogether(w *Waiting, p Placement) Result {
	t, r := w.Together, w.Request
	if t.Rounds++; int(t.Rounds) > 2*len(t.Orders)+2 {
		refusal := refusedFor(r, msg.Reason_SEARCH_INCOMPLETE, "")
		refusal.Missing = &Missing{Search: true}
		return l.refuseTogether(t, refusal, access.Shown(w.By))
	}
	if t.Turn == 0 {
		if t.Orders[0].MustNotWait || l.waitlist.fullFor(w.By) {
			return Result{Err: ErrTooManyWaiting}
		}
		l.waitlist.lastTurn++
		t.Turn = l.waitlist.lastTurn
	}
	if w.Short = r.Target == nil && p.Short(); w.Short {
		l.noteDemand(r, p)
	}
	l.waitlist.add(l.store, w)
	return Result{Waits: t.Turn}
}

// resumeTogether goes on with a batch, now that the order which waited for it has a window or has failed.
func (l *Ledger) resumeTogether(w *Waiting, d *Decide, p Placement) {
	if p.Reason != msg.Reason_NO_REASON {
		l.release(w, l.refuseTogether(w.Together, l.refusalOf(w.Request, d.Sightings, p, d.Missing), access.Shown(w.By)))
		return
	}
	l.waitlist.remove(l.store, w)
	l.outcome.Released = append(l.outcome.Released, Released{Turn: w.Turn})
	w.Together.Orders[len(w.Together.Windows)].PassedOver = d.PassedOver
	w.Together.note(w.Request, p)
	if result := l.tryTogether(w.Together, w.By); result.Waits == 0 {
		l.answerTogether(w.Together, result)
	}
}

// answerTogether tells the desks of a batch that has waited. The batch may be nil.
func (l *Ledger) answerTogether(t *Together, result Result) {
	if t != nil {
		l.outcome.Released = append(l.outcome.Released, Released{t.Turn, result})
	}
}

// refusalOf returns what a request with a failed placement would be told. It is not saved yet.
func (l *Ledger) refusalOf(r *Request, sightings []*Sighting, p Placement, silent *Missing) *Order {
	no := l.explain(r, sightings, p, silent, new(effort))
	return &Order{Request: r, Satellite: int32(no.Satellite), Reason: no.Reason, Missing: no.Missing, Advice: l.adviseRefusal(r, sightings, no.Placement)}
}

func (l *Ledger) refuseTogether(t *Together, cause *Order, by string) Result {
	if err := l.roomFor(refusedTo, by); err != nil {
		return Result{Err: err}
	}
	refusals := t.refusals(cause)
	for _, o := range refusals {
		l.saveRefusal(o, by)
	}
	return Result{Orders: refusals}
}

// refusals returns one for each order of a batch, given that of the order which failed. If that is worth trying again, all are.
func (t *Together) refusals(cause *Order) (all []*Order) {
	for _, a := range t.Orders {
		o := cause
		if a.Request.Id != cause.Request.Id {
			o = refusedFor(a.Request, cmp.Or(cause.Missing.Reason(), msg.Reason_BATCH_REFUSED), cause.Request.Id)
			o.Missing = cause.Missing
		}
		all = append(all, o)
	}
	return all
}
