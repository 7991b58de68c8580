package control

// When a crisis begins, orders for places take up pass after pass, faster than the pace lets asks out. The forecast can't help, since it
// goes by satellite, and each pass is another's. But an order's other sightings show which passes come next, so its asks take those in too.

import (
	"accord.example/boreal/internal/rules/ledger"
)

// A surge is surgeOrders for places that wait for loans. Each of those guesses at passesAhead more.
const surgeOrders, passesAhead = 8, 2

// An upload is so many orders for particular moments that wait for loans. That takes about 200 a second.
const uploadOrders = 24

// noteUpload counts a booking towards an upload, and tells the pass's market once there is one.
func (p *pass) noteUpload(w *waiter) {
	if !w.ready && w.booking.ForAMoment() {
		p.moments++
		p.left.Upload = p.moments >= uploadOrders
	}
}

// stockUp follows the booking of an order that needs a loan. In a surge it guesses at the next of the order's other chances.
func (p *pass) stockUp(w *waiter, chances []ledger.Demand) {
	b, left := p.broker, passesAhead
	if !w.booking.Sighted || w.turn == 0 || w.request.MaxBorrowedS != nil || !p.surges() {
		return
	}
	for _, d := range p.behindBookings(chances) {
		if left == 0 || !d.Short() || b.asks.guessing(d.Satellite, b.arrived) {
			continue
		}
		if wants := p.left.AllOf(d, p.lenders(w, likely)); len(wants) > 0 {
			b.asks.add(nil, wants, guess)
			left--
		}
	}
}

// surges reports whether there is a surge, and tells the pass's market once there is.
func (p *pass) surges() bool {
	orders := 0
	for _, some := range [...][]*waiter{p.broker.line, p.lined} {
		for i := 0; i < len(some) && !p.left.Surge; i++ {
			if w := some[i]; w.state == booked && !w.ready && w.booking.Sighted {
				orders++
			}
			p.left.Surge = orders >= surgeOrders
		}
	}
	return p.left.Surge
}
