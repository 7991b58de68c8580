package lending

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

// MaxWants bounds an ask.
const MaxWants = 256

// A Round merges the shortfalls of any number of orders into at most one ask
// for each partner. It books each order against what the nation and its
// reachable partners have free, as one scheduler would, so it asks only those
// who can lend, and never twice for the same quota.
type Round struct {
	view  View
	ahead bool // its orders are only expected
	pools map[escrow.Slot]*pool
	wants map[int]map[escrow.Slot]*escrow.Bundle // by lender

	// helped counts the orders that need a lender, and borrowing says whether the
	// one in hand does.
	helped    int
	borrowing bool
}

// A pool is what is still to be had of one slot, by nation.
type pool struct {
	budgets []charter.Budget
	// Seconds cost more to work out, and partners' are seldom needed.
	times  []escrow.Runs
	pooled bool        // whether times has the partners' yet
	all    escrow.Runs // the union of times, once it has
}

// WorthWaiting reports whether an order should wait for a round of asks: whether
// anyone reachable could make up one of its shortfalls, on a satellite that the
// nation has not swamped.
func (v View) WorthWaiting(shortfalls []ledger.Demand) bool {
	return NewRound(v).Add(shortfalls) && slices.ContainsFunc(shortfalls, func(d ledger.Demand) bool { return !v.swamped(d.Satellite) })
}

// swamped reports whether the nation's orders alone keep wanting more than a
// satellite has. Asking ahead then brings all there is, and the next order will
// take it, so nothing is gained by making this one wait.
func (v View) swamped(satellite int) bool {
	seconds, budget := v.Memory.hourly(v.Ledger.Now(), satellite)
	return seconds > escrow.HourS || !escrow.Covers(v.Ledger.Charter().Satellites[satellite].Budget, budget)
}

// NewRound starts a round. The view must not change until it is over.
func NewRound(v View) *Round { return &Round{view: v} }

// Add finds lenders for one order, in the first of its shortfalls that can be
// made up. It reports false if nobody reachable could help.
func (r *Round) Add(shortfalls []ledger.Demand) bool {
	if r.pools == nil {
		r.pools, r.wants = map[escrow.Slot]*pool{}, map[int]map[escrow.Slot]*escrow.Bundle{}
	}
	r.borrowing = false
	for _, d := range shortfalls {
		for hour := d.Range.Start / escrow.HourS; hour*escrow.HourS+d.DurationS <= d.Range.End; hour++ {
			slot := escrow.Slot{Satellite: d.Satellite, Hour: hour}
			if !escrow.Covers(r.pool(slot).budget(), d.Budget) {
				continue
			}
			if window, ok := r.window(slot, d); ok {
				r.takeBudget(slot, d.Budget)
				r.takeTime(slot, window)
				r.takeTime(escrow.Slot{Satellite: d.Satellite, Hour: hour + 1}, window)
				return true
			}
		}
	}
	return false
}

// Asks returns what to send to each lender.
func (r *Round) Asks() map[int]*msg.Ask {
	asks := map[int]*msg.Ask{}
	for lender, wants := range r.wants {
		ask := new(msg.Ask)
		for _, slot := range slices.SortedFunc(maps.Keys(wants), escrow.Slot.Compare)[:min(len(wants), MaxWants)] {
			want := wants[slot]
			ask.Wants = append(ask.Wants, &msg.Want{
				Satellite: int32(slot.Satellite), Hour: slot.Hour, Time: spans(want.Time),
				EnergyJ: want.Budget.EnergyJ, StorageMb: want.Budget.StorageMB,
			})
		}
		asks[lender] = ask
	}
	return asks
}

// willing reports whether a partner is worth asking. One that is borrowing itself
// is troubled only for an order that waits.
func (r *Round) willing(partner int, slot escrow.Slot) bool {
	v := r.view
	return v.lends(partner, v.Ledger.Nation(), slot.Satellite) && v.Reachable(partner) && !(r.ahead && v.hasBorrowed(partner, slot))
}

// spent reports whether a partner has said that it has no more budget to spare.
// That does not stop an order that waits from having back what we lent.
func (r *Round) spent(partner int, slot escrow.Slot) bool {
	v := r.view
	return v.Memory.isSpent(v.Ledger.Now(), partner, slot) && (r.ahead || !v.hasLent(v.Ledger.Nation(), slot))
}

