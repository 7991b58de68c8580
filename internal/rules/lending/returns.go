package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

// Returns lists the deeds that give a slot's unused loans back, so that the lenders can spend them even if they are
// cut off later. hasBudget is HasBudget, or a cache of it.
func (v View) Returns(slot escrow.Slot, hasBudget func(Source) bool) (gifts []*ledger.Give) {
	l := v.Ledger
	if escrow.Hour(slot.Hour).End <= l.Earliest(slot.Satellite) || l.Frozen(slot) {
		return nil
	}
	free := l.Free(slot.Satellite, slot.Hour)
	for lender, debt := range v.owed(slot) {
		gift := debt.Intersect(free)
		// Seconds without budget are worth a deed only if a run is long enough for an order, and the lender still has
		// the energy or storage to use it.
		useful := gift.Budget != (charter.Budget{}) ||
			slices.ContainsFunc(gift.Time, func(run escrow.Run) bool { return run.Len() >= v.minRunS(slot) }) && hasBudget(Source{lender, slot})
		if useful && lender != l.Nation() && v.lendsTo(lender, slot.Satellite) && v.Hears(lender) {
			free = free.Minus(gift)
			back := give(lender, slot, gift)
			back.Back = true
			gifts = append(gifts, back)
		}
	}
	return gifts
}

// HasBudget reports whether a lender has any energy or storage left in a slot.
func (v View) HasBudget(from Source) bool {
	return v.Free(from.Lender, from.Slot, false).Budget != charter.Budget{}
}

// owed returns, by lender, what loans have brought the nation in a slot. Seconds are owed to the nation that they
// were dealt to. A loan that the nation never asked for is not owed: if that deed turned out to be false, giving it
// back would cost the nation its own quota.
func (v View) owed(slot escrow.Slot) []escrow.Bundle {
	l, self := v.Ledger, v.Ledger.Nation()
	owed := make([]escrow.Bundle, len(l.Charter().Nations))
	for _, d := range l.Book().Deeds(slot.Satellite, slot.Hour) {
		switch {
		case !d.Loan || d.Standing != escrow.Honoured:
		case d.ID.Giver == self:
			owed[d.Receiver].Budget = escrow.Minus(owed[d.Receiver].Budget, d.Budget)
		case d.Receiver == self && l.Asked(slot, d.ID.Giver):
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
