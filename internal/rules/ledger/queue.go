package ledger

import (
	"bytes"
	"iter"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// maxQueued bounds the queue. Beyond it, an order that is short is refused.
	maxQueued = 50_000
	// queueTries bounds how many queued orders are tried at a time.
	queueTries = 256
	// queueEffort bounds the work of those tries. A later tick comes to the orders that are left out.
	queueEffort effort = 4 << 20
)

// enqueue puts an order in line on each satellite that it could go on. The lines are by serial.
func (l *Ledger) enqueue(o *Order) {
	if l.queue.Set(o.Serial, o); o.Request.Urgent {
		l.urgent.Insert(o.Serial)
	}
	for _, ln := range l.awaited(o) {
		if at, has := slices.BinarySearch(ln.queued, o.Serial); !has {
			ln.queued = slices.Insert(ln.queued, at, o.Serial)
		}
	}
}

func (l *Ledger) dequeue(o *Order) {
	l.queue.Delete(o.Filed())
	l.urgent.Delete(o.Filed())
}

// awaited returns the lanes that a queued order waits on, some of them several times.
func (l *Ledger) awaited(o *Order) []*lane {
	lanes := []*lane{&l.lanes[o.Satellite]}
	for _, s := range o.Sightings {
		lanes = append(lanes, &l.lanes[s.Satellite])
	}
	return lanes
}

// resight gives a queued order other sightings, and tries it in them. That is no step in its history.
func (l *Ledger) resight(r *Resight) {
	if queued, ok := l.queue.Get(r.Serial); !ok || queued.Request.Target == nil {
		return
	}
	o := l.order(r.Serial)
	for _, ln := range l.awaited(o) {
		if at, has := slices.BinarySearch(ln.queued, o.Serial); has {
			ln.queued = slices.Delete(ln.queued, at, at+1)
		}
	}
	o.Sightings = r.Sightings
	l.store.Set(key(livePrefix, o.Serial), msg.Encode(o))
	l.enqueue(o)
	l.retry(o.Serial, new(effort))
}

// serveQueues offers quota that has just come free to the oldest queued orders, the urgent ones first.
func (l *Ledger) serveQueues() {
	stirred := l.stirred
	l.stirred = nil
	slices.Sort(stirred)
	var urgent, routine []uint64
	for _, satellite := range stirred {
		ln := &l.lanes[satellite]
		l.prune(ln)
		urgent, routine = append(urgent, l.firstQueued(ln, true)...), append(routine, l.firstQueued(ln, false)...)
	}
	l.retryAll(append(urgent, routine...))
}

// firstQueued returns a lane's oldest queued orders of one priority.
func (l *Ledger) firstQueued(ln *lane, urgent bool) (serials []uint64) {
	for _, serial := range ln.queued {
		if l.urgent.Contains(serial) == urgent {
			if serials = append(serials, serial); len(serials) == queueTries {
				break
			}
		}
	}
	return serials
}

func (l *Ledger) retryAll(serials []uint64) {
	var spent effort
	for _, serial := range serials {
		if spent < queueEffort {
			l.retry(serial, &spent)
		}
	}
}

// QueuedUrgent returns the oldest of the urgent orders that are queued. The caller may keep them.
func (l *Ledger) QueuedUrgent() (orders []*Order) {
	l.urgent.Scan(func(serial uint64) bool {
		o, _ := l.queue.Get(serial)
		orders = append(orders, o)
		return len(orders) < queueTries
	})
	return orders
}

// prune drops the orders that have left the queue from a lane's list.
func (l *Ledger) prune(ln *lane) {
	ln.queued = slices.DeleteFunc(ln.queued, func(serial uint64) bool {
		_, queued := l.queue.Get(serial)
		return !queued
	})
}

// tendQueue tries the next few queued orders, so that each is granted or expires
// in the end, wherever it stands in line. The urgent ones are tried first, every time.
func (l *Ledger) tendQueue() {
	var urgent, serials []uint64
	for _, o := range l.QueuedUrgent() {
		urgent = append(urgent, o.Serial)
	}
	l.retryAll(urgent)
	l.queue.Ascend(l.totals.NextQueued, func(serial uint64, _ *Order) bool {
		serials = append(serials, serial)
		return len(serials) < queueTries
	})
	l.totals.NextQueued = 0
	if len(serials) == queueTries {
		l.totals.NextQueued = serials[queueTries-1] + 1
	}
	var spent effort
	for _, serial := range serials {
		if spent >= queueEffort {
			l.totals.NextQueued = serial
			return
		}
		l.retry(serial, &spent)
	}
}

// Awaiting returns a queued order's request with its deadline filled in. If it gave none, that is one horizon after its saving.
func (l *Ledger) Awaiting(queued *Order) *Request {
	r := queued.Request
	if r.NotAfter == 0 {
		r = r.clone()
		r.NotAfter = queued.History[0].At + l.charter.HorizonS
	}
	return r
}

