package lending

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/rules/placement"
	"accord.example/boreal/internal/world/charter"
)

// A Supply is what the nation has free, and what its partners would lend by their terms and the mirror.
// Reading that is costly, so it reads each slot once and only when needed. Its view must not change meanwhile.
type Supply struct {
	view  View
	ahead bool // it is for orders that are only expected
	slots map[escrow.Slot]*stock
	// arrived has deeds to the nation that are on their way into its ledger.
	arrived map[escrow.Slot][]*escrow.Deed
	awaited map[int]bool                // their satellites
	homes   map[escrow.Slot]escrow.Runs // those that have been needed
	reads   int

	index   *placement.Index
	reading placement.Reading
	vacant  escrow.Runs // what Vacant last returned
}

// A stock is the supply of one slot, by nation.
type stock struct {
	budgets   []charter.Budget
	cushions  []charter.Budget // besides, for a last call or an order that waits
	overdrawn charter.Budget   // what the nation's orders await beyond all that, which any further order must make up first
	borrowing Nations          // those that hold more than their shares, and so are about to use what they have
	willing   Nations
	headrooms map[int]*sovereign.Headroom // guessed, of the partners that are near their floors
	held      []escrow.Runs               // claimed or not; nil until a partner's seconds are needed
	times     map[int]escrow.Runs         // those that have been needed
}

// Supply returns the supply for orders that wait. It counts some deeds that the ledger is about to take in.
func (v View) Supply(arrived []*escrow.Deed) *Supply {
	s := &Supply{view: v, slots: map[escrow.Slot]*stock{}, arrived: map[escrow.Slot][]*escrow.Deed{}, awaited: map[int]bool{}}
	s.Share(new(placement.Index), 1)
	for _, d := range arrived {
		if d.Receiver == v.Ledger.Nation() && v.Ledger.Book().Find(d.Slot(), d.ID) == nil {
			s.arrived[d.Slot()], s.awaited[d.Satellite] = append(s.arrived[d.Slot()], d), true
		}
	}
	return s
}

// Reads counts how often it has looked up what one nation has of one slot. Each takes a microsecond or two.
func (s *Supply) Reads() int { return s.reads }

// Willing reports whether a partner's terms and mandate would let it lend from a slot.
func (s *Supply) Willing(from Source) bool { return s.stock(from.Slot).willing.Has(from.Lender) }

func (s *Supply) stock(slot escrow.Slot) *stock {
	if st := s.slots[slot]; st != nil {
		return st
	}
	v, l := s.view, s.view.Ledger
	self, nations := l.Nation(), len(l.Charter().Nations)
	s.reads += nations
	st := &stock{budgets: make([]charter.Budget, nations), cushions: make([]charter.Budget, nations)}
	s.slots[slot], st.budgets[self] = st, v.freeBudget(self, slot)
	if l.Uncleared(slot.Satellite, slot.Hour) {
		return st
	}
	for _, d := range s.arrived[slot] {
		st.budgets[self] = escrow.Plus(st.budgets[self], d.Budget)
	}
	if overdrawn := l.Overdrawn(slot); !s.ahead {
		st.budgets[self], st.overdrawn = escrow.Excess(st.budgets[self], overdrawn), escrow.Excess(overdrawn, st.budgets[self])
	}
	for partner := range nations {
		if v.hasBorrowed(partner, slot) {
			st.borrowing.Add(partner)
		}
		room := v.likelyHeadroom(Source{partner, slot})
		// One that is borrowing itself, or is near its floor, is troubled only for an order that waits.
		if !v.lends(partner, self, slot.Satellite) || l.Governance().Opposes(partner, slot.Satellite) || s.ahead && (st.borrowing.Has(partner) || room != nil) {
			continue
		}
		st.willing.Add(partner)
		// A partner that says it needs its quota is not asked ahead, and is the last that a waiting order
		// turns to, unless to have back what we lent.
		free, said := v.freeBudget(partner, slot), v.Memory.said(l.Now(), Source{partner, slot})
		if said == noLack || !s.ahead && v.hasLent(self, slot) {
			st.budgets[partner] = escrow.Excess(free, v.cushion(partner, slot))
		}
		if room != nil {
			if st.headrooms == nil {
				st.headrooms = map[int]*sovereign.Headroom{}
			}
			st.headrooms[partner], st.budgets[partner] = room, escrow.Least(st.budgets[partner], room.Budget)
		}
		if !s.ahead || said != noCushion {
			st.cushions[partner] = escrow.Excess(v.lendableBudget(partner, slot), st.budgets[partner])
		}
	}
	return st
}

// time returns a nation's seconds of a slot. The caller must not change them.
func (s *Supply) time(slot escrow.Slot, nation int) escrow.Runs {
	st := s.stock(slot)
	time, read := st.times[nation]
	switch {
	case read:
		return time
	case nation == s.view.Ledger.Nation():
		time = s.view.freeTime(nation, slot)
		for _, d := range s.arrived[slot] {
			for _, tenure := range d.Time {
				time.Add(tenure.Run)
			}
		}
		if len(s.arrived[slot]) > 0 { // ledger 42 may have granted orders on its promise
			time = time.Minus(s.view.Ledger.Claimed(slot.Satellite, slot.Hour).Time)
		}
	case st.willing.Has(nation):
		if st.held == nil {
			st.held = s.view.Ledger.Book().HeldByAll(slot)
		}
		time = s.view.lessReserve(nation, slot, s.view.unclaimed(nation, slot, st.held[nation]))
	}
	if s.reads++; st.times == nil {
		st.times = map[int]escrow.Runs{}
	}
	st.times[nation] = time
	return time
}

// home returns the seconds of a slot that no routine order may borrow. The caller must not change them.
func (s *Supply) home(slot escrow.Slot) escrow.Runs {
	home, known := s.homes[slot]
	if !known {
		if home = sovereign.HomeTime(s.view.Ledger.Charter(), slot, s.view.Ledger.Nation()); s.homes == nil {
			s.homes = map[escrow.Slot]escrow.Runs{}
		}
		s.homes[slot], s.reads = home, s.reads+1
	}
	return home
}

// openTo returns the part of a lender's seconds that a routine order, or another, may borrow.
func (s *Supply) openTo(routine bool, slot escrow.Slot, time escrow.Runs) escrow.Runs {
	if !routine || len(time) == 0 {
		return time
	}
	return time.Minus(s.home(slot))
}

// aboveHome is how much of what a lender holds of a slot's budget may go to routine orders.
func (s *Supply) aboveHome(slot escrow.Slot, lender int) charter.Budget {
	l := s.view.Ledger
	balance := l.Book().Balance(slot.Satellite, slot.Hour, lender)
	for _, d := range s.arrived[slot] {
		if d.ID.Giver == lender {
			balance = escrow.Minus(balance, d.Budget)
		}
	}
	return sovereign.AboveHome(l.Charter(), slot, lender, balance)
}