func (r *Round) pool(slot escrow.Slot) *pool {
	if p := r.pools[slot]; p != nil {
		return p
	}
	p := &pool{budgets: make([]charter.Budget, len(r.view.Ledger.Charter().Nations))}
	for nation := range p.budgets {
		if nation == r.view.Ledger.Nation() {
			p.budgets[nation] = r.view.freeBudget(nation, slot)
		} else if r.willing(nation, slot) && !r.spent(nation, slot) {
			p.budgets[nation] = r.view.spareBudget(nation, slot)
		}
	}
	r.pools[slot] = p
	return p
}

func (p *pool) budget() (total charter.Budget) {
	for _, b := range p.budgets {
		total = escrow.Plus(total, b)
	}
	return total
}

// own returns the nation's own free seconds of a slot.
func (r *Round) own(slot escrow.Slot) *escrow.Runs {
	p, self := r.pool(slot), r.view.Ledger.Nation()
	if p.times == nil {
		p.times = make([]escrow.Runs, len(p.budgets))
		p.times[self] = r.view.freeTime(self, slot)
	}
	return &p.times[self]
}

// anyones returns all the seconds of a slot that are to be had.
func (r *Round) anyones(slot escrow.Slot) escrow.Runs {
	own, p := r.own(slot), r.pool(slot)
	if !p.pooled {
		p.pooled, p.all = true, slices.Clone(*own)
		for nation := range p.times {
			if r.willing(nation, slot) {
				p.times[nation] = r.view.spareTime(nation, slot)
				for _, run := range p.times[nation] {
					p.all.Add(run)
				}
			}
		}
	}
	return p.all
}

// window finds seconds for an order that starts in a slot: the nation's own if
// they will do, and otherwise anyone's.
func (r *Round) window(slot escrow.Slot, d ledger.Demand) (escrow.Run, bool) {
	fit := func(run escrow.Run) (escrow.Run, bool) {
		run = run.Clip(d.Range)
		return escrow.Run{Start: run.Start, End: run.Start + d.DurationS}, run.Len() >= d.DurationS
	}
	for _, run := range *r.own(slot) {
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
	if window = window.Clip(escrow.Hour(slot.Hour)); window.Len() == 0 {
		return
	}
	p := r.pool(slot)
	p.all.Remove(window)
	for nation := range p.times {
		if nation != r.view.Ledger.Nation() {
			for _, run := range p.times[nation].Within(window) {
				r.want(nation, slot).Time.Add(run)
			}
		}
		p.times[nation].Remove(window)
	}
}

// takeBudget spends the nation's own first, then that of whoever has most.
func (r *Round) takeBudget(slot escrow.Slot, need charter.Budget) {
	p, self := r.pool(slot), r.view.Ledger.Nation()
	for nation := self; need != (charter.Budget{}); nation = p.richest(need) {
		taken := escrow.Least(need, p.budgets[nation])
		need, p.budgets[nation] = escrow.Minus(need, taken), escrow.Minus(p.budgets[nation], taken)
		if nation != self {
			want := r.want(nation, slot)
			want.Budget = escrow.Plus(want.Budget, taken)
		}
	}
}

func (p *pool) richest(need charter.Budget) (richest int) {
	wealth := func(b charter.Budget) int64 {
		if need.EnergyJ > 0 {
			return b.EnergyJ
		}
		return b.StorageMB
	}
	for nation, b := range p.budgets {
		if wealth(b) > wealth(p.budgets[richest]) {
			richest = nation
		}
	}
	return richest
}

func (r *Round) want(lender int, slot escrow.Slot) *escrow.Bundle {
	if !r.borrowing {
		r.borrowing, r.helped = true, r.helped+1
	}
	if r.wants[lender] == nil {
		r.wants[lender] = map[escrow.Slot]*escrow.Bundle{}
	}
	if r.wants[lender][slot] == nil {
		r.wants[lender][slot] = new(escrow.Bundle)
	}
	return r.wants[lender][slot]
}

func spans(runs escrow.Runs) (spans []*msg.Span) {
	for _, run := range runs {
		spans = append(spans, &msg.Span{Start: run.Start, End: run.End})
	}
	return spans
}
