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
	owned := Bundle{b.Dealt(slot, nation), b.charter.DealtBudget(slot.Satellite, nation, slot.Hour)}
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

// A Position says where a nation's share of a slot's budget is.
type Position struct {
	Own      charter.Budget   // what it still holds of its share, claimed or not
	Lent     charter.Budget   // what is out on loan of its share
	Borrowed []charter.Budget // by partner, what it holds of that partner's loans
}

// Position follows a nation's share through a slot's deeds. What a deed passes on of partners' budget takes nothing
// of the share. A loan undoes only a loan, and a gift only a gift.
func (b *Book) Position(slot Slot, nation int) Position {
	nations := len(b.charter.Nations)
	// How much of the share each partner has on loan, and then as a gift. It is negative where the nation holds the partner's.
	net := make([]charter.Budget, 2*nations)
	heldOf := func(account int) charter.Budget { return Excess(charter.Budget{}, net[account]) }
	// A gift ends no debt. If its deed passes a loan on, as much of the share stands in for that loan.
	var standIn charter.Budget
	for _, d := range b.honoured(slot) {
		first := nations
		if d.Loan {
			first = 0
		}
		switch nation {
		case d.Receiver:
			net[first+d.ID.Giver] = Minus(net[first+d.ID.Giver], d.Budget)
		case d.ID.Giver:
			to, passedOn := first+d.Receiver, Least(d.PassedOn, d.Budget)
			if d.Loan {
				part := Least(standIn, Minus(d.Budget, passedOn))
				passedOn, standIn = Plus(passedOn, part), Minus(standIn, part)
			}
			onward := Excess(passedOn, heldOf(to))
			net[to] = Plus(net[to], d.Budget)
			for source := first; source < len(net) && onward != (charter.Budget{}); source++ {
				part := Least(onward, heldOf(source))
				net[source], onward = Plus(net[source], part), Minus(onward, part)
				net[to] = Minus(net[to], part)
			}
			for source := range first {
				part := Least(onward, heldOf(source))
				standIn, onward = Plus(standIn, part), Minus(onward, part)
			}
		}
	}
	p := Position{Own: b.charter.DealtBudget(slot.Satellite, nation, slot.Hour), Borrowed: net[:nations]}
	for account, out := range net {
		if p.Own = Excess(p.Own, NotNegative(out)); account < nations {
			p.Lent, p.Borrowed[account] = Plus(p.Lent, NotNegative(out)), heldOf(account)
		}
	}
	return p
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
	owed := make([]charter.Budget, len(b.charter.Nations)) // by lender; a partner's return of a loan is no debt
	inHand := b.Position(slot, nation).Lent                // comes to the paid loans that were not lent on, even if a gift's deed passed them on
	for _, d := range b.honoured(slot) {
		switch {
		case !d.Loan:
		case d.ID.Giver == nation:
			owed[d.Receiver], inHand = Minus(owed[d.Receiver], d.Budget), Minus(inHand, d.Budget)
		case d.Receiver == nation:
			owed[d.ID.Giver], inHand = Plus(owed[d.ID.Giver], d.Budget), Plus(inHand, d.paid())
		}
	}
	var gifts charter.Budget // that are unused
	rest := free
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
			unused := Least(rest, Excess(d.Budget, gone[lender]))
			if d.Loan {
				unused = Least(unused, NotNegative(owed[lender]))
				owed[lender] = Minus(owed[lender], unused)
			} else {
				gifts = Plus(gifts, unused)
			}
			rest, gone[lender] = Minus(rest, unused), Excess(gone[lender], d.Budget)
		}
	}
	return Least(Excess(free, gifts), Most(Excess(b.Unspent(slot, nation), gifts), inHand))
}
