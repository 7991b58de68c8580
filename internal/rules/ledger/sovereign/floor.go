// Package sovereign works out what a lender keeps of its own share, so that no partner's orders shut it out.
//
// The floor (floor.go, headroom.go) is what it needs to work alone in a cut. The lender enforces that, whatever
// borrowers ask. The home half (home.go) is what leaves it something wherever the next crisis falls. Borrowers
// keep their routine orders off that, since only they know what an order is for.
//
// Lender and borrower use the package alike. It keeps no record, and the work for one loan doesn't grow with the fleet.
package sovereign

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// In each hour a lender keeps room for a part of the typical orders that its share would hold, in each group of satellites.
//
// The floor is counted in orders, since scraps of seconds, or energy without seconds, are of no use. It is counted across a
// group, so that a crisis can still have all of one satellite. It is a part of the whole share, but only what the
// nation could still use alone counts towards it, and so not what its own orders have claimed.
const (
	// The part kept is 1/nearFloor, or 1/farFloor of an hour that is more than farS away.
	nearFloor, farFloor = 4, 2
	farS                = 6 * escrow.HourS
	// Borrowers are warned once less than 1/littleRoom of the share is left above the floor.
	littleRoom = 16
	// A group has at least groupSize satellites, if the fleet has so many of their kind, and less than twice that.
	// So a crisis on a dozen stays above the floor even if they are all of one group.
	groupSize = 32
)

// typical has the lengths of everyday orders for each kind of satellite, and their cost a second. Each length has
// its own count, since a borrower could cut the runs so that just one length no longer fits.
var typical = map[charter.Kind]struct {
	shortestS, longestS int64
	perS                charter.Budget
}{
	charter.Imaging: {2, 8, charter.Budget{EnergyJ: 200, StorageMB: 100}},
	charter.Relay:   {10, 60, charter.Budget{EnergyJ: 50, StorageMB: 5}},
}

// Groups has, for each satellite, all those of its group. Each group is of one kind, and takes every so-manieth satellite of that.
type Groups [][]int

// NewGroups divides a fleet.
func NewGroups(satellites []charter.Satellite) Groups {
	groups := make(Groups, len(satellites))
	for _, kind := range []charter.Kind{charter.Imaging, charter.Relay} {
		var all []int
		for satellite := range satellites {
			if satellites[satellite].Kind == kind {
				all = append(all, satellite)
			}
		}
		members := make([][]int, max(len(all)/groupSize, 1))
		for i, satellite := range all {
			members[i%len(members)] = append(members[i%len(members)], satellite)
		}
		for i, satellite := range all {
			groups[satellite] = members[i%len(members)]
		}
	}
	return groups
}

// A Holding is what a nation has free of one slot, as its floor sees it.
type Holding struct {
	// Kept is what it has left of its share, in the seconds in which it could still place an order if it were cut off now:
	// under a live mandate, outside blackouts, after its lane, and after a contact over its own stations.
	Kept escrow.Bundle
	// Besides is the budget that partners have lent or given it, beyond repaying it. That is no part of the floor, or
	// one could make a gift that will fall or go back, and borrow the share in its place.
	Besides charter.Budget
}

// A Count has, for each typical length, how many orders fit what a nation has kept, and how many its whole share.
type Count struct{ kept, dealt []int64 }

func newCount(kind charter.Kind) Count {
	lengths := typical[kind].longestS - typical[kind].shortestS + 1
	both := make([]int64, 2*lengths)
	return Count{both[:lengths], both[lengths:]}
}

// CountOf counts one slot.
func CountOf(model *charter.Satellite, kept, share escrow.Bundle) Count {
	count := newCount(model.Kind)
	addFitting(count.kept, 1, model, kept)
	addFitting(count.dealt, 1, model, share)
	return count
}

// addFitting adds to counts, so many times, how many typical orders of each length fit into some quota, with their slews.
func addFitting(counts []int64, times int64, model *charter.Satellite, quota escrow.Bundle) {
	orders := typical[model.Kind]
	budgetS := max(0, min(quota.Budget.EnergyJ/orders.perS.EnergyJ, quota.Budget.StorageMB/orders.perS.StorageMB))
	for i := range counts {
		durationS, windows := orders.shortestS+int64(i), int64(0)
		for _, run := range quota.Time {
			if windows += run.Len() / (model.SlewS + durationS); windows*durationS >= budgetS {
				break
			}
		}
		counts[i] += times * min(windows, budgetS/durationS)
	}
}

// Room returns by how many typical orders of each length a slot's group is above the floor, and whether a
// few more loans could use that up. leftOut may be nil.
func (g Groups) Room(c *charter.Charter, slot escrow.Slot, now int64, leftOut func(satellite int) bool, countOf func(escrow.Slot) Count) (room []int64, little bool) {
	total, part := newCount(c.Satellites[slot.Satellite].Kind), int64(nearFloor)
	if slot.Hour*escrow.HourS > now+farS {
		part = farFloor
	}
	for _, satellite := range g[slot.Satellite] {
		if leftOut != nil && leftOut(satellite) {
			continue
		}
		count := countOf(escrow.Slot{Satellite: satellite, Hour: slot.Hour})
		for i := range total.kept {
			total.kept[i], total.dealt[i] = total.kept[i]+count.kept[i], total.dealt[i]+count.dealt[i]
		}
	}
	room = total.kept
	for i, dealt := range total.dealt {
		if room[i] -= dealt / part; dealt%part > 0 && len(g[slot.Satellite]) >= groupSize {
			room[i]-- // or a small share's many groups would together lose much of its floor to rounding
		}
		little = little || room[i] < dealt/littleRoom
	}
	return room, little
}

// Allows reports whether a gift stays within a group's room, if some of its budget is passed on from what partners have brought.
// One that lowers no count always does.
func (h Holding) Allows(model *charter.Satellite, room []int64, gift escrow.Bundle, passedOn charter.Budget) bool {
	lost := make([]int64, len(room))
	addFitting(lost, 1, model, h.Kept)
	addFitting(lost, -1, model, escrow.Bundle{Time: h.Kept.Time.Minus(gift.Time), Budget: escrow.Excess(h.Kept.Budget, escrow.Excess(gift.Budget, passedOn))})
	return slices.EqualFunc(lost, room, func(lost, room int64) bool { return lost <= max(room, 0) })
}
