package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

// The contact at 2:25 is the last chance of windows from 2:30 to 2:50, and has no room. The nation has the energy in that hour alone.
func TestAFullContactKeepsNoOrderFromBorrowingElsewhereInItsRange(t *testing.T) {
	const full, open = 2*hourS + 1800, 2*hourS + 3000
	for name, c := range map[string]struct{ from, to, lentIn int64 }{
		"after it":                  {full, 5 * hourS, 4},
		"before it":                 {hourS, open, 1},
		"before it, and not after":  {hourS, 5 * hourS, 1},
		"after it, and not before":  {hourS, 5 * hourS, 4},
		"nowhere, if that is whole": {full, open, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.must(w.hear(0, 1, false))
			w.must(w.hear(0, 2, false))
			l, hour := w.nations[0], w.start/hourS
			// The nation gives away its seconds of that hour, but for those after the full contact.
			away, loan := &ledger.Give{Receiver: 1, Hour: hour + 2}, &ledger.Give{Hour: hour + 2, EnergyJ: 10}
			stretch := escrow.Run{Start: w.start + full, End: w.start + open}
			for _, run := range l.Free(0, hour+2).Time.Minus(escrow.Runs{stretch}) {
				away.Time = append(away.Time, &msg.Span{Start: run.Start, End: run.End})
			}
			w.must(w.give(0, away).Err)
			w.must(w.give(1, loan).Err)
			w.must(w.hear(0, 1, false))
			for w.order(0, &ledger.Request{NotBefore: stretch.Start, NotAfter: stretch.End, DurationS: 1}).Start != 0 {
			}
			r := &ledger.Request{NotBefore: w.start + c.from, NotAfter: w.start + c.to, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 10}
			asked := false
			for _, d := range l.Shortfalls(r, nil) {
				if d.Range.Clip(stretch).Len() > 0 {
					t.Errorf("it would borrow for %s to %s", w.clock(d.Range.Start), w.clock(d.Range.End))
				}
				asked = asked || d.Range.Clip(escrow.Hour(hour+c.lentIn)).Len() == hourS
			}
			if c.lentIn == 0 {
				if o := w.order(0, r); o.Reason != msg.Reason_NO_PASS {
					t.Errorf("the order is %v %v", o.State, o.Reason)
				}
				return
			}
			if !asked {
				t.Fatalf("it would not borrow for hour %d: %v", c.lentIn, l.Place(r, nil).Reason)
			}
			w.must(w.give(2, &ledger.Give{Hour: hour + c.lentIn, EnergyJ: 10}).Err)
			w.must(w.hear(0, 2, false))
			if o := w.order(0, r); o.Start/hourS != hour+c.lentIn {
				t.Errorf("with the loan, the order is %v %v", o.State, o.Reason)
			}
			w.compareTwins()
		})
	}
}
