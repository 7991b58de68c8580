package lending

// A lender meets the floor of a near hour as its contacts pass, with no loan to warn of it. But every nation knows its partners' deeds
// and contacts. So a borrower counts their floors itself, for the hours that its orders want. No refusal rests on these counts.

import (
	"cmp"
	"maps"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

const (
	lookEveryS = 30 // for counts that have run out
	// For spentS after an order, the nearHours are counted for its kind of satellite, and its own first hour if it was short.
	nearHours = 3
)

type floorCounts struct {
	guesser ledger.FloorGuesser
	wanted  map[fleetHour]wantedHour // with no lender
	todo    []fleetHour
	counted map[fleetHour]floorRemark
}

type wantedHour struct{ until, lookAt int64 }

func newFloorCounts() floorCounts {
	return floorCounts{wanted: map[fleetHour]wantedHour{}, counted: map[fleetHour]floorRemark{}}
}

func (m *Memory) wantCounts(now int64, d ledger.Demand) {
	want := func(hour int64) {
		key := m.fleetHour(Source{Slot: escrow.Slot{Satellite: d.Satellite, Hour: hour}})
		m.counts.wanted[key] = wantedHour{now + spentS, m.counts.wanted[key].lookAt}
	}
	for ahead := range int64(nearHours) {
		want(now/escrow.HourS + ahead)
	}
	if d.Short() {
		want(d.Range.Start / escrow.HourS)
	}
}

// CountAFloor makes the next count that is due, and reports whether there was one. Each visits every satellite of its kind.
func (v View) CountAFloor() bool {
	c, l := &v.Memory.counts, v.Ledger
	if len(c.todo) == 0 {
		c.plan(l.Now(), l.Nation(), len(v.Partners))
	}
	if len(c.todo) == 0 {
		return false
	}
	key := c.todo[0]
	c.todo = c.todo[1:]
	room, goodForS := c.guesser.Room(l, key.lender, key.kind, key.hour)
	c.counted[key] = floorRemark{room, l.Now() + goodForS}
	return true
}

func (c *floorCounts) plan(now int64, self, nations int) {
	for key, wanted := range c.wanted {
		switch {
		case now >= wanted.until:
			delete(c.wanted, key)
			maps.DeleteFunc(c.counted, func(of fleetHour, _ floorRemark) bool { return of.kind == key.kind && of.hour == key.hour })
		case now >= wanted.lookAt:
			c.wanted[key] = wantedHour{wanted.until, now + lookEveryS}
			for lender := range nations {
				if of := (fleetHour{lender, key.kind, key.hour}); lender != self && now >= c.counted[of].until {
					c.todo = append(c.todo, of)
				}
			}
		}
	}
	slices.SortFunc(c.todo, func(a, b fleetHour) int {
		return cmp.Or(cmp.Compare(a.hour, b.hour), cmp.Compare(a.kind, b.kind), a.lender-b.lender)
	})
}
