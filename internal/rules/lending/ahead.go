package lending

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// A nation asks ahead when it would run short within soonS, and then for enough
	// to last aheadS. A wider gap means fewer asks, but whoever asks first then gets
	// the whole of each new hour.
	soonS  = 450
	aheadS = 900
	// The next two orders, and any within imminentS, make a last call for the cushions.
	imminentOrders = 2
	imminentS      = 60
	// Among many nations, a minute's orders would take many cushions before they were needed.
	imminentAmongManyS = 30
	// A few narrow orders say nothing about where the next will fall, so seconds alone
	// are asked for only if this many would lack them.
	leastLackingTime = 4
)

// A Need is how badly a nation's expected orders will lack what partners could lend.
type Need int

// The needs, by how many thousandths of a satellite's hour are lacking.
const (
	NoNeed    Need = 0 // it is left to the orders that meet it
	SomeNeed  Need = 12
	GreatNeed Need = 100
)

// Need looks a few minutes ahead on one satellite.
func (v View) Need(satellite int) Need {
	lacking := v.rehearse(satellite, soonS)
	whole := v.capacity(satellite)
	// Seconds count double: an order that lacks them needs just those, and waits.
	lack := Need(max(
		2*lacking.seconds*1000/escrow.HourS,
		lacking.budget.EnergyJ*1000/max(whole.EnergyJ, 1),
		lacking.budget.StorageMB*1000/max(whole.StorageMB, 1),
	))
	switch {
	case lacking.helped >= 2 && lack >= GreatNeed:
		return GreatNeed
	case lacking.helped >= 2 && lack >= SomeNeed, lacking.lastCall:
		return SomeNeed
	}
	return NoNeed
}

// Worth reports whether a need justifies a round of asks. A small one does only while the lenders
// have plenty of allowance left.
func (n Need) Worth(plenty bool) bool { return n == GreatNeed || n == SomeNeed && plenty }

// AskAhead adds to asks, by lender, what the orders to expect on a satellite
// will lack.
func (v View) AskAhead(satellite int, asks map[int]*msg.Ask) {
	lacking := v.rehearse(satellite, aheadS)
	if lacking.budget == (charter.Budget{}) && lacking.helped < leastLackingTime {
		return
	}
	for lender, more := range lacking.Asks() {
		if asks[lender] == nil {
			asks[lender] = &msg.Ask{Ahead: true}
		}
		wants := append(asks[lender].Wants, more.Wants...)
		asks[lender].Wants = wants[:min(len(wants), MaxWants)]
	}
}

// rehearse books the orders that are expected within some seconds as if they had come, and so finds
// what they would lack. That covers time, energy and storage, narrow ranges, the lane, and orders
// that need several lenders, with no separate model for any of them.
func (v View) rehearse(satellite int, withinS int64) *Round {
	round := NewRound(v)
	round.ahead = true
	if v.Ledger.Stalled(satellite) { // what a wrong guess left over could be neither lent nor given back
		return round
	}
	if expected := v.Memory.expect(v.Ledger, satellite, withinS); len(expected) >= leastExpected {
		imminent := v.Ledger.Now() + imminentS
		if v.amongMany() {
			imminent = v.Ledger.Now() + imminentAmongManyS
		}
		for i, order := range expected {
			round.book(order.Demand, i < imminentOrders || order.at < imminent)
		}
	}
	return round
}
