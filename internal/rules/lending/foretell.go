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

// Foretell returns the quote that a lender would give by the mirror, or nil if that is not current.
func (v View) Foretell(floors Floors, from Source) *Quote {
	if floors[from.Lender] == nil || !v.mirrors(from.Lender) {
		return nil
	}
	headroom := floors[from.Lender].Headroom(v.Ledger, from.Slot, func(slot escrow.Slot) escrow.Bundle {
		used := v.Mirror.Used(from.Lender, slot.Satellite, slot.Hour)
		return escrow.Bundle{Time: v.Mirror.Claimed(from.Lender, slot.Satellite, slot.Hour), Budget: charter.Budget{EnergyJ: used.EnergyJ, StorageMB: used.StorageMB}}
	})
	q := &Quote{Holder: escrow.Nobody, spare: escrow.Bundle{Time: v.spareTime(from.Lender, from.Slot), Budget: headroom.Budget}}
	if !headroom.Allows(q.spare.Time) {
		q.floor = &floor{Headroom: headroom}
	}
	return q
}
