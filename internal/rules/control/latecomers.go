package control

// An order whose only windows are booked waits for those bookings, since one may fall through. But while it waits, partners' cancellations
// open other windows, and newer orders book them. If it waited for those too, it might wait for as long as the cancellations went on.
// It need not: such a window was not to be had when the order came. So it counts a latecomer's booking as granted.

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/lending"
)

// ignores reports whether an order counts another's booking as granted. It doesn't on a satellite where
// a booking has fallen through meanwhile, since the latecomer may have taken the very window that it was waiting for.
func (b *broker) ignores(w, other *waiter) bool {
	return w.foundNoneIn != 0 && !w.heedsAll && other.bookedIn > w.foundNoneIn && b.fellThroughIn[other.booking.Satellite] < w.foundNoneIn
}

// lessLatecomers returns a market, of which nothing has been taken, without the seconds that an order's latecomers will close to it.
func (p *pass) lessLatecomers(w *waiter, m *lending.Market) *lending.Market {
	if !p.mayHaveLatecomers(w) {
		return m
	}
	return m.Less(func(satellite int) (closed escrow.Runs) {
		for _, other := range p.booked(satellite).waiters {
			if claim := other.booking.Claim(); other.state == booked && p.broker.ignores(w, other) {
				if other.movesLane() && !w.request.Urgent {
					claim.Start = 0
				}
				closed.Add(claim)
			}
		}
		return closed
	})
}

func (p *pass) mayHaveLatecomers(w *waiter) bool {
	return w.foundNoneIn != 0 && w.foundNoneIn != p.broker.reading && !w.heedsAll
}

// mustHeedAll reports whether an order should search again, and wait for latecomers too, before it is refused for good.
// It should if a partner is silent, since that partner's seconds might make up a window with a latecomer's.
func (p *pass) mustHeedAll(w *waiter) bool {
	lenders := p.lenders(w, expected)
	for nation := range p.Partners {
		if p.mayHaveLatecomers(w) && nation != p.Ledger.Nation() && !lenders.Has(nation) {
			return true
		}
	}
	return false
}
