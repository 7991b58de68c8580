package lending

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// MaxWants bounds an ask.
	MaxWants = 256
	// On a busy satellite, a window's lenders are also asked for what they have within marginS of it. The exact
	// shortfall would bring the borrower back for its next order. On a quiet one, a margin would only have to go back.
	marginS    = 60
	busyOrders = 16 // within aheadS
	// In an upload, a slot is part of the plan once so many orders for particular moments wait in it.
	planOrders = 2
	// When seconds are asked for along with a budget, one block in so many is left for the lender's cushion.
	keptEvery = 4
)

// A Want is what to ask of one source.
type Want struct {
	escrow.Bundle
	Margin   escrow.Runs // seconds that would be welcome too
	LastCall bool
	Pressing bool // some order that it is for is not routine
}

// Plus returns two wants as one.
func (w Want) Plus(more Want) Want {
	return Want{
		escrow.Bundle{Time: union(w.Time, more.Time), Budget: escrow.Plus(w.Budget, more.Budget)},
		union(w.Margin, more.Margin), w.LastCall || more.LastCall, w.Pressing || more.Pressing,
	}
}

// Message is the form in which a want for a slot is sent.
func (w Want) Message(slot escrow.Slot) *msg.Want {
	return &msg.Want{
		Satellite: int32(slot.Satellite), Hour: slot.Hour, Time: spans(w.Time), Margin: spans(w.Margin.Minus(w.Time)),
		EnergyJ: w.Budget.EnergyJ, StorageMb: w.Budget.StorageMB, LastCall: w.LastCall, Routine: !w.Pressing && !w.Empty(),
	}
}

// Wants is all that some bookings need to have asked for.
type Wants map[Source]Want

// Sources lists the keys in order.
func (w Wants) Sources() []Source { return slices.SortedFunc(maps.Keys(w), Source.Compare) }

// Asked tells the market of a want that is on its way already. Bookings use that before they make new ones.
func (m *Market) Asked(from Source, want Want) {
	h := &m.pool(from.Slot).holders[from.Lender]
	h.asked = escrow.Bundle{Time: union(h.asked.Time, want.Time, want.Margin), Budget: escrow.Plus(h.asked.Budget, want.Budget)}
}

// Take removes a booking's quota from the market, and adds to wants what lenders have yet to be asked for.
// The nation and those lenders must cover the booking.
func (m *Market) Take(b Booking, lenders Nations, wants Wants) {
	defer m.suppose(b.Demand)()
	slots := b.Slots()
	for _, slot := range slots {
		m.takeTime(slot, b, lenders, wants)
	}
	m.takeBudget(slots[0], b.Demand, lenders, wants)
}

// withMargin returns a booking's window, and the seconds around it that more such orders could soon use.
// The rest of a plan may fall anywhere in the hour, and would take a deed for nearly every order. So its margin is the whole hour.
func (m *Market) withMargin(slot escrow.Slot, b Booking) escrow.Run {
	v := m.supply.view
	if m.takesPlan(slot) || b.ForAMoment() && v.outgrowsUplink(slot) {
		return escrow.Run{Start: v.Ledger.LaneEnd(b.Satellite), End: escrow.Hour(slot.Hour).End}
	}
	if !m.supply.ahead && !(m.Surge && b.Sighted) && aheadS*v.Memory.rate(b.Satellite, v.Ledger.Now()) < busyOrders {
		return b.Window
	}
	return b.Range.Clip(escrow.Run{Start: max(b.Window.Start-marginS, v.Ledger.LaneEnd(b.Satellite)), End: b.Window.End + marginS})
}

// takesPlan reports whether a slot's bookings look like a plan. Each deed there to another nation asks for one more, since that nation may be back.
func (m *Market) takesPlan(slot escrow.Slot) bool {
	spare := m.pools[slot].moments - planOrders
	for deeds := m.supply.view.Ledger.Book().Deeds(slot.Satellite, slot.Hour); spare >= 0 && len(deeds) > 0; deeds = deeds[1:] {
		if deeds[0].Receiver != m.self {
			spare--
		}
	}
	return m.Upload && spare >= 0
}

