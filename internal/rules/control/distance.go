package control

// A loan takes a round trip to its lender and to most of that lender's witnesses. So lenders are sorted into rings by that
// distance and their tardiness (tardiness.go), and an order turns to a farther ring only if the nearer ones can't cover it.

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// A lender that is further away than farRoundTrip is asked only for an order that nearer ones can't cover.
const farRoundTrip = 500 * time.Millisecond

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
	// beyond has, for each ring but the last, the lenders that lie outside it. So it is empty while all are about as near.
	beyond []lending.Nations
	sortAt time.Duration
}

// sort draws the rings again, once for each heartbeat.
func (n *nearness) sort(s *step, asks *asks) {
	if s.now < n.sortAt {
		return
	}
	n.sortAt = s.now + health.PartnerBeat
	var lenders []int
	var outside lending.Nations
	for nation, partner := range s.Partners {
		if nation != s.Ledger.Nation() && partner.State == health.Up {
			lenders = append(lenders, nation)
			outside.Add(nation)
		}
	}
	takes := asks.loanTimes(s)
	slices.SortStableFunc(lenders, func(a, b int) int { return int(takes[a] - takes[b]) })
	for n.beyond = nil; len(lenders) > 0; {
		for edge := wellBeyond(takes[lenders[0]]); len(lenders) > 0 && takes[lenders[0]] < edge; lenders = lenders[1:] {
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
