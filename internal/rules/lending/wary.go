package lending

// A floor is counted across a group, and groups fare much alike. So a lender that has met it on one satellite will probably meet it on others.
// The borrower remembers how much room was left, and works out what that would allow elsewhere. This only steers
// its first ask. No refusal rests on it.

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A fleetHour is what a remark on a floor is taken to be about.
type fleetHour struct {
	lender int
	kind   charter.Kind
	hour   int64
}

// A floorRemark is what a lender last said of the room above a floor.
type floorRemark struct {
	room  []int64
	until int64
}

func (m *Memory) fleetHour(from Source) fleetHour {
	return fleetHour{from.Lender, m.charter.Satellites[from.Satellite].Kind, from.Hour}
}

// NoteFloor notes what a lender has said of its floor, if anything.
func (m *Memory) NoteFloor(now int64, from Source, s *msg.Spare) {
	if room := s.GetFloorRoom(); len(room) > 0 && len(room) <= mostLengths {
		m.floors[m.fleetHour(from)] = floorRemark{room, now + spentS}
	}
}

// NearFloor reports whether a lender has lately come near the floor that a slot counts towards.
func (v View) NearFloor(from Source) bool {
	return v.Memory != nil && len(v.Memory.floors) > 0 && v.Memory.floors[v.Memory.fleetHour(from)].until > v.Ledger.Now()
}

// likelyHeadroom returns what a lender's floor probably allows of a slot, or nil if it probably allows all.
func (v View) likelyHeadroom(from Source) *sovereign.Headroom {
	if !v.NearFloor(from) {
		return nil
	}
	return v.Ledger.GuessHeadroom(from.Lender, from.Slot, v.Memory.floors[v.Memory.fleetHour(from)].room)
}

// FindLikely is Find, but passes over the windows that a lender's floor would probably withhold. It may miss some others too.
// An order that moves no lane also leaves an hour's last crumbs, which others race for, if a later hour has plenty.
func (m *Market) FindLikely(d ledger.Demand, lenders Nations) (Booking, bool) {
	for rest := d; ; {
		b, ok := m.find(rest, lenders, d.Packs)
		if !ok && !d.Packs {
			b, ok = m.Find(rest, lenders)
		}
		if !ok {
			return b, false
		}
		if rest.Range.Start = m.pastFloors(b, lenders); rest.Range.Start == b.Window.Start {
			return Booking{d, b.Window}, true
		}
	}
}

// pastFloors returns a booking's start if floors probably allow it, and otherwise the next start that is worth a look.
func (m *Market) pastFloors(b Booking, lenders Nations) int64 {
	start := b.Window.Start
	for i, slot := range b.Slots() {
		headrooms, need := m.supply.stock(slot).headrooms, b.Budget
		if headrooms == nil {
			continue
		}
		for nation, h := range m.timedPool(slot, lenders).holders {
			if nation != m.self && !lenders.Has(nation) {
				continue
			}
			has, taken := escrow.Plus(h.budget, h.cushion), h.time.Within(b.Claim())
			if room := headrooms[nation]; room != nil && h.floor == nil { // a quote's floor is exact, and Find has kept it
				if has = escrow.Least(has, room.Budget); !room.Allows(taken) {
					start = max(start, taken[0].End+b.SlewS)
				}
			}
			need = escrow.Excess(need, has)
		}
		if i == 0 && need != (charter.Budget{}) {
			return escrow.Hour(slot.Hour).End
		}
	}
	return start
}