// outgrowsUplink reports whether the nation borrows alone in a slot, and has had so many deeds there that the rest
// of the hour, borrowed a window at a time, would not fit its part of a contact. Rivals would take whole hours from each other.
func (v View) outgrowsUplink(slot escrow.Slot) bool {
	const contactS, part = 480, 4 // a short contact, and how little of it the deeds may take
	l := v.Ledger
	return int64(l.Book().MostProofBytes(slot)) > l.Charter().Part(l.Nation(), l.Charter().UplinkBytes(contactS))/part &&
		!slices.ContainsFunc(l.Book().Deeds(slot.Satellite, slot.Hour), func(d *escrow.Deed) bool { return d.Receiver != l.Nation() })
}

func (m *Market) takeTime(slot escrow.Slot, b Booking, lenders Nations, wants Wants) {
	window := b.Claim().Clip(escrow.Hour(slot.Hour))
	if m.seconds(slot, Nations{}, false).Covers(window) {
		lenders = Nations{}
	}
	p := m.timedPool(slot, lenders)
	if b.ForAMoment() {
		p.moments++
	}
	for nation := range p.holders {
		h := &p.holders[nation]
		taken := h.time.Within(window)
		if len(taken) == 0 {
			continue
		}
		if nation != m.self && lenders.Has(nation) && len(taken.Minus(h.asked.Time)) > 0 {
			want := Want{Bundle: escrow.Bundle{Time: taken.Minus(h.asked.Time)}, Pressing: !b.Routine}
			if h.floor == nil { // or the margin might use up what the floor allows
				want.Margin = m.supply.openTo(b.Routine, slot, h.time.Within(m.withMargin(slot, b))).Minus(h.asked.Time)
			}
			from := Source{nation, slot}
			if wants[from], h.asked.Time = wants[from].Plus(want), union(h.asked.Time, want.Time); m.supply.ahead {
				h.asked.Time = union(h.asked.Time, want.Margin)
			}
		}
		if !h.ownsTime {
			h.time, h.ownsTime = slices.Clone(h.time), true
		}
		if h.time.Remove(window); h.floor != nil {
			h.floor = &floor{Headroom: h.floor.Without(taken)}
		}
	}
	for open, all := range p.anyones {
		all.Remove(window)
		p.anyones[open] = all
	}
}

// takeBudget spends the nation's own first, then what has been asked for, then what lenders have spare, then their cushions,
// and last what their floors probably keep.
func (m *Market) takeBudget(slot escrow.Slot, d ledger.Demand, lenders Nations, wants Wants) {
	p := m.pool(slot)
	need := escrow.Plus(d.Budget, p.overdrawn)
	if p.overdrawn = (charter.Budget{}); !escrow.Covers(p.holders[m.self].budget, need) {
		defer m.setHomesAside(slot, d.Routine)()
	}
	draw := func(from *charter.Budget, most charter.Budget) charter.Budget {
		taken := escrow.Least(escrow.Least(need, most), *from)
		need, *from = escrow.Minus(need, taken), escrow.Minus(*from, taken)
		return taken
	}
	draw(&p.holders[m.self].budget, need)
	for nation := 0; nation < len(p.holders) && need != (charter.Budget{}); nation++ {
		if h := &p.holders[nation]; lenders.Has(nation) {
			h.asked.Budget = escrow.Minus(h.asked.Budget, draw(&h.budget, h.asked.Budget))
			h.asked.Budget = escrow.Minus(h.asked.Budget, draw(&h.cushion, h.asked.Budget))
		}
	}
	for need != (charter.Budget{}) {
		lender, spare := m.nextLender(slot, need, lenders, wants, false)
		if _, askedAnyway := wants[Source{lender, slot}]; !askedAnyway && !m.supply.ahead {
			lender = m.ownLender(slot, need, lenders, lender)
		}
		if !spare {
			var found bool
			if lender, found = m.nextLender(slot, need, lenders, nil, true); !found {
				if !p.countOnKept() {
					panic("a booking was taken that the market does not cover")
				}
				continue
			}
		}
		h, from := &p.holders[lender], Source{lender, slot}
		want := wants[from]
		if !spare {
			// An order that waits takes only what it needs, or lenders would take whole cushions from each other.
			likely := escrow.Excess(h.cushion, h.likelyKept)
			h.budget, h.cushion, want.LastCall = escrow.Plus(h.budget, likely), escrow.Minus(h.cushion, likely), m.supply.ahead
		}
		if m.supply.ahead && want.Budget == (charter.Budget{}) {
			want.Time = union(want.Time, m.takeBlocks(from, d))
		}
		want.Budget, want.Pressing = escrow.Plus(want.Budget, draw(&h.budget, need)), want.Pressing || !d.Routine
		wants[from] = want
	}
}

