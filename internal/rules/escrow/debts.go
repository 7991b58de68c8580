package escrow

// What a nation holds of a slot is its own share, or is borrowed, or was given to it by an administrator.
// Reserves and floors are kept from the first, and only the second goes back.

import (
	"slices"

	"accord.example/boreal/internal/world/charter"
)

// Dealt returns the seconds of a slot that are a nation's own share, whoever holds them now.
func (b *Book) Dealt(slot Slot, nation int) (dealt Runs) {
	hour := Hour(slot.Hour)
	for block := range b.charter.Dealt(slot.Satellite, nation, hour.Start, hour.End) {
		dealt.Add(Run{block.Start, block.End})
	}
	return dealt
}

// Owned returns what a nation would hold of a slot if every loan went back: its share, less the gifts that it has made, plus those that it has had.
func (b *Book) Owned(slot Slot, nation int) Bundle {
	owned := Bundle{b.Dealt(slot, nation), b.charter.Share(slot.Satellite, nation)}
	for _, d := range b.honoured(slot) {
		switch {
		case d.Loan:
		case d.ID.Giver == nation:
			owned = Bundle{owned.Time.Minus(d.Bundle().Time), Minus(owned.Budget, d.Budget)}
		case d.Receiver == nation:
			owned = Bundle{owned.Time.Plus(d.Bundle().Time), Plus(owned.Budget, d.Budget)}
		default: // a borrower may give seconds away, and each has only one owner
			owned.Time = owned.Time.Minus(d.Bundle().Time)
		}
	}
	return owned
}

// Owed returns what a nation holds of a slot on loan from a partner, used or not. Budget is owed to its lender, and
// a second to its owner, whoever lent it on.
func (b *Book) Owed(slot Slot, nation, partner int) (owed Bundle) {
	var brought Runs
	for _, d := range b.honoured(slot) {
		switch {
		case !d.Loan:
		case d.ID.Giver == nation && d.Receiver == partner:
			owed.Budget = Minus(owed.Budget, d.Budget)
		case d.ID.Giver == partner && d.Receiver == nation:
			owed.Budget = Plus(owed.Budget, d.Budget)
		}
	}
	if p := b.pages[slot]; p != nil && partner != nation {
		for _, t := range p.moved {
			if t.Holder == nation {
				brought.Add(t.Run)
			}
		}
	}
	if owed.Budget = NotNegative(owed.Budget); brought != nil {
		owed.Time = brought.Intersect(b.Owned(slot, partner).Time)
	}
	return owed
}

// Net returns, by partner, how much of a nation's share of a slot's budget is with that partner. It is negative where
// the nation holds budget that came from the partner. What a deed passes on of such budget takes nothing of the share.
func (b *Book) Net(slot Slot, nation int) []charter.Budget {
	net := make([]charter.Budget, len(b.charter.Nations))
	heldOf := func(partner int) charter.Budget { return Excess(charter.Budget{}, net[partner]) }
	for _, d := range b.honoured(slot) {
		switch nation {
		case d.Receiver:
			net[d.ID.Giver] = Minus(net[d.ID.Giver], d.Budget)
		case d.ID.Giver:
			onward := Excess(Least(d.PassedOn, d.Budget), heldOf(d.Receiver))
			net[d.Receiver] = Plus(net[d.Receiver], d.Budget)
			for source := 0; source < len(net) && onward != (charter.Budget{}); source++ {
				part := Least(onward, heldOf(source))
				net[source], onward = Plus(net[source], part), Minus(onward, part)
				net[d.Receiver] = Minus(net[d.Receiver], part)
			}
		}
	}
	return net
}

func (b *Book) honoured(slot Slot) []*Deed {
	if p := b.pages[slot]; p != nil {
		return p.applied
	}
	return nil
}

// Repayable returns how much of a nation's free budget in a slot may repay its loans.
//
// What it has lent on goes back only once it has come back. Paid from the nation's own share, it would be lost if the loan
// then fell. Nor may an unused gift repay a loan. Orders are taken to use quota in the order in which that came.
func (b *Book) Repayable(slot Slot, nation int, free charter.Budget) charter.Budget {
	repayable := Least(free, b.Unspent(slot, nation))
	gone := map[int]charter.Budget{} // what later deeds have undone: of loans by lender, and of gifts under Nobody
	for _, d := range slices.Backward(b.honoured(slot)) {
		lender, borrower := Nobody, Nobody
		if d.Loan {
			lender, borrower = d.ID.Giver, d.Receiver
		}
		switch {
		case d.ID.Giver == nation:
			gone[borrower] = Plus(gone[borrower], d.Budget)
		case d.Receiver == nation:
			unused := Least(free, Excess(d.Budget, gone[lender]))
			if free, gone[lender] = Minus(free, unused), Excess(gone[lender], d.Budget); !d.Loan {
				repayable = Excess(repayable, unused)
			}
		}
	}
	return repayable
}
