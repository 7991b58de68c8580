package lending

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// Choose picks a booking for an order from the quota within some reach. It reserves nothing: Take does that.
//
// The nation's own quota comes first, because using it needs no round trip. But a late window moves the end of the
// lane past partners' idle quota, which the nation's next orders can then never borrow. So if mayBeEarlier is set and
// the nation's own window is late, an earlier borrowed one is preferred. A busy partner is asked only if no idle one
// has a window, or if the idle ones' first window is in a later hour.
func (m *Market) Choose(chances []ledger.Demand, reach Reach, mayBeEarlier bool) (Booking, bool) {
	own, fits := m.Find(chances, Own)
	if fits && !(mayBeEarlier && own.Late(own.Window.Start)) {
		return own, true
	}
	pooled, found := m.Find(chances, Idle)
	if reach == Anyone && (!found || !pooled.InTurn && pooled.Late(pooled.Window.Start)) {
		if busy, ok := m.Find(chances, Anyone); ok && (!found || busy.Slots()[0].Hour < pooled.Slots()[0].Hour) {
			pooled, found = busy, true
		}
	}
	if fits && !m.strands(own, pooled) {
		return own, true
	}
	return pooled, found
}

// strands reports whether choosing the later of two bookings would leave room for fewer similar orders behind it.
func (m *Market) strands(later, earlier Booking) bool {
	slot := later.Slots()[0]
	if slot != earlier.Slots()[0] {
		return true
	}
	idle := m.pool(slot, Idle).within[Idle]
	room := func(b Booking) (orders int64) {
		for _, run := range idle.Time.Within(escrow.Run{Start: b.Claim().Start, End: b.Range.End}) {
			orders += run.Len() / b.Claim().Len()
		}
		if b.Budget.EnergyJ > 0 {
			orders = min(orders, idle.Budget.EnergyJ/b.Budget.EnergyJ)
		}
		if b.Budget.StorageMB > 0 {
			orders = min(orders, idle.Budget.StorageMB/b.Budget.StorageMB)
		}
		return orders
	}
	return !later.InTurn && room(later) < room(earlier)
}
