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
	// marginS is asked for on either side of a window. The exact shortfall would
	// bring the borrower back for its next order.
	marginS = 60
	// A window that spans this many nations' seconds can't be pieced together from
	// margins, so the nation asks for the whole hour.
	manyHolders = 3
	// When seconds are asked for along with a budget, one block in so many is left for the lender's cushion.
	keptEvery = 4
)

// A Round merges the shortfalls of any number of orders into at most one ask
// for each partner. It books each order against what the nation and its
// reachable partners have free, as one scheduler would, so it asks only those
// who can lend, and never twice for the same quota.
type Round struct {
	view  View
	self  int
	ahead bool // its orders are only expected
	pools map[escrow.Slot]*pool
	wants map[int]map[escrow.Slot]*want // by lender

	// What the orders so far need of partners, margins aside.
	helped   int // orders
	budget   charter.Budget
	seconds  int64
	lastCall bool
}

type want struct {
	escrow.Bundle
	margin   escrow.Runs
	lastCall bool
}

// NewRound starts a round. The view must not change until it is over.
func NewRound(v View) *Round { return &Round{view: v, self: v.Ledger.Nation()} }

// WorthWaiting reports whether an order should wait for a round of asks: whether
// anyone reachable could make up one of its shortfalls.
func (v View) WorthWaiting(shortfalls []ledger.Demand) bool {
	return slices.ContainsFunc(shortfalls, func(d ledger.Demand) bool {
		r := NewRound(v)
		return r.book(d, true) && r.helped > 0
	})
}

// Add finds lenders for one order, in the first of its shortfalls that can be
// made up. It reports false if nobody reachable could help.
func (r *Round) Add(shortfalls []ledger.Demand) bool {
	return slices.ContainsFunc(shortfalls, func(d ledger.Demand) bool { return r.book(d, true) })
}

// book places an order in the first hour that has room for it. Only an order that
// is imminent may have the partners' cushions.
func (r *Round) book(d ledger.Demand, imminent bool) bool {
	for hour := d.Range.Start / escrow.HourS; hour*escrow.HourS+d.DurationS <= d.Range.End; hour++ {
		slot := escrow.Slot{Satellite: d.Satellite, Hour: hour}
		p := r.pool(slot)
		p.smallest = escrow.Smallest(p.smallest, d.Budget)
		if !r.affords(slot, d.Budget, imminent) || r.ahead && r.betterNextHour(slot, d) {
			continue
		}
		if window, ok := r.window(slot, d); ok {
			budget, seconds := r.budget, r.seconds
			r.takeBudget(slot, d.Budget)
			r.takeTime(slot, window)
			r.takeTime(escrow.Slot{Satellite: d.Satellite, Hour: hour + 1}, window)
			if r.budget != budget || r.seconds != seconds {
				r.helped++
			}
			return true
		}
	}
	return false
}

// affords reports whether the pool has the budget, with the cushions if the order may have them.
func (r *Round) affords(slot escrow.Slot, need charter.Budget, imminent bool) bool {
	p := r.pool(slot)
	spare := sum(p.budgets)
	if escrow.Covers(spare, need) {
		return true
	}
	return imminent && escrow.Covers(escrow.Plus(spare, sum(p.cushions)), need)
}

// betterNextHour reports whether an order lacks seconds only because it would start
// in the last minutes of an hour, on which the nation has not had to borrow.
func (r *Round) betterNextHour(slot escrow.Slot, d ledger.Demand) bool {
	fitsDeal := func(hour int64) bool {
		within := d.Range.Clip(escrow.Hour(hour))
		for block := range r.view.Ledger.Charter().Dealt(d.Satellite, r.self, within.Start, within.End) {
			if block.End-block.Start >= d.DurationS {
				return true
			}
		}
		return false
	}
	return !fitsDeal(slot.Hour) && fitsDeal(slot.Hour+1) && !r.view.hasBorrowed(r.self, slot)
}

// window finds seconds for an order that starts in a slot: the nation's own if
// they will do, and otherwise anyone's.
func (r *Round) window(slot escrow.Slot, d ledger.Demand) (escrow.Run, bool) {
	fit := func(run escrow.Run) (escrow.Run, bool) {
		run = run.Clip(d.Range)
		return escrow.Run{Start: run.Start, End: run.Start + d.DurationS}, run.Len() >= d.DurationS
	}
	for _, run := range r.own(slot) {
		if window, ok := fit(run); ok {
			return window, true
		}
	}
	hour := escrow.Hour(slot.Hour)
	for _, run := range r.anyones(slot) {
		if _, ok := fit(run); !ok && run.End == hour.End && d.Range.End > hour.End {
			if next := r.anyones(escrow.Slot{Satellite: slot.Satellite, Hour: slot.Hour + 1}); len(next) > 0 && next[0].Start == hour.End {
				run.End = next[0].End
			}
		}
		if window, ok := fit(run); ok {
			return window, true
		}
	}
	return escrow.Run{}, false
}