// retry grants a queued order if it now can, and expires it if it never will.
func (l *Ledger) retry(serial uint64, spent *effort) {
	queued, ok := l.queue.Get(serial)
	if !ok || !l.timed {
		return
	}
	r := l.Awaiting(queued)
	ends := r.NotAfter - r.DurationS - l.charter.CutoffS
	if l.halted() { // the copy may yet show that it was granted
		ends += giveUpAfterS
	}
	switch p := l.placeCounting(r, queued.Sightings, spent); {
	case p.Reason == msg.Reason_NO_REASON && !l.halted():
		l.grant(l.order(serial), p, "")
	case p.Reason == msg.Reason_REVOKED && !l.halted() && (r.Target == nil || r.OnSatellite || !l.hasAnImager()) && l.unheardReinstatement() == nil,
		p.Reason == msg.Reason_RETIRED && !l.halted() && (r.Target == nil || r.OnSatellite):
		l.expire(l.order(serial), p.Reason)
	case ends <= l.Now():
		o := l.order(serial)
		if no, changed := l.obstacle(queued, p, queued.Missing, spent); changed {
			o.Reason, o.Missing, o.Advice = no.Reason, no.Missing, l.advise(r, no.Placement)
		}
		l.expire(o, o.Reason)
		l.chargeOrder(refusedTo, o.History[0].By, o)
	default:
		l.restate(queued, p, queued.Missing, spent)
	}
}

// hasAnImager reports whether the nation has a live mandate on any imager. That may see a place, though none of an order's few sightings is its.
func (l *Ledger) hasAnImager() bool {
	for i, satellite := range l.charter.Satellites {
		if _, live := l.mandates.Current(l.self, i); live && satellite.Kind == charter.Imaging {
			return true
		}
	}
	return false
}

// restate brings a queued order's reason up to date with its latest try. That is no step in its history.
func (l *Ledger) restate(queued *Order, p Placement, silent *Missing, spent *effort) {
	if no, changed := l.obstacle(queued, p, silent, spent); changed {
		o := l.order(queued.Serial)
		o.Reason, o.Missing, o.Advice = no.Reason, no.Missing, l.advise(l.Awaiting(o), no.Placement)
		l.store.Set(key(livePrefix, o.Serial), msg.Encode(o))
		l.enqueue(o)
		l.outcome.Changed = append(l.outcome.Changed, o)
	}
}

// obstacle returns what keeps a queued order waiting, if that has changed. Every range runs out of passes and
// sightings in the end, so those are to blame only if the order no longer lacks what it did.
func (l *Ledger) obstacle(queued *Order, p Placement, silent *Missing, spent *effort) (no Refusal, changed bool) {
	r := l.Awaiting(queued)
	if l.seeksKeyFor(r, queued.Sightings) {
		return no, false
	}
	if p.Reason == msg.Reason_NO_PASS && queued.lacksQuota() && !l.hasQuota(r, queued.Sightings, spent) {
		return no, false
	}
	lenders := &Missing{Partners: silent.GetPartners(), Unwitnessed: silent.GetUnwitnessed(), Search: silent.GetSearch()}
	if p.lack = queued.Lack; !p.Short() {
		lenders = nil
	}
	switch no = l.explain(r, queued.Sightings, p, lenders, spent); no.Reason {
	case msg.Reason_NO_REASON, msg.Reason_NOT_VISIBLE:
		return no, false
	case msg.Reason_REVOKED: // that holds only of the sightings that have not passed
		if slices.ContainsFunc(queued.Sightings, func(s *Sighting) bool {
			_, live := l.mandates.Current(l.self, int(s.Satellite))
			return live
		}) {
			return no, false
		}
	case msg.Reason_NO_PASS:
		if !queued.lacksQuota() {
			return no, false
		}
	}
	return no, no.Reason != queued.Reason || !bytes.Equal(msg.Encode(no.Missing), msg.Encode(queued.Missing))
}

// lacksQuota reports whether a queued order was last said to wait for quota, or for those who could lend it.
func (o *Order) lacksQuota() bool {
	return isLack(o.Reason) || o.Reason == msg.Reason_BORROWING_CAPPED || o.Reason == msg.Reason_PARTNER_UNREACHABLE || o.Reason == msg.Reason_WITNESSES_UNREACHABLE
}

// Queued yields the queued orders from a serial on, oldest first. Each is replaced and never changed, so the caller may keep it.
func (l *Ledger) Queued(from uint64) iter.Seq[*Order] {
	return func(yield func(*Order) bool) {
		l.queue.Ascend(from, func(_ uint64, o *Order) bool { return yield(o) })
	}
}

// IsQueued reports whether an order is still in the queue.
func (l *Ledger) IsQueued(serial uint64) bool {
	_, queued := l.queue.Get(serial)
	return queued
}

// stir notes that quota has come free on a satellite, so that its queued orders are tried again at
// the end of the batch. It can't go by the lane's list, which until a restart also has orders that have left the queue.
func (l *Ledger) stir(satellite int) {
	if l.queue.Len() > 0 && !slices.Contains(l.stirred, satellite) {
		l.stirred = append(l.stirred, satellite)
	}
}
