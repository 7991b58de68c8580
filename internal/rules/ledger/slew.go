package ledger

import "accord.example/boreal/internal/rules/escrow"

// A satellite must turn and settle before it works. How far it turns depends on the order before,
// which may be a partner's secret, or be cancelled. So every order claims the charter's worst case,
// out of its own nation's seconds, just before its window.
//
// A *window* is the work alone. Lanes, receipts and budgets go by it. A *claim* is the slew and the
// window together. It is what an order takes of the nation's time, and what its epochs cover.

// Claim is the seconds that a granted order takes.
func (o *Order) Claim() escrow.Run {
	return escrow.Run{Start: o.Start - o.SlewS, End: o.Window().End}
}

// claim is the seconds that a window on the lane's satellite takes.
func (ln *lane) claim(window escrow.Run) escrow.Run {
	return escrow.Run{Start: window.Start - ln.slewS, End: window.End}
}

// FirstStart finds the first window for a demand that starts in an hour, and whose claim is
// all free. The claim may reach into the hours on either side. The start is 0 if there is none.
// It also says how many runs it looked at.
func (d *Demand) FirstStart(hour int64, free func(hour int64) escrow.Runs) (start int64, looked int) {
	bounds := escrow.Hour(hour)
	for _, run := range free(hour).Overlapping(d.Range) {
		looked++
		if run.Start == bounds.Start && d.SlewS > 0 {
			if before := free(hour - 1); len(before) > 0 && before[len(before)-1].End == bounds.Start {
				run.Start = before[len(before)-1].Start
			}
		}
		start = max(run.Start+d.SlewS, d.Range.Start, bounds.Start)
		end := start + d.DurationS
		if start >= bounds.End || end > d.Range.End {
			break
		}
		if run.End == bounds.End && end > bounds.End {
			if next := free(hour + 1); len(next) > 0 && next[0].Start == bounds.End {
				run.End = next[0].End
			}
		}
		if end <= run.End {
			return start, looked
		}
	}
	return 0, looked
}
