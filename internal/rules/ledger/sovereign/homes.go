package sovereign

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// Beyond dueS, a lender opens its home half in at most farSlots for each borrower.
const farSlots = 24

type kindHour struct {
	kind charter.Kind
	hour int64
}

// Homes has running sums of how much of one nation's home halves is gone. They take the floor's place.
type Homes struct {
	fleet map[charter.Kind]int64
	gone  map[escrow.Slot]int64 // in thousandths of the slot's home half
	total map[kindHour]int64
	far   map[int]map[escrow.Slot]bool // by borrower: the slots that were opened while they were far
}

// NewHomes returns the sums of a nation that has lent nothing.
func NewHomes(c *charter.Charter) *Homes {
	h := &Homes{map[charter.Kind]int64{}, map[escrow.Slot]int64{}, map[kindHour]int64{}, map[int]map[escrow.Slot]bool{}}
	for i := range c.Satellites {
		h.fleet[c.Satellites[i].Kind]++
	}
	return h
}

func far(slot escrow.Slot, now int64) bool { return slot.Hour*escrow.HourS > now+dueS }

// Reweigh follows a deed that the nation has given or received. A block that is touched counts as gone.
func (h *Homes) Reweigh(c *charter.Charter, book *escrow.Book, nation int, d *escrow.Deed, now int64) {
	slot, touched := d.Slot(), int64(0)
	home, held := HomeTime(c, slot, escrow.Nobody).Intersect(book.Dealt(slot, nation)), book.Held(d.Satellite, d.Hour, nation)
	for _, block := range home {
		if !held.Covers(block) {
			touched++
		}
	}
	kept := escrow.Scale(c.DealtBudget(d.Satellite, nation, d.Hour), 1, 2)
	lack := escrow.Excess(kept, book.Balance(d.Satellite, d.Hour, nation))
	gone := max(touched*1000/max(int64(len(home)), 1), lack.EnergyJ*1000/max(kept.EnergyJ, 1), lack.StorageMB*1000/max(kept.StorageMB, 1))
	if d.ID.Giver == nation && gone > h.gone[slot] && far(slot, now) {
		if h.far[d.Receiver] == nil {
			h.far[d.Receiver] = map[escrow.Slot]bool{}
		}
		h.far[d.Receiver][slot] = true
	}
	h.total[kindHour{c.Satellites[d.Satellite].Kind, d.Hour}] += gone - h.gone[slot]
	h.gone[slot] = gone
}

// Closed reports whether the nation lends a borrower none of its home half of a slot, whatever the order.
func (h *Homes) Closed(c *charter.Charter, slot escrow.Slot, borrower int, now int64) bool {
	open := 0
	for other := range h.far[borrower] {
		if far(other, now) {
			open++
		}
	}
	kind := c.Satellites[slot.Satellite].Kind
	return far(slot, now) && !h.far[borrower][slot] && open >= farSlots || h.total[kindHour{kind, slot.Hour}] >= h.fleet[kind]*500
}
