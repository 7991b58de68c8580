package lending

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
)

// Floors foretells what partners' floors would withhold, for a search that asks no lender. No refusal rests on it.
type Floors map[int]*ledger.PartnersFloor

// ReadFloors may take long, so call it without the ledger's lock.
func ReadFloors(m *mirror.Mirror, partners ...int) Floors {
	floors := Floors{}
	for _, partner := range partners {
		floors[partner] = &ledger.PartnersFloor{Partner: partner, LaneEnds: m.LaneEnds(partner)}
	}
	return floors
}

// Foretell has a market believe the quote that a lender would give by the mirror, if that is current, and reports whether
// the quote is new. Nothing may have been taken from that source yet.
func (m *Market) Foretell(floors Floors, from Source) bool {
	v := m.supply.view
	if floors[from.Lender] == nil || !v.mirrors(from.Lender) || m.quotes[from] != nil {
		return false
	}
	headroom := floors[from.Lender].Headroom(v.Ledger, from.Slot, func(slot escrow.Slot) escrow.Bundle {
		used := v.Mirror.Used(from.Lender, slot.Satellite, slot.Hour)
		return escrow.Bundle{Time: v.Mirror.Claimed(from.Lender, slot.Satellite, slot.Hour), Budget: charter.Budget{EnergyJ: used.EnergyJ, StorageMB: used.StorageMB}}
	})
	q := &Quote{spare: escrow.Bundle{Time: v.spareTime(from.Lender, from.Slot), Budget: headroom.Budget}}
	if !headroom.Allows(q.spare.Time) {
		q.floor = &floor{Headroom: headroom}
	}
	p := m.pool(from.Slot)
	h := &p.holders[from.Lender]
	h.limitTo(q)
	m.quotes[from], h.time, p.anyones = q, h.time.Intersect(h.quoted), nil
	return true
}
