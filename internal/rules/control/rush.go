package control

import "time"

const (
	// A rush is so many orders that need loans, each within a lull of the last. A lull is about one commit.
	rushOrders, lull = 6, 3 * time.Millisecond
	// gatherFor is the longest that asks wait for a rush to end.
	gatherFor = 20 * time.Millisecond
)

// A rush keeps asks back while a desk's plan is still coming in. Each commit of its orders would otherwise make
// an ask of every lender, and the last orders would wait behind the deeds of the first.
type rush struct {
	fresh        int // the orders that have needed loans since the last tick
	orders       int
	from, lastAt time.Duration
}

// goesOn reports whether asks should wait. It is called at the end of every tick.
func (r *rush) goesOn(s *step, unplanned bool) bool {
	if r.fresh > 0 {
		if r.orders == 0 {
			r.from = s.now
		}
		r.orders, r.fresh, r.lastAt = r.orders+r.fresh, 0, s.now
	}
	if !unplanned && s.due(r.lastAt+lull) || r.orders > 0 && s.due(r.from+gatherFor) {
		r.orders = 0
	}
	return r.orders >= rushOrders
}