func (r *Round) takeTime(slot escrow.Slot, window escrow.Run) {
	hour := escrow.Hour(slot.Hour)
	if window = window.Clip(hour); window.Len() == 0 {
		return
	}
	p, l := r.pool(slot), r.view.Ledger
	var holders []int
	for nation, free := range p.times {
		if len(free.Within(window)) > 0 {
			holders = append(holders, nation)
		}
	}
	around := escrow.Run{Start: window.Start - marginS, End: window.End + marginS}
	if len(holders) >= manyHolders {
		around = hour
	}
	around.Start = min(window.Start, max(around.Start, l.LaneEnd(slot.Satellite)))
	for nation := range p.times {
		if nation != r.self && (len(holders) >= manyHolders || slices.Contains(holders, nation)) {
			r.seconds += p.times[nation].Within(window).Len()
			for _, run := range p.times[nation].Within(window) {
				r.want(nation, slot).Time.Add(run)
			}
			for _, run := range p.times[nation].Within(around) {
				r.want(nation, slot).margin.Add(run)
			}
		}
		p.times[nation].Remove(window)
	}
	p.all.Remove(window)
}

// takeBudget spends the nation's own first, and then partners'. The pool must afford it.
func (r *Round) takeBudget(slot escrow.Slot, need charter.Budget) {
	p := r.pool(slot)
	for lacking := escrow.Excess(need, sum(p.budgets)); lacking != (charter.Budget{}); {
		lender := r.richest(slot, p.cushions, lacking)
		lacking = escrow.Excess(lacking, p.cushions[lender])
		p.budgets[lender], p.cushions[lender] = escrow.Plus(p.budgets[lender], p.cushions[lender]), charter.Budget{}
		if r.ahead { // an order that waits takes only what it needs, or lenders would take whole cushions from each other
			r.want(lender, slot).lastCall, r.lastCall = true, true
		}
	}
	for nation := r.self; need != (charter.Budget{}); nation = r.nextLender(slot, need) {
		taken := escrow.Least(need, p.budgets[nation])
		need, p.budgets[nation] = escrow.Minus(need, taken), escrow.Minus(p.budgets[nation], taken)
		if nation != r.self {
			want := r.want(nation, slot)
			if r.thrifty() && want.Budget == (charter.Budget{}) {
				r.takeBlocks(nation, slot)
			}
			want.Budget, r.budget = escrow.Plus(want.Budget, taken), escrow.Plus(r.budget, taken)
		}
	}
}

// thrifty reports whether the round should make few, large deeds. Every nation hears
// each of them, so their cost grows with the square of the Accord.
func (r *Round) thrifty() bool { return r.ahead && r.view.amongMany() }

// nextLender is whoever has most, unless one that is being asked anyway will do.
func (r *Round) nextLender(slot escrow.Slot, need charter.Budget) int {
	p := r.pool(slot)
	if r.thrifty() {
		for nation, spare := range p.budgets {
			if escrow.Least(spare, need) != (charter.Budget{}) && r.wants[nation][slot] != nil {
				return nation
			}
		}
	}
	return r.richest(slot, p.budgets, need)
}

// takeBlocks asks for most of a lender's seconds along with its budget. They would
// otherwise follow one block at a time, each in a deed of its own.
func (r *Round) takeBlocks(lender int, slot escrow.Slot) {
	r.anyones(slot)
	p, l, hour := r.pool(slot), r.view.Ledger, escrow.Hour(slot.Hour)
	var blocks escrow.Runs
	turn := lender
	for block := range l.Charter().Dealt(slot.Satellite, lender, hour.Start, hour.End) {
		if turn++; turn%keptEvery != 0 && block.End > l.LaneEnd(slot.Satellite) {
			blocks.Add(escrow.Run{Start: block.Start, End: block.End})
		}
	}
	for _, run := range blocks.Intersect(p.times[lender]) {
		r.want(lender, slot).Time.Add(run)
		p.times[lender].Remove(run)
		p.times[r.self].Add(run)
	}
}

func (r *Round) want(lender int, slot escrow.Slot) *want {
	if r.wants == nil {
		r.wants = map[int]map[escrow.Slot]*want{}
	}
	if r.wants[lender] == nil {
		r.wants[lender] = map[escrow.Slot]*want{}
	}
	if r.wants[lender][slot] == nil {
		r.wants[lender][slot] = new(want)
	}
	return r.wants[lender][slot]
}

// Asks returns what to send to each lender. One with more than MaxWants must be sent in parts.
func (r *Round) Asks() map[int]*msg.Ask {
	asks := map[int]*msg.Ask{}
	for lender, wants := range r.wants {
		ask := &msg.Ask{Ahead: r.ahead}
		for _, slot := range slices.SortedFunc(maps.Keys(wants), escrow.Slot.Compare) {
			want, smallest := wants[slot], r.view.worthGiving(r.pools[slot].smallest)
			ask.Wants = append(ask.Wants, &msg.Want{
				Satellite: int32(slot.Satellite), Hour: slot.Hour, Time: spans(want.Time), Margin: spans(want.margin.Minus(want.Time)),
				EnergyJ: want.Budget.EnergyJ, StorageMb: want.Budget.StorageMB, LastCall: want.lastCall,
				SmallestJ: smallest.EnergyJ, SmallestMb: smallest.StorageMB,
			})
		}
		asks[lender] = ask
	}
	return asks
}

// worthGiving is the least part of an ask that a lender at its floor should give. Among many nations that is
// the smallest order, since the remainders of their floors are so small that one order would take dozens of deeds.
func (v View) worthGiving(smallestOrder charter.Budget) charter.Budget {
	if v.amongMany() {
		return smallestOrder
	}
	return charter.Budget{EnergyJ: 1, StorageMB: 1}
}

func spans(runs escrow.Runs) (spans []*msg.Span) {
	for _, run := range runs {
		spans = append(spans, &msg.Span{Start: run.Start, End: run.End})
	}
	return spans
}
