package lending

import (
	"cmp"
	"maps"
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

const (
	// A mark stands for standsS, and is what the orders of soonS would use.
	standsS = 1800
	// After stalledTurns with a borrower still short, a lender stops leaving it to richer ones.
	stalledTurns = 8
	lotsPerHour  = 28
	mostMarks    = 1 << 16
)

// A mark is published demand: how much of a slot a nation wants kept free in its
// hands. Lenders see it spend in their mirrors, and push more without being asked.
type mark struct {
	stock       charter.Budget
	last        charter.Budget // below this, the cushions go too
	from, until int64
	unmetTurns  int
}

type use struct {
	at     int64
	budget charter.Budget
}

func (r *Round) marks() map[escrow.Slot]*mark {
	marks, now := map[escrow.Slot]*mark{}, r.view.Ledger.Now()
	for slot, p := range r.pools {
		if !p.borrowed {
			continue
		}
		first := p.uses[0].at
		m := &mark{from: max(now, first-soonS), until: now + standsS}
		for i, u := range p.uses {
			if u.at < first+soonS || i <= imminentOrders {
				m.stock = escrow.Plus(m.stock, u.budget)
			}
			if u.at < first+imminentS || i < imminentOrders {
				m.last = escrow.Plus(m.last, u.budget)
			}
		}
		marks[slot] = m
	}
	return marks
}

// untold is the budget that a round lacks in slots where no mark of ours will bring it.
func (r *Round) untold() (lacking charter.Budget) {
	memory := r.view.Memory
	memory.pushing.Lock()
	defer memory.pushing.Unlock()
	for slot, m := range r.marks() {
		told := memory.marks[source{r.self, slot}]
		if told != nil && told.until > r.view.Ledger.Now()+imminentS && told.from <= m.from+soonS/2 && escrow.Covers(escrow.Scale(told.stock, 3, 1), m.stock) {
			continue
		}
		for _, wants := range r.wants {
			if want := wants[slot]; want != nil {
				lacking = escrow.Plus(lacking, want.Budget)
			}
		}
	}
	return lacking
}

// announce turns a round's wants for budget into marks, which go to every partner.
func (r *Round) announce(asks map[int]*msg.Ask) {
	v, marks := r.view, r.marks()
	v.Memory.pushing.Lock()
	defer v.Memory.pushing.Unlock()
	for _, slot := range slices.SortedFunc(maps.Keys(marks), escrow.Slot.Compare) {
		m := marks[slot]
		v.Memory.marks[source{r.self, slot}] = m
		for lender := range v.Ledger.Charter().Nations {
			if !v.lends(lender, r.self, slot.Satellite) || !v.Reachable(lender) {
				continue
			}
			if asks[lender] == nil {
				asks[lender] = &msg.Ask{Ahead: true}
			}
			asks[lender].Marks = append(asks[lender].Marks, &msg.Mark{
				Satellite: int32(slot.Satellite), Hour: slot.Hour, From: m.from, Until: m.until,
				EnergyJ: m.stock.EnergyJ, StorageMb: m.stock.StorageMB, LastEnergyJ: m.last.EnergyJ, LastStorageMb: m.last.StorageMB,
			})
		}
	}
	for lender, wants := range r.wants {
		maps.DeleteFunc(wants, func(_ escrow.Slot, w *want) bool { w.Budget, w.lastCall = charter.Budget{}, false; return w.Empty() })
		if len(wants) == 0 {
			delete(r.wants, lender)
		}
	}
}

func (v View) noteMarks(borrower int, marks []*msg.Mark) {
	l := v.Ledger
	v.Memory.pushing.Lock()
	defer v.Memory.pushing.Unlock()
	for _, m := range marks {
		if m.GetSatellite() < 0 || int(m.GetSatellite()) >= len(l.Charter().Satellites) || len(v.Memory.marks) >= mostMarks ||
			m.GetHour() < l.Now()/escrow.HourS || m.GetHour() > (l.Now()+l.Charter().HorizonS)/escrow.HourS {
			continue
		}
		v.Memory.marks[source{borrower, escrow.Slot{Satellite: int(m.Satellite), Hour: m.Hour}}] = &mark{
			stock: charter.Budget{EnergyJ: m.EnergyJ, StorageMB: m.StorageMb}, last: charter.Budget{EnergyJ: m.LastEnergyJ, StorageMB: m.LastStorageMb},
			from: m.From, until: min(m.Until, l.Now()+standsS),
		}
	}
}

// Supply returns what to push to the partners that are below their marks.
func (v View) Supply() (gifts []*ledger.Give) {
	l := v.Ledger
	v.Memory.pushing.Lock()
	defer v.Memory.pushing.Unlock()
	var due []source
	for key, m := range v.Memory.marks {
		switch borrower := key.lender; {
		case m.until < l.Now() || escrow.Hour(key.slot.Hour).End <= l.Earliest(key.slot.Satellite):
			delete(v.Memory.marks, key)
		case m.from <= l.Now() && v.lends(l.Nation(), borrower, key.slot.Satellite) && v.Reachable(borrower) &&
			!escrow.Covers(v.freeBudget(borrower, key.slot), m.stock):
			due = append(due, key)
		default:
			m.unmetTurns = 0
		}
	}
	turn := func(s source) int { return (s.lender + l.Nation() + int(l.Now())) % len(l.Charter().Nations) }
	slices.SortFunc(due, func(a, b source) int { return cmp.Or(a.slot.Compare(b.slot), turn(a)-turn(b)) })
	for _, key := range due {
		m := v.Memory.marks[key]
		m.unmetTurns++
		if gift := v.ourPart(key.lender, key.slot, m); gift != (charter.Budget{}) {
			m.unmetTurns, gifts = 0, append(gifts, give(key.lender, key.slot, escrow.Bundle{Budget: gift}))
		}
	}
	return gifts
}

// ourPart works out, as every lender does, who should make up a borrower's stock:
// the richest first, a lot each.
func (v View) ourPart(borrower int, slot escrow.Slot, m *mark) charter.Budget {
	type lender struct {
		nation int
		has    charter.Budget
	}
	self, free := v.Ledger.Nation(), v.freeBudget(borrower, slot)
	lacking, dire := escrow.Excess(m.stock, free), escrow.Excess(m.last, free)
	var lenders []lender
	for nation := range v.Ledger.Charter().Nations {
		if v.lends(nation, borrower, slot.Satellite) && (nation == self || v.Reachable(nation)) {
			has := v.lendableBudget(nation, slot)
			if own := v.Memory.marks[source{nation, slot}]; own != nil {
				has = escrow.Excess(has, escrow.Scale(own.stock, 2, 1))
			}
			lenders = append(lenders, lender{nation, has})
		}
	}
	slices.SortStableFunc(lenders, func(a, b lender) int {
		if lacking.EnergyJ > 0 {
			return cmp.Compare(b.has.EnergyJ, a.has.EnergyJ)
		}
		return cmp.Compare(b.has.StorageMB, a.has.StorageMB)
	})
	helps := func(has, lacking charter.Budget) bool { return escrow.Least(has, lacking) != charter.Budget{} }
	lot := escrow.Most(escrow.Scale(v.capacity(slot.Satellite), 1, lotsPerHour), escrow.Scale(lacking, 1, int64(len(lenders))))
	for _, l := range lenders {
		cushion := v.cushion(l.nation, slot.Satellite)
		surplus := escrow.Excess(l.has, cushion)
		if l.nation == self {
			surplus = escrow.Least(surplus, escrow.Excess(l.has, v.ownNeed(slot, keepS)))
		}
		switch gift := escrow.Least(surplus, lot); {
		case !helps(escrow.Excess(surplus, escrow.Scale(cushion, 1, 4)), lacking):
		case l.nation == self:
			return gift
		case m.unmetTurns <= stalledTurns:
			lacking, dire = escrow.Excess(lacking, gift), escrow.Excess(dire, gift)
		}
	}
	for _, l := range lenders {
		switch {
		case !helps(l.has, dire):
		case l.nation == self:
			return l.has
		case m.unmetTurns <= stalledTurns:
			dire = escrow.Excess(dire, l.has)
		}
	}
	return charter.Budget{}
}
