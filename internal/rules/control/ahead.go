package control

import (
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

const (
	aheadEvery  = 100 * time.Millisecond
	returnEvery = 5 * time.Second
	// A lender that has no budget left in a slot is not checked again for spentFor.
	spentFor = time.Minute
	// No order can be applied while the forecast reads the ledger, so the forecast runs less often under load. It
	// waits aheadPerGrant for each recent grant, which is about five times what replaying that grant takes.
	aheadPerGrant = 10 * time.Microsecond
	// Every aheadEvery, the Broker tries to borrow for this many queued orders, taking them in turn.
	queuedAtOnce = 256
)

// backgroundWork is the state of the work that no order waits for: borrowing ahead, borrowing for queued orders, and
// returning loans.
type backgroundWork struct {
	jobs                           []func() // one is run at each step
	aheadAt, forecastAt, returnsAt time.Duration
	granted                        satelliteSet // the satellites with grants since the forecast last looked
	nextQueued                     uint64       // the rank at which to go on in the queue
	ledSince                       int64        // mission time

	spent map[lending.Source]time.Duration // slots in which the lender has no budget, and until when to assume so
}

// workAhead does one job, and returns how long until there is another.
func (b *Broker) workAhead() (rest time.Duration) {
	if len(b.jobs) == 0 && b.now >= b.aheadAt {
		b.aheadAt = b.now + aheadEvery
		b.listJobs()
	}
	if len(b.jobs) == 0 {
		return b.aheadAt - b.now
	}
	job := b.jobs[0]
	b.jobs = b.jobs[1:]
	job()
	return 0
}

func (b *Broker) listJobs() {
	l := b.view.Ledger
	if b.now >= b.forecastAt {
		b.forecastAt = b.now
		for _, satellite := range b.granted.drain() {
			b.jobs = append(b.jobs, func() { b.askAhead(satellite) })
			b.forecastAt += aheadPerGrant * time.Duration(b.forecast.Recent(satellite))
		}
	}
	_, _, queued := l.Counts()
	for range (min(queued, queuedAtOnce) + stepOrders - 1) / stepOrders {
		b.jobs = append(b.jobs, b.askForQueue)
	}
	if b.now < b.returnsAt {
		return
	}
	b.returnsAt = b.now + returnEvery
	maps.DeleteFunc(b.limits, func(_ lending.Source, said lenderLimit) bool { return said.until <= b.now && said.busyUntil <= l.Now() })
	maps.DeleteFunc(b.floors, func(_ floorKey, until time.Duration) bool { return until <= b.now })
	maps.DeleteFunc(b.spent, func(_ lending.Source, until time.Duration) bool { return until <= b.now })
	if b.ledSince == 0 {
		b.ledSince = l.Now()
	}
	if l.Now() >= b.ledSince+lending.ForecastS { // a replica that has just started knows of no grants
		for slots := range slices.Chunk(l.Book().Loans(), stepOrders) {
			b.jobs = append(b.jobs, func() { b.giveBack(slots) })
		}
	}
}

// askAhead asks idle partners for what a satellite's expected orders will lack.
func (b *Broker) askAhead(satellite int) {
	if d := b.work[satellite]; d != nil && slices.ContainsFunc(d.loans, func(ln *loan) bool { return ln.ahead }) {
		b.granted.add(satellite)
		return
	}
	b.want(b.forecast.Ahead(b.view, satellite, b.market()), true)
}

// askForQueue asks for what the next few queued orders lack. The ledger grants them by itself
// when quota comes.
func (b *Broker) askForQueue() {
	l, m, wants, tried := b.view.Ledger, b.market(), lending.Wants{}, 0
	from := b.nextQueued
	b.nextQueued = 0
	for o := range l.Queued(from) {
		if tried++; tried > stepOrders {
			b.nextQueued = o.Rank()
			break
		}
		if booking, ok := m.Find(l.Chances(o.Request, o.Sightings), lending.Anyone); ok {
			m.Take(booking, wants)
		}
	}
	b.want(wants, false)
}

// giveBack returns the loans of the slots that no recent order could have used.
func (b *Broker) giveBack(slots []escrow.Slot) {
	for _, slot := range slots {
		if b.work[slot.Satellite] != nil || b.forecast.Wanted(slot, b.view.Ledger.Now()) {
			continue
		}
		for _, gift := range b.view.Returns(slot, b.hasBudget) {
			b.out.Propose = append(b.out.Propose, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
		}
	}
}

// hasBudget is View.HasBudget with a cache of the answer no. Slots with that answer pile up, and reading them all
// every time would evict from Holdings the slots that orders need.
func (b *Broker) hasBudget(from lending.Source) bool {
	if b.now >= b.spent[from] && !b.view.HasBudget(from) {
		b.spent[from] = b.now + spentFor
	}
	return b.now >= b.spent[from]
}
