package control

// A loan takes a round trip to its lender and to most of that lender's witnesses. So lenders are sorted into rings by that
// distance, and an order turns to a farther ring only if the nearer ones can't cover it. A lender whose answer is overdue
// is beyond them all, so others are asked too, long before the failure detector gives it up.

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// A lender that is further away than farRoundTrip is asked only for an order that nearer ones can't cover.
const farRoundTrip = 500 * time.Millisecond

// If over mostOverdue lenders are late at once, the cause is probably load or a wide cut, and more asks would not help.
const mostOverdue = 2

// wellBeyond is the least time that is clearly longer than a round trip. A smaller difference may be jitter, or a slow commit.
func wellBeyond(roundTrip time.Duration) time.Duration { return 2*roundTrip + 30*time.Millisecond }

// distance is the round trip to a lender, or to the nearest quorum of its witnesses if that is longer.
func (s *step) distance(lender int) time.Duration {
	if s.distances == nil {
		s.distances = make([]time.Duration, len(s.Partners))
	}
	if d := &s.distances[lender]; *d == 0 {
		c := s.Ledger.Charter()
		witnesses := slices.DeleteFunc(c.Witnesses(lender), func(witness int) bool { return s.Partners[witness].State == health.Down })
		slices.SortFunc(witnesses, func(a, b int) int { return int(s.Partners[a].RoundTrip - s.Partners[b].RoundTrip) })
		if *d = s.Partners[lender].RoundTrip; len(witnesses) >= c.Quorum() {
			*d = max(*d, s.Partners[witnesses[c.Quorum()-1]].RoundTrip)
		}
	}
	return s.distances[lender]
}

// nearness sorts the lenders for one leader.
type nearness struct {
	// beyond has, for each ring but the last, the lenders that lie outside it. So it is empty while all are about as near, and answer.
	beyond  []lending.Nations
	overdue lending.Nations
	sortAt  time.Duration
}

// review begins a tick. If a lender has become overdue, it marks the satellites of its asks as changed.
func (n *nearness) review(s *step, a *asks, changed map[int]bool) {
	overdue := a.overdue(s)
	if overdue == n.overdue && s.now < n.sortAt {
		return
	}
	for _, sent := range a.sent {
		if overdue.Minus(n.overdue).Has(sent.lender) {
			for _, ln := range sent.loans {
				changed[ln.Satellite] = true
				ln.forgo()
			}
		}
	}
	n.overdue, n.sortAt = overdue, s.now+health.PartnerBeat
	n.sort(s)
}

// overdue returns the lenders whose answers are, unless there are over mostOverdue.
func (a *asks) overdue(s *step) (lenders lending.Nations) {
	count := 0
	for _, sent := range a.sent {
		if s.due(sent.asked+wellBeyond(s.distance(sent.lender))) && !lenders.Has(sent.lender) {
			lenders.Add(sent.lender)
			count++
		}
	}
	if count > mostOverdue {
		return lending.Nations{}
	}
	return lenders
}

// forgo has the orders that can do without a loan stop waiting for it.
func (ln *loan) forgo() {
	for _, w := range ln.waiters {
		if w.optional {
			w.lenders = nobody
		}
	}
}

func (n *nearness) sort(s *step) {
	var lenders []int
	outside := n.overdue
	for nation, partner := range s.Partners {
		if nation != s.Ledger.Nation() && partner.State == health.Up && !n.overdue.Has(nation) {
			lenders = append(lenders, nation)
			outside.Add(nation)
		}
	}
	slices.SortStableFunc(lenders, func(a, b int) int { return int(s.distance(a) - s.distance(b)) })
	for n.beyond = nil; len(lenders) > 0; {
		for edge := wellBeyond(s.distance(lenders[0])); len(lenders) > 0 && s.distance(lenders[0]) < edge; lenders = lenders[1:] {
			outside.Remove(lenders[0])
		}
		if outside != (lending.Nations{}) {
			n.beyond = append(n.beyond, outside)
		}
	}
}

// nearest returns those of some lenders that lie within the first ring that covers a booking.
func (p *pass) nearest(b lending.Booking, lenders lending.Nations) lending.Nations {
	for _, far := range p.broker.nearness.beyond {
		if near := lenders.Minus(far); near == lenders || p.left.Covers(b, near) {
			return near
		}
	}
	return lenders
}

// nearer returns a booking among an order's chances that needs only a nearer ring than b does, or else b.
// An order that moves its lane keeps b, since the lane would strand all the far lenders' quota that it passed. So does one
// whose place in the lane is special, as an urgent one's is.
func (p *pass) nearer(w *waiter, b lending.Booking, chances []ledger.Demand, t tier) lending.Booking {
	if len(p.broker.nearness.beyond) == 0 || b.Packs || !b.BehindLaneEnd() {
		return b
	}
	lenders := p.lenders(w, t)
	for _, far := range p.broker.nearness.beyond {
		near := lenders.Minus(far)
		if near == lenders || p.left.Covers(b, near) {
			break
		}
		if other, ok := p.findAmong(p.left, p.behindBookings(chances), t, near); ok {
			return other
		}
	}
	return b
}

// stuck reports whether a booking, which has yet to be taken from the market, needs a lender whose answer is overdue.
func (p *pass) stuck(w *waiter, lenders lending.Nations) bool {
	answering := lenders.Minus(p.broker.nearness.overdue)
	return answering != lenders && !p.left.Covers(w.booking, answering)
}

// rebook moves a stuck order to the end of the line, with a window that others can lend. If there is none, it keeps
// its window and its place, so that no later order closes the lane on it.
func (p *pass) rebook(w *waiter) {
	if p.unbooked[w] || w.optional || !w.booking.BehindLaneEnd() || slices.ContainsFunc(w.after, (*waiter).inLine) || slices.Contains(p.broker.settling.waiters, w) {
		return
	}
	answering := p.lenders(w, likely).Minus(p.broker.nearness.overdue)
	if other, ok := p.findAmong(p.left, p.behindBookings([]ledger.Demand{w.booking.Demand}), likely, answering); ok {
		p.unbooked[w] = true
		p.book(w, other, likely)
	}
}
