package lending

import (
	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

// generosity is the part of its spare quota that a lender gives at the least.
// The exact shortfall would bring the borrower back for its next order, and
// everything would leave nothing for the next borrower.
const generosity = 4

// Answer returns what to give for a partner's ask, which may be hostile.
func (v View) Answer(borrower int, ask *msg.Ask) (gifts []*ledger.Give) {
	l := v.Ledger
	self, c := l.Nation(), l.Charter()
	for _, want := range ask.Wants[:min(len(ask.Wants), MaxWants)] {
		slot := escrow.Slot{Satellite: int(want.Satellite), Hour: want.Hour}
		if slot.Satellite < 0 || slot.Satellite >= len(c.Satellites) || !v.lends(self, borrower, slot.Satellite) ||
			slot.Hour < l.Now()/escrow.HourS || slot.Hour > (l.Now()+c.HorizonS)/escrow.HourS {
			continue
		}
		var gift escrow.Bundle
		if spare := v.spareBudget(self, slot); want.EnergyJ > 0 || want.StorageMb > 0 {
			gift.Budget = escrow.Least(spare, charter.Budget{
				EnergyJ:   max(want.EnergyJ, spare.EnergyJ/generosity),
				StorageMB: max(want.StorageMb, spare.StorageMB/generosity),
			})
		}
		spare := v.spareTime(self, slot)
		for _, span := range want.Time[:min(len(want.Time), escrow.HourS)] {
			for _, run := range spare.Within(escrow.Run{Start: span.GetStart(), End: span.GetEnd()}) {
				gift.Time.Add(run)
			}
		}
		if len(gift.Time) > 0 {
			later := spare.Within(escrow.Run{Start: gift.Time[0].Start, End: escrow.Hour(slot.Hour).End})
			for _, run := range first(later, spare.Len()/generosity) {
				gift.Time.Add(run)
			}
		}
		if !gift.Empty() {
			gifts = append(gifts, give(borrower, slot, gift))
		}
	}
	return gifts
}

func give(receiver int, slot escrow.Slot, gift escrow.Bundle) *ledger.Give {
	return &ledger.Give{
		Receiver: int32(receiver), Satellite: int32(slot.Satellite), Hour: slot.Hour,
		Time: spans(gift.Time), EnergyJ: gift.Budget.EnergyJ, StorageMb: gift.Budget.StorageMB,
	}
}
