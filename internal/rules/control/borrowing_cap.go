package control

// overCap reports whether an order's cap leaves no room for a loan, once the bookings of its group have had theirs. The
// ledger would turn such a window down, but only after the loan had been made.
func (p *pass) overCap(w *waiter) bool {
	leftS := p.Ledger.BorrowableS(w.request)
	if group := w.request.CapGroup(); group != "" {
		for _, some := range [...][]*waiter{p.broker.line, p.lined} {
			for _, other := range some {
				if other.state == booked && (!other.ready || other.booking.Short() || other.booking.OnDeeds) && other.request.CapGroup() == group {
					leftS -= other.request.DurationS
				}
			}
		}
	}
	return leftS < w.request.DurationS
}
