package lending

import (
	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

const (
	// keepS is for how long a lender keeps back what it expects to need itself.
	keepS = 900
	// A lender gives at least this part of its share. The exact shortfall would bring
	// the borrower back for its next order.
	lotsPerShare = 4
	// Top-ups stop once the nation has made this many deeds of an hour. Each is longer
	// than the last, and those that orders wait for must still have room.
	mostTopUps = 48
	// A loan goes back when no order could have used it for this long.
	idleS = 1800
)

// Answer returns what to give for a partner's ask, which may be hostile, and the
// indexes of the wants for which nothing more can then be spared.
//
// It is fair among borrowers because each asks only for its next quarter of an hour, and
// because none can take what a lender expects to need, unless to have back what
// it lent.
func (v View) Answer(borrower int, ask *msg.Ask) (gifts []*ledger.Give, spent []int32) {
	l := v.Ledger
	self, c := l.Nation(), l.Charter()
	for i, want := range ask.Wants[:min(len(ask.Wants), MaxWants)] {
		slot := slotOf(want)
		if slot.Satellite < 0 || slot.Satellite >= len(c.Satellites) || !v.lends(self, borrower, slot.Satellite) ||
			slot.Hour < l.Now()/escrow.HourS || slot.Hour > (l.Now()+c.HorizonS)/escrow.HourS {
			continue
		}
		budget, more := v.budgetFor(slot, want, !ask.Ahead && v.hasLent(borrower, slot))
		if !more {
			spent = append(spent, int32(i))
		}
		gift := escrow.Bundle{Time: v.timeFor(slot, want.Time), Budget: budget}
		if !gift.Empty() {
			gifts = append(gifts, give(borrower, slot, gift))
		}
	}
	return gifts, spent
}

// LastGiven is the number of the nation's newest deed to a borrower in any hour of an ask, or 0.
func (v View) LastGiven(borrower int, ask *msg.Ask) (last uint64) {
	for _, want := range ask.Wants[:min(len(ask.Wants), MaxWants)] {
		for _, d := range v.Ledger.Book().Deeds(int(want.GetSatellite()), want.GetHour()) {
			if d.ID.Giver == v.Ledger.Nation() && d.Receiver == borrower && d.Standing == escrow.Honoured {
				last = max(last, d.ID.Number)
			}
		}
	}
	return last
}

// budgetFor returns the energy and storage to give for a want, and whether there
// is more where that came from. A lot has both, since orders need both.
func (v View) budgetFor(slot escrow.Slot, want *msg.Want, owed bool) (gift charter.Budget, more bool) {
	asked := escrow.NotNegative(charter.Budget{EnergyJ: want.EnergyJ, StorageMB: want.StorageMb})
	if asked == (charter.Budget{}) {
		return gift, true
	}
	self := v.Ledger.Nation()
	spare, lendable := v.spareBudget(self, slot), v.lendableBudget(self, slot)
	if want.LastCall {
		gift = escrow.Excess(lendable, v.ownNeed(slot, imminentS))
		return gift, gift == lendable
	}
	surplus := escrow.Least(spare, escrow.Excess(lendable, v.ownNeed(slot, keepS)))
	if escrow.Least(surplus, asked) != (charter.Budget{}) {
		lot := escrow.Scale(v.Ledger.Charter().Share(slot.Satellite, self), 1, lotsPerShare)
		gift = escrow.Least(surplus, escrow.Most(asked, lot))
	}
	if owed {
		gift = escrow.Most(gift, escrow.Least(spare, asked))
	}
	left := escrow.Minus(surplus, gift)
	return gift, (asked.EnergyJ == 0 || left.EnergyJ > 0) && (asked.StorageMB == 0 || left.StorageMB > 0)
}

// ownNeed is the budget of the nation's own expected orders that would try a slot first.
func (v View) ownNeed(slot escrow.Slot, withinS int64) (need charter.Budget) {
	for _, d := range v.Memory.expect(v.Ledger, slot.Satellite, withinS) {
		if d.Range.Start/escrow.HourS == slot.Hour {
			need = escrow.Plus(need, d.Budget)
		}
	}
	return need
}

// timeFor returns the spare seconds among those asked for.
func (v View) timeFor(slot escrow.Slot, asked []*msg.Span) escrow.Runs {
	var wanted escrow.Runs
	for _, span := range asked[:min(len(asked), escrow.HourS)] {
		wanted.Add(escrow.Run{Start: span.GetStart(), End: span.GetEnd()}.Clip(escrow.Hour(slot.Hour)))
	}
	if len(wanted) == 0 {
		return nil
	}
	return wanted.Intersect(v.spareTime(v.Ledger.Nation(), slot))
}

// TopUps fills the cushions of a satellite's lenders again, from loans that the nation
// is not about to use. Their own next order then need not wait to have them back.
func (v View) TopUps(satellite int) (gifts []*ledger.Give) {
	l := v.Ledger
	self := l.Nation()
	for hour := l.Earliest(satellite) / escrow.HourS; hour*escrow.HourS < l.Now()+l.Charter().HorizonS; hour++ {
		slot := escrow.Slot{Satellite: satellite, Hour: hour}
		if !v.hasBorrowed(self, slot) {
			continue
		}
		idle := v.idleBudget(slot)
		if idle == (charter.Budget{}) || v.deedsGiven(slot) >= mostTopUps {
			continue
		}
		var owed []escrow.Bundle
		for lender := range l.Charter().Nations {
			cushion := v.cushion(lender, satellite)
			lacking := escrow.Excess(cushion, v.freeBudget(lender, slot))
			if escrow.Covers(escrow.Scale(cushion, 3, 10), lacking) || !v.lends(self, lender, satellite) || !v.Reachable(lender) {
				continue
			}
			if owed == nil {
				owed = v.owed(slot)
			}
			if lacking = escrow.Least(lacking, escrow.NotNegative(owed[lender].Budget)); lacking != (charter.Budget{}) && escrow.Covers(idle, lacking) {
				idle, gifts = escrow.Minus(idle, lacking), append(gifts, give(lender, slot, escrow.Bundle{Budget: lacking}))
			}
		}
	}
	return gifts
}

func (v View) deedsGiven(slot escrow.Slot) (given int) {
	for _, d := range v.Ledger.Book().Deeds(slot.Satellite, slot.Hour) {
		if d.ID.Giver == v.Ledger.Nation() {
			given++
		}
	}
	return given
}

// idleBudget is what the nation has of a slot beyond its needs. It leaves more than
// a last call brings, or the same quota would go to and fro.
func (v View) idleBudget(slot escrow.Slot) charter.Budget {
	l, hour := v.Ledger, escrow.Hour(slot.Hour)
	if hour.End <= l.LaneEnd(slot.Satellite) {
		return v.freeBudget(l.Nation(), slot)
	}
	idle := v.spareBudget(l.Nation(), slot)
	for _, d := range v.Memory.expect(l, slot.Satellite, 3*imminentS) {
		if d.Range.Clip(hour).Len() > 0 {
			idle = escrow.Excess(idle, d.Budget)
		}
	}
	return idle
}

// Returns gives back what is left of a slot's loans, once the nation has stopped
// using it. A lender can then spend it again if it is cut off.
func (v View) Returns(slot escrow.Slot) (gifts []*ledger.Give) {
	l := v.Ledger
	self := l.Nation()
	end := escrow.Hour(slot.Hour).End
	// Budget behind the lane's end is of no use here, and another nation may be hungry for it.
	stranded := end <= l.LaneEnd(slot.Satellite) && v.spareBudget(self, slot) != (charter.Budget{})
	if end <= l.Earliest(slot.Satellite) || !stranded && v.Memory.wanted(slot, l.Now()-idleS) {
		return nil
	}
	free := l.Free(slot.Satellite, slot.Hour)
	for lender, debt := range v.owed(slot) {
		gift := escrow.Bundle{Time: debt.Time.Intersect(free.Time), Budget: escrow.Least(escrow.NotNegative(debt.Budget), free.Budget)}
		// Seconds alone are not worth a deed to a lender that has no budget to use them.
		useful := gift.Budget != (charter.Budget{}) || len(gift.Time) > 0 && v.spareBudget(lender, slot) != (charter.Budget{})
		if useful && v.lends(self, lender, slot.Satellite) && v.Reachable(lender) {
			free.Budget = escrow.Minus(free.Budget, gift.Budget)
			back := give(lender, slot, gift)
			back.Back = true
			gifts = append(gifts, back)
		}
	}
	return gifts
}

// owed returns, by lender, what loans have brought the nation in a slot. Seconds
// are owed to the nation that they were dealt to.
func (v View) owed(slot escrow.Slot) []escrow.Bundle {
	l, self := v.Ledger, v.Ledger.Nation()
	owed := make([]escrow.Bundle, len(l.Charter().Nations))
	for _, d := range l.Book().Deeds(slot.Satellite, slot.Hour) {
		switch {
		case !d.Loan || d.Standing != escrow.Honoured:
		case d.ID.Giver == self:
			owed[d.Receiver].Budget = escrow.Minus(owed[d.Receiver].Budget, d.Budget)
		case d.Receiver == self:
			owed[d.ID.Giver].Budget = escrow.Plus(owed[d.ID.Giver].Budget, d.Budget)
			for _, t := range d.Time {
				for block := range l.Charter().Deal(slot.Satellite, t.Start, t.End) {
					owed[block.Nation].Time.Add(escrow.Run{Start: block.Start, End: block.End})
				}
			}
		}
	}
	return owed
}

func give(receiver int, slot escrow.Slot, gift escrow.Bundle) *ledger.Give {
	return &ledger.Give{
		Receiver: int32(receiver), Satellite: int32(slot.Satellite), Hour: slot.Hour,
		Time: spans(gift.Time), EnergyJ: gift.Budget.EnergyJ, StorageMb: gift.Budget.StorageMB,
	}
}

func slotOf(want *msg.Want) escrow.Slot {
	return escrow.Slot{Satellite: int(want.GetSatellite()), Hour: want.GetHour()}
}
