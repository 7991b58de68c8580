package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// A pool is what a round can still have of one slot, by nation.
type pool struct {
	budgets  []charter.Budget
	cushions []charter.Budget // besides, for a last call or an order that waits
	smallest charter.Budget   // of the orders that have tried the slot
	// Seconds cost more to work out, and partners' are seldom needed.
	times  []escrow.Runs
	pooled bool        // whether times has the partners' yet
	all    escrow.Runs // the union of times, once it has
}

func (r *Round) pool(slot escrow.Slot) *pool {
	if p := r.pools[slot]; p != nil {
		return p
	}
	v := r.view
	nations := len(v.Ledger.Charter().Nations)
	p := &pool{budgets: make([]charter.Budget, nations), cushions: make([]charter.Budget, nations)}
	p.budgets[r.self] = v.freeBudget(r.self, slot)
	for partner := range nations {
		if !r.willing(partner, slot) {
			continue
		}
		// A partner that says it needs its quota is not asked ahead, and is the last that a waiting order
		// turns to, unless to have back what we lent.
		said := v.Memory.said(v.Ledger.Now(), partner, slot)
		if said == noLack || !r.ahead && v.hasLent(r.self, slot) {
			p.budgets[partner] = v.spareBudget(partner, slot)
			if v.amongMany() && v.hasBorrowed(partner, slot) {
				// Its next orders are about to use as much as it would keep among few.
				inHand := escrow.Scale(v.capacity(slot.Satellite), cushionPerMille, 1000)
				p.budgets[partner] = escrow.Least(p.budgets[partner], escrow.Excess(v.freeBudget(partner, slot), inHand))
			}
		}
		if !r.ahead || said != noCushion && !v.hasBorrowed(partner, slot) {
			p.cushions[partner] = escrow.Excess(v.lendableBudget(partner, slot), p.budgets[partner])
		}
		most := v.Declined.of(partner, slot).allows(escrow.Plus(p.budgets[partner], p.cushions[partner]))
		p.budgets[partner] = escrow.Least(p.budgets[partner], most)
		p.cushions[partner] = escrow.Minus(most, p.budgets[partner])
	}
	if r.pools == nil {
		r.pools = map[escrow.Slot]*pool{}
	}
	r.pools[slot] = p
	return p
}

// willing reports whether a partner is worth asking. One that is borrowing itself
// is troubled only for an order that waits.
func (r *Round) willing(partner int, slot escrow.Slot) bool {
	v := r.view
	return v.lends(partner, r.self, slot.Satellite) && v.Reachable(partner) && !v.Ledger.Opposes(partner, slot.Satellite) &&
		!v.Ledger.Uncleared(slot.Satellite, slot.Hour) && !v.Declined.of(partner, slot).all && !(r.ahead && v.hasBorrowed(partner, slot))
}

// own returns the nation's own free seconds of a slot.
func (r *Round) own(slot escrow.Slot) escrow.Runs {
	p := r.pool(slot)
	if p.times == nil {
		p.times = make([]escrow.Runs, len(p.budgets))
		p.times[r.self] = r.view.freeTime(r.self, slot)
	}
	return p.times[r.self]
}

// anyones returns all the seconds of a slot that are to be had.
func (r *Round) anyones(slot escrow.Slot) escrow.Runs {
	own, p := r.own(slot), r.pool(slot)
	if !p.pooled {
		p.pooled, p.all = true, slices.Clone(own)
		for nation := range p.times {
			if r.willing(nation, slot) {
				withheld := r.view.Declined.of(nation, slot)
				p.times[nation] = r.view.spareTime(nation, slot).Minus(withheld.time).Minus(withheld.floor)
				for _, run := range p.times[nation] {
					p.all.Add(run)
				}
			}
		}
	}
	return p.all
}

func sum(budgets []charter.Budget) (total charter.Budget) {
	for _, b := range budgets {
		total = escrow.Plus(total, b)
	}
	return total
}

// richest is the nation that has most of what is needed, energy first. Among many nations,
// each borrower breaks ties its own way for each slot, or the same few lenders would be
// asked by all, and for more than an ask can hold.
func (r *Round) richest(slot escrow.Slot, budgets []charter.Budget, need charter.Budget) int {
	first := 0
	if r.view.amongMany() {
		first = (r.self + slot.Satellite + int(slot.Hour)) % len(budgets)
	}
	wealth := func(b charter.Budget) int64 {
		if need.EnergyJ > 0 {
			return b.EnergyJ
		}
		return b.StorageMB
	}
	richest := first
	for i := range budgets {
		if nation := (first + i) % len(budgets); wealth(budgets[nation]) > wealth(budgets[richest]) {
			richest = nation
		}
	}
	return richest
}
