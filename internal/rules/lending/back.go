package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/world/charter"
)

const (
	// A cushion that lacks no more than this part of itself is not worth a deed.
	lackingPercent = 30
	// Top-ups stop once the nation has made this many deeds in a slot. Each deed is longer than the
	// last, and a slot has limited room, which the deeds that orders wait for must still find.
	mostTopUps = 48
	// A loan goes back when no order has needed it for this long.
	idleS = 1800
	// What a plan has left of a whole hour is handed back in part once none of its orders has come for this long.
	planPauseS = 60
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
		idle := escrow.Least(v.idleBudget(slot), l.Book().Repayable(slot, self, v.freeBudget(self, slot)))
		if idle == (charter.Budget{}) || v.deedsGiven(slot) >= mostTopUps {
			continue
		}
		for lender := range l.Charter().Nations {
			cushion := v.cushion(lender, slot)
			lacking := escrow.Excess(cushion, v.freeBudget(lender, slot))
			if escrow.Covers(escrow.Scale(cushion, lackingPercent, 100), lacking) || !v.canRepay(lender, satellite) {
				continue
			}
			if lacking = escrow.Least(lacking, l.Book().Owed(slot, self, lender).Budget); lacking != (charter.Budget{}) && escrow.Covers(idle, lacking) {
				idle, gifts = escrow.Minus(idle, lacking), append(gifts, giveBack(lender, slot, escrow.Bundle{Budget: lacking}))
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
	if end <= l.Earliest(slot.Satellite) {
		return nil
	} else if !stranded && (v.Memory.wanted(slot, l.Now()-idleS) || v.expectsToNeedLoans(slot)) {
		return v.homesAfterPlan(slot)
	}
	free := l.Free(slot.Satellite, slot.Hour)
	free.Budget = l.Book().Repayable(slot, self, free.Budget)
	for lender := range l.Charter().Nations {
		debt := l.Book().Owed(slot, self, lender)
		gift := l.LeavingReserve(slot, escrow.Bundle{Time: debt.Time.Intersect(free.Time), Budget: escrow.Least(debt.Budget, free.Budget)})
		// Seconds alone are not worth a deed to a lender that has no budget to use them.
		useful := gift.Budget != (charter.Budget{}) || len(gift.Time) > 0 && v.freeBudget(lender, slot) != (charter.Budget{})
		if useful && v.canRepay(lender, slot.Satellite) {
			free.Budget, gifts = escrow.Minus(free.Budget, gift.Budget), append(gifts, giveBack(lender, slot, gift))
		}
	}
	return gifts
}

// homesAfterPlan gives their unused home seconds back to lenders whose whole hour was borrowed for a plan that has ended.
// A small plan would otherwise leave them nothing of that hour, if they were cut off within idleS.
func (v View) homesAfterPlan(slot escrow.Slot) (gifts []*ledger.Give) {
	l := v.Ledger
	self, hour := l.Nation(), escrow.Hour(slot.Hour)
	if !v.Memory.planEnded(slot, l.Now()-planPauseS) {
		return nil
	}
	free, home := l.Free(slot.Satellite, slot.Hour).Time, sovereign.HomeTime(l.Charter(), slot, self)
	for lender := range l.Charter().Nations {
		var dealtS int64
		for block := range l.Charter().Dealt(slot.Satellite, lender, hour.Start, hour.End) {
			dealtS += block.End - block.Start
		}
		unused := l.Book().Owed(slot, self, lender).Time.Intersect(free)
		if 4*unused.Len() < 3*dealtS || !v.canRepay(lender, slot.Satellite) {
			continue
		}
		if gift := l.LeavingReserve(slot, escrow.Bundle{Time: unused.Intersect(home)}); len(gift.Time) > 0 {
			gifts = append(gifts, giveBack(lender, slot, gift))
		}
	}
	return gifts
}

// expectsToNeedLoans reports whether the expected orders that could run in a slot would not all fit once its loans had gone back.
// It looks further ahead than a guess does, or the same quota would go to and fro.
func (v View) expectsToNeedLoans(slot escrow.Slot) bool {
	l := v.Ledger
	expected := v.Memory.expect(l, slot.Satellite, idleS)
	if len(expected) == 0 {
		return false
	}
	left := l.Free(slot.Satellite, slot.Hour)
	for lender := range l.Charter().Nations {
		debt := l.Book().Owed(slot, l.Nation(), lender)
		left = escrow.Bundle{Time: left.Time.Minus(debt.Time), Budget: escrow.Excess(left.Budget, debt.Budget)}
	}
	for _, d := range expected {
		if d.Range.Clip(escrow.Hour(slot.Hour)).Len() == 0 {
			continue
		}
		runs, claimS := left.Time.Within(l.ClaimOf(slot.Satellite, d.Range)), d.SlewS+d.DurationS
		i := slices.IndexFunc(runs, func(r escrow.Run) bool { return r.Len() >= claimS })
		if i < 0 || !escrow.Covers(left.Budget, d.Budget) {
			return true
		}
		left = escrow.Bundle{Time: left.Time.Minus(runs[i:].First(claimS)), Budget: escrow.Minus(left.Budget, d.Budget)}
	}
	return false
}

// canRepay reports whether a loan can go back now. The nation's policy bars only its own lending.
func (v View) canRepay(lender, satellite int) bool {
	return v.MayDeal(v.Ledger.Nation(), lender, satellite) && v.inTouch(lender)
}

func giveBack(lender int, slot escrow.Slot, gift escrow.Bundle) *ledger.Give {
	back := give(lender, slot, gift)
	back.Back = true
	return back
}
