package reference

import (
	"slices"
	"sort"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

// A calendar is everything that is booked on one satellite.
//
// It keeps no mark of which orders are held. A lane's end is that of its last
// acknowledged order, so those before it are acknowledged and the rest are held.
type calendar struct {
	charter   *charter.Charter
	satellite int
	bookings  []booking                  // in order of time
	laneEnds  []int64                    // by nation
	spent     map[int64][]charter.Budget // by hour, then by nation
	blackouts [][2]int64
}

type booking struct {
	start, end int64
	order      *workload.Order
}

func newCalendar(c *charter.Charter, satellite int) *calendar {
	return &calendar{
		charter: c, satellite: satellite,
		laneEnds: make([]int64, len(c.Nations)), spent: map[int64][]charter.Budget{},
	}
}

// after is the index of the first booking that ends after t.
func (c *calendar) after(t int64) int {
	return sort.Search(len(c.bookings), func(i int) bool { return c.bookings[i].end > t })
}

// earliest finds the first start in [from, to) that is free, within a side's quota and, unless
// the order is urgent, behind the owner's lane. Each obstacle says how far to skip.
func (c *calendar) earliest(order *workload.Order, quota side, from, to int64) int64 {
	if !Suits(&c.charter.Satellites[c.satellite], order) {
		return never
	}
	start := from
	if order.Priority != workload.Urgent {
		start = max(from, c.laneEnds[order.Nation])
	}
	for start <= to-order.DurationS {
		nextHour := (start/3600 + 1) * 3600
		if !c.affords(order, quota, start/3600) {
			start = nextHour
			continue
		}
		for start < nextHour && start <= to-order.DurationS {
			next := c.pastForeignSeconds(quota, c.firstGap(c.pastBlackouts(start, order.DurationS), order.DurationS), order.DurationS)
			if next == start {
				return start
			}
			start = next
		}
	}
	return never
}

func (c *calendar) firstGap(start, durationS int64) int64 {
	for _, b := range c.bookings[c.after(start-c.slewS()):] {
		if b.start-c.slewS() >= start+durationS {
			break
		}
		start = b.end + c.slewS()
	}
	return start
}

// pastForeignSeconds is a slew after the claim's last block that is dealt outside
// the side, or the window's start if there is none.
func (c *calendar) pastForeignSeconds(quota side, start, durationS int64) int64 {
	next := start
	for block := range c.charter.Deal(c.satellite, start-c.slewS(), start+durationS) {
		if !quota[block.Nation] {
			next = block.End + c.slewS()
		}
	}
	return next
}

// affords lets a side spend its shares less what its nations have spent. What
// the other side took from those shares before the cut is gone too, which is why
// the whole budget is checked as well.
func (c *calendar) affords(order *workload.Order, quota side, hour int64) bool {
	var ours, all charter.Budget
	spent := c.spent[hour]
	for nation, member := range quota {
		left := c.charter.DealtBudget(c.satellite, nation, hour)
		if spent != nil {
			left = plus(left, spent[nation], -1)
		}
		all = plus(all, left, 1)
		if member {
			ours = plus(ours, left, 1)
		}
	}
	return order.EnergyJ <= min(ours.EnergyJ, all.EnergyJ) && order.StorageMB <= min(ours.StorageMB, all.StorageMB)
}

func plus(a, b charter.Budget, sign int64) charter.Budget {
	return charter.Budget{EnergyJ: a.EnergyJ + sign*b.EnergyJ, StorageMB: a.StorageMB + sign*b.StorageMB}
}

func (c *calendar) charge(b booking, sign int64) {
	hour := b.start / 3600
	if c.spent[hour] == nil {
		c.spent[hour] = make([]charter.Budget, len(c.laneEnds))
	}
	spent := &c.spent[hour][b.order.Nation]
	*spent = plus(*spent, charter.Budget{EnergyJ: b.order.EnergyJ, StorageMB: b.order.StorageMB}, sign)
}

func (c *calendar) book(order *workload.Order, start int64) {
	b := booking{start, start + order.DurationS, order}
	c.bookings = slices.Insert(c.bookings, c.after(start), b)
	c.charge(b, 1)
	if order.Acknowledge != workload.InTurn {
		c.acknowledge(b)
	}
}

func (c *calendar) acknowledge(b booking) {
	c.laneEnds[b.order.Nation] = max(c.laneEnds[b.order.Nation], b.end)
}

// release frees the booking that starts then. If that ended its lane, the lane
// retreats to the order before.
func (c *calendar) release(start int64) {
	i := c.after(start)
	released := c.bookings[i]
	c.bookings = slices.Delete(c.bookings, i, i+1)
	c.charge(released, -1)
	nation := released.order.Nation
	if c.laneEnds[nation] != released.end {
		return
	}
	c.laneEnds[nation] = 0
	for _, b := range slices.Backward(c.bookings[:i]) {
		if b.order.Nation == nation {
			c.acknowledge(b)
			return
		}
	}
}
