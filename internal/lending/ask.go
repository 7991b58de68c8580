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
	pools map[escrow.Slot]*pool
	wants map[int]map[escrow.Slot]*escrow.Bundle // by lender
}

// A pool is what is still to be had of one slot, by nation.
type pool struct {
	budgets []charter.Budget
	times   []escrow.Runs // nil until someone needs them
	all     escrow.Runs   // their union
}

// NewRound starts a round. The view must not change until it is over.
func NewRound(v View) *Round {
	return &Round{view: v, pools: map[escrow.Slot]*pool{}, wants: map[int]map[escrow.Slot]*escrow.Bundle{}}
}

// Add finds lenders for one order, in the first of its shortfalls that can be
// made up. It reports false if nobody reachable could help.
func (r *Round) Add(shortfalls []ledger.Demand) bool {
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

func (r *Round) willing(nation, satellite int) bool {
	return r.view.Reachable(nation) && r.view.lends(nation, r.view.Ledger.Nation(), satellite)
}

func (r *Round) pool(slot escrow.Slot) *pool {
	if p := r.pools[slot]; p != nil {
		return p
	}
	p := &pool{budgets: make([]charter.Budget, len(r.view.Ledger.Charter().Nations))}
	for nation := range p.budgets {
		if nation == r.view.Ledger.Nation() {
			p.budgets[nation] = r.view.freeBudget(nation, slot)
		} else if r.willing(nation, slot.Satellite) {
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

// timed returns a slot's pool with its seconds worked out.
func (r *Round) timed(slot escrow.Slot) *pool {
	p := r.pool(slot)
	if p.times != nil {
		return p
	}
	p.times = make([]escrow.Runs, len(p.budgets))
	for nation := range p.times {
		if nation == r.view.Ledger.Nation() {
			p.times[nation] = r.view.freeTime(nation, slot)
		} else if r.willing(nation, slot.Satellite) {
			p.times[nation] = r.view.spareTime(nation, slot)
		}
		for _, run := range p.times[nation] {
			p.all.Add(run)
		}
	}
	return p
}

// window finds seconds for an order that starts in a slot: the nation's own if
// they will do, and otherwise anyone's.
func (r *Round) window(slot escrow.Slot, d ledger.Demand) (escrow.Run, bool) {
	p, hour := r.timed(slot), escrow.Hour(slot.Hour)
	for _, run := range slices.Concat(p.times[r.view.Ledger.Nation()], p.all) {
		if run.End == hour.End && d.Range.End > hour.End && run.Clip(d.Range).Len() < d.DurationS {
			if next := r.timed(escrow.Slot{Satellite: slot.Satellite, Hour: slot.Hour + 1}).all; len(next) > 0 && next[0].Start == hour.End {
				run.End = next[0].End
			}
		}
		if run = run.Clip(d.Range); run.Len() >= d.DurationS {
			return escrow.Run{Start: run.Start, End: run.Start + d.DurationS}, true
		}
	}
	return escrow.Run{}, false
}

func (r *Round) takeTime(slot escrow.Slot, window escrow.Run) {
	if window = window.Clip(escrow.Hour(slot.Hour)); window.Len() == 0 {
		return
	}
	p := r.timed(slot)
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
