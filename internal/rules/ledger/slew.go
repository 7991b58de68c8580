package ledger

import "accord.example/boreal/internal/rules/escrow"

// A satellite must turn and settle before it works. How far it turns depends on the order before,
// which may be a partner's secret, or be cancelled. So every order claims the charter's worst case,
// out of its own nation's seconds, just before its window.
//
// A *window* is the work alone. Ranges, lanes, receipts and budgets go by it. A *claim* is the slew and the
// window together. It is what an order takes of the nation's time, and what its epochs cover.

// ClaimOf is the seconds that a window on a satellite takes.
func (l *Ledger) ClaimOf(satellite int, window escrow.Run) escrow.Run {
	return l.lanes[satellite].claim(window)
}

// ClaimedWithin returns the seconds of a run that the nation's orders take.
func (l *Ledger) ClaimedWithin(satellite int, run escrow.Run) escrow.Runs {
	return l.lanes[satellite].claimedWithin(run)
}

func (ln *lane) claim(window escrow.Run) escrow.Run {
	return escrow.Run{Start: window.Start - ln.slewS, End: window.End}
}

// opens is the first second at which an order can start if it goes up in a contact.
func (ln *lane) opens(c Contact) int64 { return c.End + ln.slewS }

// AfterSlew is the first second at which work can start in a run of one hour's free seconds. It may lie beyond
// the run. The slew may use the end of the hour before, whose free seconds are asked for only then.
func AfterSlew(free escrow.Run, slewS int64, hourBefore func() escrow.Runs) int64 {
	if slewS > 0 && free.Start%escrow.HourS == 0 {
		if before := hourBefore(); len(before) > 0 && before[len(before)-1].End == free.Start {
			return max(free.Start, before[len(before)-1].Start+slewS)
		}
	}
	return free.Start + slewS
}
