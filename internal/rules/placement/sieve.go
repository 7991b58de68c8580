package placement

import (
	"github.com/tidwall/btree"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// reachS is how long after a time a sighting may go on, if it opens within two minutes. That holds up to some 1,200 km.
// In the end of a longer one a sieve may miss the nation's own quota, and the order then borrows.
const reachS = 600

// Credits is the set of slots in which deeds have brought the nation quota. The zero value is empty.
type Credits struct{ slots btree.Set[int64] }

func slotKey(slot escrow.Slot) int64 { return slot.Hour<<32 | int64(slot.Satellite) }

// Add notes some slots, and forgets those that are over.
func (c *Credits) Add(now int64, slots []escrow.Slot) {
	for _, slot := range slots {
		c.slots.Insert(slotKey(slot))
	}
	for first, some := c.slots.Min(); some && first < slotKey(escrow.Slot{Hour: now / escrow.HourS}); first, some = c.slots.Min() {
		c.slots.Delete(first)
	}
}

// A Sieve says where one order could run with no new loan, whatever is claimed. It never changes, so any thread may use it.
type Sieve struct {
	charter  *charter.Charter
	nation   int
	credited *btree.Set[int64]
	budget   charter.Budget
	after    int64
}

// Sieve returns one for an order that needs some budget. It lets all through up to a time. Making it copies nothing.
func (c *Credits) Sieve(edition *charter.Charter, nation int, budget charter.Budget, after int64) *Sieve {
	return &Sieve{edition, nation, c.slots.Copy(), budget, after}
}

// Passes reports whether a sighting is worth working out that opens at a time, or up to two minutes later.
func (s *Sieve) Passes(satellite int, t int64) bool {
	if t <= s.after {
		return true
	}
	reach := escrow.Run{Start: t, End: t + reachS}
	for hour := range reach.Hours() {
		if s.credited.Contains(slotKey(escrow.Slot{Satellite: satellite, Hour: hour})) {
			return true
		}
		if escrow.Covers(s.charter.DealtBudget(satellite, s.nation, hour), s.budget) {
			starts := reach.Clip(escrow.Hour(hour))
			for range s.charter.Dealt(satellite, s.nation, starts.Start, starts.End) {
				return true
			}
		}
	}
	return false
}