// countOnKept lets bookings count on budget that floors probably keep. It reports whether there was any.
func (p *pool) countOnKept() (some bool) {
	for nation := range p.holders {
		h := &p.holders[nation]
		some, h.likelyKept = some || h.likelyKept != charter.Budget{}, charter.Budget{}
	}
	return some
}

// setHomesAside leaves a slot's lenders only the budget that an order may have. putBack ends that, and notes what was taken meanwhile.
func (m *Market) setHomesAside(slot escrow.Slot, routine bool) (putBack func()) {
	p := m.pools[slot]
	type parts struct{ open, budget, cushion charter.Budget }
	aside := make([]parts, len(p.holders))
	for nation := range p.holders {
		h := &p.holders[nation]
		budget, cushion := m.budgetOf(slot, p, nation, routine)
		aside[nation] = parts{escrow.Plus(budget, cushion), escrow.Minus(h.budget, budget), escrow.Minus(h.cushion, cushion)}
		h.budget, h.cushion = budget, cushion
	}
	return func() {
		for nation, a := range aside {
			h := &p.holders[nation]
			h.taken = escrow.Plus(h.taken, escrow.Minus(a.open, escrow.Plus(h.budget, h.cushion)))
			h.budget, h.cushion = escrow.Plus(h.budget, a.budget), escrow.Plus(h.cushion, a.cushion)
		}
	}
}

// nextLender returns a lender that is being asked for the slot anyway, since one deed can then carry all, or else the
// one that has most of what is needed, energy first. Each borrower breaks ties its own way for each slot, or
// the same few lenders would be asked by all.
func (m *Market) nextLender(slot escrow.Slot, need charter.Budget, lenders Nations, wants Wants, cushions bool) (best int, found bool) {
	p, most := m.pools[slot], int64(0)
	for i := range p.holders {
		nation := (m.self + slot.Satellite + int(slot.Hour) + i) % len(p.holders)
		has := p.holders[nation].budget
		if cushions {
			has = escrow.Excess(p.holders[nation].cushion, p.holders[nation].likelyKept)
		}
		if nation == m.self || !lenders.Has(nation) || escrow.Least(has, need) == (charter.Budget{}) {
			continue
		}
		if want := wants[Source{nation, slot}]; !want.Empty() {
			return nation, true
		}
		wealth := has.EnergyJ
		if need.EnergyJ == 0 {
			wealth = has.StorageMB
		}
		if !found || wealth > most {
			best, most, found = nation, wealth, true
		}
	}
	return best, found
}

// ownLender shares out the idle lenders that can spare all of a need among a slot's borrowers, so that two seldom
// ask the same one at once. It returns the nation's, or another lender if there is none.
func (m *Market) ownLender(slot escrow.Slot, need charter.Budget, lenders Nations, other int) int {
	borrowing, rank := m.supply.stock(slot).borrowing, 0
	var idle []int
	for nation, h := range m.pools[slot].holders {
		if borrowing.Has(nation) && nation < m.self {
			rank++
		}
		if nation != m.self && lenders.Has(nation) && !borrowing.Has(nation) && escrow.Covers(h.budget, need) {
			idle = append(idle, nation)
		}
	}
	if idle == nil || borrowing == (Nations{}) {
		return other
	}
	return idle[(rank+slot.Satellite)%len(idle)]
}

// takeBlocks returns a lender's seconds, but for those of its cushion, to be asked for along with its budget, and counts them as the
// nation's. They would otherwise follow one block at a time, each in a deed of its own.
func (m *Market) takeBlocks(from Source, d ledger.Demand) escrow.Runs {
	var one Nations
	one.Add(from.Lender)
	p, l, hour := m.timedPool(from.Slot, one), m.supply.view.Ledger, escrow.Hour(from.Hour)
	var blocks escrow.Runs
	turn, keepsSome := from.Lender, m.supply.view.keepsCushion(from.Lender, from.Slot)
	for block := range l.Charter().Dealt(from.Satellite, from.Lender, hour.Start, hour.End) {
		if turn++; (turn%keptEvery != 0 || !keepsSome) && block.End > l.LaneEnd(from.Satellite) {
			blocks.Add(escrow.Run{Start: block.Start, End: block.End})
		}
	}
	lender, own := &p.holders[from.Lender], &p.holders[m.self]
	blocks = m.supply.openTo(d.Routine, from.Slot, blocks.Intersect(lender.time))
	lender.time, own.time = lender.time.Minus(blocks), union(own.time, blocks)
	return blocks
}
