package control

import (
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

const (
	aheadEvery  = 100 * time.Millisecond
	returnEvery = 5 * time.Second
	// slotsAtOnce bounds the slots whose loans go back in one commit, so that partners' orders don't wait behind a heap of deeds.
	slotsAtOnce = 8
	// Every queueEvery, the broker borrows for the next queuedAtOnce of the queued orders.
	queueEvery   = time.Second
	queuedAtOnce = 2048
	// A queued order may lose promptTries races for quota. After each further try that borrows in vain, it rests twice as long.
	promptTries = 4
)

// background is the work that no desk waits for: borrowing for the queue and ahead of need, and giving loans back.
// A tick does a little of each.
type background struct {
	queueAt    time.Duration
	queued     map[uint64]*waiter // by serial: the latest try at borrowing for each
	nextQueued uint64             // the serial to go on from
	queueLeft  int                // of this turn's queuedAtOnce

	aheadAt time.Duration
	stirred []int // the satellites with new orders, which have yet to be looked at
	short   bool  // one of those will run short
	busy    []int // if so, the satellites that have yet to be guessed at
	guesses lending.Wants
	topUps  []*ledger.Give

	returnAt time.Duration
	loans    []escrow.Slot // that have yet to be looked at
	giving   ID            // the proposal of top-ups or returns that is under way
}

func (g *background) ended(id ID) {
	if id == g.giving {
		g.giving = 0
	}
}

func (g *background) tick(s *step, b *broker) {
	if s.Ledger.Ready() == nil {
		g.borrowForQueue(s, b)
		g.lookAhead(s, b)
		g.returnLoans(s, b)
	}
}

func (g *background) borrowForQueue(s *step, b *broker) {
	if g.queueLeft == 0 {
		if _, _, queued := s.Ledger.Counts(); queued == 0 || !s.due(g.queueAt) {
			return
		}
		g.queueLeft = queuedAtOnce
		maps.DeleteFunc(g.queued, func(serial uint64, w *waiter) bool {
			return w.gone && !w.lent && w.inVain == 0 || !s.Ledger.IsQueued(serial)
		})
		for _, o := range s.Ledger.QueuedUrgent() {
			g.takeUp(s, b, o)
		}
	}
	if s.again(); len(b.todo) > 0 {
		return
	}
	g.queueAt = s.now + queueEvery
	for o := range s.Ledger.Queued(g.nextQueued) {
		if g.queueLeft == 0 || len(b.todo) == ordersAtATick/2 {
			g.nextQueued = o.Serial
			return
		}
		g.queueLeft--
		g.takeUp(s, b, o)
	}
	g.nextQueued, g.queueLeft = 0, 0
}

// takeUp has a queued order planned, unless it is being borrowed for already, or rests.
func (g *background) takeUp(s *step, b *broker, o *ledger.Order) {
	if last := g.queued[o.Serial]; last == nil || last.gone && s.now >= last.came+last.rest() {
		w := &waiter{serial: o.Serial, request: s.Ledger.Awaiting(o), sightings: o.Sightings, missing: o.Missing, lack: o.Lack}
		w.follow(last)
		g.queued[o.Serial], b.todo = w, append(b.todo, w)
	}
}

// follow carries on from a queued order's last try, if any. Loans that don't cover an order go back, and a slot has room for
// only so many deeds. So an order that has borrowed in vain asks again only if a survey shows that it can have all that it needs.
func (w *waiter) follow(last *waiter) {
	if last == nil {
		return
	}
	if w.inVain = last.inVain; last.lent {
		w.inVain++
	}
	if w.inVain > 0 {
		w.rounds = fewAsks
	}
}

// rest is how long after this try a queued order gets no other. It bounds the order's deeds even if surveys mislead.
func (w *waiter) rest() time.Duration {
	if !w.lent || w.inVain < promptTries {
		return 0
	}
	return queueEvery << (w.inVain - promptTries)
}

// lookAhead fills lenders' cushions again, and asks for what the forecast lacks. It takes one satellite at a tick.
func (g *background) lookAhead(s *step, b *broker) {
	var lenders lending.Nations
	for nation, partner := range s.Partners {
		calls := b.asks.lenders[nation]
		if partner.State == health.Up && partner.Mirror == health.Up && (calls.failures == 0 && !calls.unwitnessed && !calls.late || s.now > calls.lastAskAt+time.Second) {
			lenders.Add(nation)
		}
	}
	switch {
	case len(g.stirred) > 0:
		satellite := g.stirred[0]
		g.topUps = append(g.topUps, s.rules.TopUps(satellite)...)
		g.short = g.short || !b.asks.guessing(satellite, b.arrived) && s.rules.RunsShort(satellite, lenders)
		if g.stirred = g.stirred[1:]; len(g.stirred) == 0 {
			g.give(s, b, g.topUps)
			if g.topUps = nil; g.short { // the asks go anyway, so they may as well speak for every satellite that is busy
				g.short, g.busy, g.guesses = false, s.rules.Memory.Busy(s.Ledger.Now()), lending.Wants{}
			}
		}
	case len(g.busy) > 0:
		if satellite := g.busy[0]; !b.asks.guessing(satellite, b.arrived) {
			maps.Copy(g.guesses, s.rules.Ahead(satellite, lenders))
		}
		if g.busy = g.busy[1:]; len(g.busy) == 0 {
			b.asks.add(nil, g.guesses, guess)
		}
	case g.giving == 0 && s.due(g.aheadAt):
		if g.stirred = s.rules.Memory.Stirred(); len(g.stirred) == 0 {
			return
		}
		g.aheadAt = s.now + aheadEvery
	default:
		return
	}
	s.again()
}

// guessing reports whether a guess at a satellite has yet to reach the ledger. Another would ask for the same again.
func (a *asks) guessing(satellite int, arrived []*escrow.Deed) bool {
	return slices.ContainsFunc(a.loans[satellite], func(ln *loan) bool { return ln.kind == guess }) ||
		slices.ContainsFunc(a.promises, func(p *promise) bool { return p.guess && p.Satellite == satellite }) ||
		slices.ContainsFunc(arrived, func(d *escrow.Deed) bool { return d.Satellite == satellite })
}

// returnLoans gives back what lies unused.
func (g *background) returnLoans(s *step, b *broker) {
	if len(g.loans) == 0 && s.due(g.returnAt) {
		if g.returnAt != 0 { // a replica that has just started knows of no recent orders
			g.loans = s.Ledger.Book().Loans()
		}
		g.returnAt = s.now + returnEvery
		s.rules.Memory.Forget(s.Ledger.Now())
	}
	if len(g.loans) == 0 || g.giving != 0 || len(g.stirred) > 0 {
		return
	}
	var gifts []*ledger.Give
	some := min(len(g.loans), slotsAtOnce)
	for _, slot := range g.loans[:some] {
		gifts = append(gifts, s.rules.Returns(slot)...)
	}
	g.loans = g.loans[some:]
	g.give(s, b, gifts)
	s.again()
}

// give proposes gifts, except from slots in which orders are booked.
func (g *background) give(s *step, b *broker, gifts []*ledger.Give) {
	gifts = slices.DeleteFunc(gifts, func(gift *ledger.Give) bool {
		return !b.reserved(s.Ledger, escrow.Slot{Satellite: int(gift.Satellite), Hour: gift.Hour}, int(gift.Receiver), true).Empty()
	})
	if len(gifts) > 0 && s.Witnesses() == health.Up {
		g.giving = s.propose(giving(gifts...)...)
	}
}
