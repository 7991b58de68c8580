package lending

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

const (
	// A cushion that lacks no more than this part of itself is not worth a deed.
	lackingPercent = 30
	// Top-ups stop once the nation has made this many deeds in a slot. Each deed is longer than the
	// last, and a slot has limited room, which the deeds that orders wait for must still find.
	mostTopUps = 48
	// A loan goes back when no order could have used it for this long.
	idleS = 1800
)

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
		idle := escrow.Least(v.idleBudget(slot), l.Book().Unspent(slot, self)) // as in Returns
		if idle == (charter.Budget{}) || v.deedsGiven(slot) >= mostTopUps {
			continue
		}
		var owed []escrow.Bundle
		for lender := range l.Charter().Nations {
			cushion := v.cushion(lender, satellite)
			lacking := escrow.Excess(cushion, v.freeBudget(lender, slot))
			if escrow.Covers(escrow.Scale(cushion, lackingPercent, 100), lacking) || !v.lends(self, lender, satellite) || !v.inTouch(lender) {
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

// idleBudget is what the nation has of a slot beyond its needs. It counts those needs further ahead
// than a last call does, or the same quota would go to and fro.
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
	// What it has lent on goes back only once it has come back. Paid from the nation's own share, it
	// would be lost if the loan then fell.
	free.Budget = escrow.Least(free.Budget, l.Book().Unspent(slot, self))
	for lender, debt := range v.owed(slot) {
		gift := l.LeavingReserve(slot, escrow.Bundle{Time: debt.Time.Intersect(free.Time), Budget: escrow.Least(escrow.NotNegative(debt.Budget), free.Budget)})
		// Seconds alone are not worth a deed to a lender that has no budget to use them.
		useful := gift.Budget != (charter.Budget{}) || len(gift.Time) > 0 && v.spareBudget(lender, slot) != (charter.Budget{})
		if useful && v.lends(self, lender, slot.Satellite) && v.inTouch(lender) {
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
