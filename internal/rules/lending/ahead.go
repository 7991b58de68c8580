package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

const (
	// A nation asks ahead when it would run short within soonS, and then for enough
	// to last aheadS. A wider gap means fewer asks, but whoever asks first then gets
	// the whole of each new hour.
	soonS  = 450
	aheadS = 900
	// The next two orders, and any within imminentS, make a last call for the cushions.
	imminentOrders = 2
	imminentS      = 30
	// A few narrow orders say nothing about where the next will fall, so seconds alone
	// are asked for only if this many would lack them.
	leastLackingTime = 4
	// A lack of less than this many thousandths of a satellite's hour is left to the orders that meet it.
	leastLackPerMille = 12
)

// A rehearsal is what some expected orders would need of partners.
type rehearsal struct {
	wants    Wants
	helped   int // orders
	budget   charter.Budget
	seconds  int64
	lastCall bool
}

// RunsShort reports whether the next few minutes' orders on a satellite will lack so much that it is worth asking some lenders.
func (v View) RunsShort(satellite int, lenders Nations) bool {
	lacking, whole := v.rehearse(satellite, soonS, lenders), v.capacity(satellite)
	// Seconds count double: an order that lacks them needs just those, and waits.
	perMille := max(
		2*lacking.seconds*1000/escrow.HourS,
		lacking.budget.EnergyJ*1000/max(whole.EnergyJ, 1),
		lacking.budget.StorageMB*1000/max(whole.StorageMB, 1),
	)
	short := lacking.helped >= 2 && perMille >= leastLackPerMille || lacking.lastCall
	if short {
		v.Memory.lulls[satellite] = [2]lull{}
	}
	return short
}

// Ahead returns what to ask of some lenders for the orders to expect on a satellite.
func (v View) Ahead(satellite int, lenders Nations) Wants {
	lacking := v.rehearse(satellite, aheadS, lenders)
	if lacking.budget == (charter.Budget{}) && lacking.helped < leastLackingTime {
		return nil
	}
	return lacking.wants
}

// rehearse books the orders that are expected within some seconds as if they had come, and so finds
// what they would lack. That covers time, energy and storage, narrow ranges, the lane, and orders
// that need several lenders, with no separate model for any of them. During a lull it finds nothing.
func (v View) rehearse(satellite int, withinS int64, lenders Nations) (r rehearsal) {
	last := v.Memory.lullOf(satellite, withinS)
	if last.lasts(v.Ledger.Now(), lenders) {
		return r
	}
	expected := v.Memory.expect(v.Ledger, satellite, withinS)
	borrows := slices.ContainsFunc(expected, func(s seen) bool { return s.Short() || s.OnDeeds })
	defer func() { *last = newLull(v.Ledger.Now(), withinS, len(expected), lenders, borrows || r.helped > 0) }()
	// Where deeds stall, what a wrong guess left over could be neither lent nor given back.
	if len(expected) < leastExpected || v.Ledger.Stalled(escrow.Slot{Satellite: satellite, Hour: expected[0].Range.Start / escrow.HourS}) {
		return r
	}
	supply := v.Supply(nil)
	supply.ahead, r.wants = true, Wants{}
	m := supply.Market(nil)
	for i, order := range expected {
		b, ok := m.find(order.Demand, lenders, i < imminentOrders || order.at < v.Ledger.Now()+imminentS)
		if !ok {
			continue
		}
		slot := b.Slots()[0]
		budget := escrow.Excess(b.Budget, m.pool(slot).holders[m.self].budget)
		var seconds int64
		if order.scattered {
			m.takeBudget(slot, b.Demand, lenders, r.wants)
		} else {
			seconds = b.Claim().Clip(escrow.Hour(slot.Hour)).Len() - m.seconds(slot, Nations{}, false).Within(b.Claim()).Len()
			m.Take(b, lenders, r.wants)
		}
		if budget != (charter.Budget{}) || seconds > 0 {
			r.helped, r.budget, r.seconds = r.helped+1, escrow.Plus(r.budget, budget), r.seconds+seconds
		}
	}
	for _, want := range r.wants {
		r.lastCall = r.lastCall || want.LastCall
	}
	return r
}

// betterNextHour reports whether an order lacks seconds only because it would start
// in the last minutes of an hour, on which the nation has not had to borrow.
func (v View) betterNextHour(slot escrow.Slot, d ledger.Demand) bool {
	self := v.Ledger.Nation()
	fitsDeal := func(hour int64) bool {
		within := d.Range.Clip(escrow.Hour(hour))
		for block := range v.Ledger.Charter().Dealt(d.Satellite, self, within.Start, within.End) {
			if block.End-block.Start >= d.SlewS+d.DurationS {
				return true
			}
		}
		return false
	}
	return !fitsDeal(slot.Hour) && fitsDeal(slot.Hour+1) && !v.hasBorrowed(self, slot)
}

// AllOf returns the wants for all that some lenders have of a sighting and just after it, with the budget to fill it with more such orders.
func (m *Market) AllOf(d ledger.Demand, lenders Nations) Wants {
	const regionS = 200 // in which a satellite flies on over some 1,500 km of other places
	wants, claims := Wants{}, escrow.Run{Start: d.Range.Start - d.SlewS, End: d.Range.End + regionS}
	if !m.supply.mayHaveSeconds(d, lenders) {
		return nil
	}
	for hour := range claims.Hours() {
		slot := escrow.Slot{Satellite: d.Satellite, Hour: hour}
		p := m.timedPool(slot, lenders)
		for nation, h := range p.holders {
			from := Source{nation, slot}
			if time := m.supply.openTo(d.Routine, slot, h.time.Within(claims)).Minus(h.asked.Time); len(time) > 0 && lenders.Has(nation) && !m.supply.view.NearFloor(from) {
				budget, _ := m.budgetOf(slot, p, nation, d.Routine)
				budget = escrow.Least(budget, escrow.Scale(d.Budget, time.Len(), d.SlewS+d.DurationS))
				wants[from] = Want{Bundle: escrow.Bundle{Time: time, Budget: budget}, Pressing: !d.Routine}
			}
		}
	}
	return wants
}
