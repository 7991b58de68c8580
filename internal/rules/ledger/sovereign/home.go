package sovereign

// A place is in view of a satellite for a minute or two at a time, so a day's images of one region can take every
// second in which anyone sees it, and leave each lender far above its floor. So a routine order borrows
// nothing of a lender's home half: half of each hour's budget, and its blocks in every other stripe of time.

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

const (
	// An order is pressing if it is due within dueS, and may start within opensS. Shorter times leave partners more after
	// a blanket, but cost a crisis some of its fill, since too few orders then use the home halves. See journal/the-home-half.md.
	dueS, opensS = 12 * escrow.HourS, 2 * escrow.HourS
	// An order is pinned if it has at most pinnedS to spare, since it then has no other window to go to.
	pinnedS = 900
	// A stripe is about as long as a sighting, so that a borrower's windows can span several lenders' blocks.
	stripeS = 150
)

// Routine reports whether an order for a place is neither pressing nor pinned. It takes all that is left of the order's range.
func Routine(allowed escrow.Run, durationS, now int64) bool {
	return allowed.Len() > durationS+pinnedS && (allowed.End > now+dueS || allowed.Start > now+opensS)
}

// HomeTime returns the seconds of a slot that are in the home halves of a nation's partners, whoever holds them now.
func HomeTime(c *charter.Charter, slot escrow.Slot, nation int) (home escrow.Runs) {
	hour := escrow.Hour(slot.Hour)
	for block := range c.Deal(slot.Satellite, hour.Start, hour.End) {
		if block.Nation != nation && (block.Start/stripeS+int64(slot.Satellite))%2 == 0 {
			home.Add(escrow.Run{Start: block.Start, End: block.End})
		}
	}
	return home
}

// AboveHome returns how much of a lender's balance in a slot may go to routine orders.
func AboveHome(c *charter.Charter, slot escrow.Slot, lender int, balance charter.Budget) charter.Budget {
	return escrow.Excess(balance, escrow.Scale(c.DealtBudget(slot.Satellite, lender, slot.Hour), 1, 2))
}
