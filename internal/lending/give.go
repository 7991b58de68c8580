package lending

import (
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

const (
	// keepS is for how long a lender keeps back what it expects to need itself.
	keepS = 900
	// A lender gives at least a lot, which is its share divided by lotsPerShare, if it can spare
	// that. The exact shortfall would bring the borrower back for its next order.
	lotsPerShare = 4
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

// Owes reports whether an honest lender must have given something for an ask, since it did not say
// that it had run out of all that was wanted. The borrower passes over one that gave nothing all
// the same.
func Owes(ask *msg.Ask, spent []int32) bool {
	for i, want := range ask.Wants {
		if (want.EnergyJ > 0 || want.StorageMb > 0) && !want.LastCall && !slices.Contains(spent, int32(i)) {
			return true
		}
	}
	return false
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

// budgetFor returns the energy and storage to give for a want, and whether the lender has more to
// spare. It gives both even if only one was asked for, since orders need both. A last call gets the
// cushion too. A borrower that is owed, having lent in this slot itself, also gets what we meant to
// keep for our own orders.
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

func give(receiver int, slot escrow.Slot, gift escrow.Bundle) *ledger.Give {
	return &ledger.Give{
		Receiver: int32(receiver), Satellite: int32(slot.Satellite), Hour: slot.Hour,
		Time: spans(gift.Time), EnergyJ: gift.Budget.EnergyJ, StorageMb: gift.Budget.StorageMB,
	}
}

func slotOf(want *msg.Want) escrow.Slot {
	return escrow.Slot{Satellite: int(want.GetSatellite()), Hour: want.GetHour()}
}
