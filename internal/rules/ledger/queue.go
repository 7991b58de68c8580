package ledger

import (
	"fmt"
	"iter"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

const (
	// MaxPriority is the highest priority, and its negative the lowest.
	MaxPriority = 9
	// maxQueued bounds the queue. Beyond it, an order that is short is refused.
	maxQueued = 50_000
	// queueTries bounds how many queued orders are tried at a time.
	queueTries = 256
	// queueSteps bounds the work of those tries, to a few milliseconds. An order that is left out
	// loses nothing but time, since the ticks go round the whole queue.
	queueSteps = 500_000
)

func checkPriority(priority int32) error {
	if priority < -MaxPriority || priority > MaxPriority {
		return invalid("priority", "give %d to %d; the highest goes first", -MaxPriority, MaxPriority)
	}
	return nil
}

// Rank is an order's place in the queue, where the lowest goes first: by priority, and then by age.
func (o *Order) Rank() uint64 { return firstRank(o.Priority) | o.Serial }

func firstRank(priority int32) uint64 { return uint64(MaxPriority-priority) << 56 }

func (l *Ledger) mayQueue(r *Request) bool {
	return r.Queue && l.queue.Len() < maxQueued && len(l.campaignOf(r).GetProgress().GetQueued()) < queuedScenes
}

func (l *Ledger) enqueue(o *Order) {
	l.queue.Set(o.Rank(), o)
	satellites := []int32{o.Satellite}
	for _, s := range o.Sightings {
		satellites = append(satellites, s.Satellite)
	}
	for _, satellite := range satellites {
		ln := &l.lanes[satellite]
		if i, listed := slices.BinarySearch(ln.queued, o.Rank()); !listed {
			ln.queued = slices.Insert(ln.queued, i, o.Rank())
		}
	}
}

// prioritize changes the priority of a queued order or a campaign. Any other order already has its answer, and is
// left alone.
func (l *Ledger) prioritize(p *Prioritize, by string) Result {
	if err := checkPriority(p.Priority); err != nil {
		return Result{Err: err}
	}
	if p.Campaign {
		return l.prioritizeCampaign(p, by)
	}
	o := l.archive().Find(p.Id)
	if o == nil {
		return Result{Err: fmt.Errorf("order %q: %w", p.Id, ErrNotFound)}
	}
	l.rank(o, p.Priority, by)
	return Result{Order: o}
}

func (l *Ledger) rank(o *Order, priority int32, by string) {
	if o.State == msg.State_QUEUED && o.Priority != priority {
		l.queue.Delete(o.Rank())
		o.Priority = priority
		l.move(o, o.State, &Event{Kind: Event_RANKED, By: by})
	}
}

// A queuePass tries some queued orders, within one bound on its work.
type queuePass struct {
	windowSearch
	served map[int]uint64 // by satellite: the rank before which its queued orders have had their try
}

// serveQueues offers quota that has just come free to the first queued orders.
func (l *Ledger) serveQueues() {
	freed := l.freed
	if l.freed = nil; freed == nil {
		return
	}
	slices.Sort(freed)
	pass := &queuePass{served: map[int]uint64{}}
	for _, satellite := range freed {
		l.serve(pass, satellite, firstRank(-MaxPriority-1), queueSteps)
	}
}

// serve tries the orders that are queued for a satellite, ranked before some rank and not yet tried there in this
// pass. It reports whether there were any.
func (l *Ledger) serve(pass *queuePass, satellite int, before uint64, mostSteps int) bool {
	ln, from := &l.lanes[satellite], pass.served[satellite]
	if from >= before || len(ln.queued) == 0 || ln.queued[0] >= before {
		return false
	}
	pass.served[satellite] = before
	l.prune(ln)
	first, _ := slices.BinarySearch(ln.queued, from)
	end, _ := slices.BinarySearch(ln.queued, before)
	for _, rank := range slices.Clone(ln.queued[first:min(end, first+queueTries)]) {
		if pass.steps < mostSteps {
			l.retry(pass, rank)
		}
	}
	return first < end
}

// prune drops the orders that have left the queue from a lane's list.
func (l *Ledger) prune(ln *lane) {
	ln.queued = slices.DeleteFunc(ln.queued, func(rank uint64) bool {
		_, queued := l.queue.Get(rank)
		return !queued
	})
}

// hasQueued reports whether any order is queued for a lane. The length of its list can't tell: that may still have
// orders which have left the queue, but not at a replica that has restarted since.
func (l *Ledger) hasQueued(ln *lane) bool {
	for ; len(ln.queued) > 0; ln.queued = ln.queued[1:] {
		if _, queued := l.queue.Get(ln.queued[0]); queued {
			return true
		}
	}
	return false
}

// tendQueue tries the next few queued orders, so that each is granted or expires
// in the end, wherever it stands in line.
func (l *Ledger) tendQueue() {
	var ranks []uint64
	l.queue.Ascend(l.totals.NextQueued, func(rank uint64, _ *Order) bool {
		ranks = append(ranks, rank)
		return len(ranks) < queueTries
	})
	l.totals.NextQueued = 0
	if len(ranks) == queueTries {
		l.totals.NextQueued = ranks[queueTries-1] + 1
	}
	pass := &queuePass{served: map[int]uint64{}}
	for _, rank := range ranks {
		if pass.steps >= queueSteps {
			l.totals.NextQueued = rank
			return
		}
		l.retry(pass, rank)
	}
}

// retry grants a queued order if it now can, and expires it if it never will. Before it takes a satellite's quota,
// the orders of higher priority are offered that first, with a larger bound on their work.
func (l *Ledger) retry(pass *queuePass, rank uint64) {
	queued, ok := l.queue.Get(rank)
	if !ok {
		return
	}
	r := queued.Request
	pass.steps += hourSteps
	p := l.place(&pass.windowSearch, r, queued.Sightings)
	for p.Reason == msg.Reason_NO_REASON && l.serve(pass, p.Satellite, firstRank(queued.Priority), 2*queueSteps) {
		p = l.place(&pass.windowSearch, r, queued.Sightings)
	}
	switch {
	case p.Reason == msg.Reason_NO_REASON && l.totals.Halted == "":
		pass.steps += queueSteps / queueTries // saving it costs far more than most searches
		l.grant(l.order(queued.Serial), p, "")
	case p.Reason == msg.Reason_REVOKED, p.Reason == msg.Reason_RETIRED:
		l.expire(l.order(queued.Serial), p.Reason)
	case l.tooLate(r, l.deadline(queued)) && p.Reason == msg.Reason_BLACKOUT:
		l.expire(l.order(queued.Serial), p.Reason)
	case l.tooLate(r, l.deadline(queued)):
		l.expire(l.order(queued.Serial), queued.Reason)
	}
}

// deadline is when a queued order must have ended. One that gives none waits for one horizon. A
// scene's waits only for the sightings that it came with, and its campaign then looks for others.
func (l *Ledger) deadline(o *Order) (end int64) {
	switch {
	case o.Request.Scene != nil:
		for _, s := range o.Sightings {
			end = max(end, s.End)
		}
		return end
	case o.Request.NotAfter != 0:
		return o.Request.NotAfter
	}
	return o.History[0].At + l.charter.HorizonS
}

// tooLate reports whether no contact could still carry up an order that must have ended by some time.
func (l *Ledger) tooLate(r *Request, end int64) bool {
	return end-r.DurationS <= l.Now()+l.charter.CutoffS
}

// Queued yields the queued orders from a rank on. The caller must not change them.
func (l *Ledger) Queued(from uint64) iter.Seq[*Order] {
	return func(yield func(*Order) bool) {
		l.queue.Ascend(from, func(_ uint64, o *Order) bool { return yield(o) })
	}
}
