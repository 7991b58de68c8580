package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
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
			for _, d := range l.Place(r, nil).Shortfalls(r) {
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

// The uplink is so slow that no share of a contact holds a deed. The nation has the energy in one hour, which has no timetable yet.
func TestNoOrderIsGrantedOnDeedsThatNoContactCouldCarry(t *testing.T) {
	w := newWorldWithUplink(t, 24)
	ends := func(hour int64) *ledger.Order {
		w.chain(1, 0, hour, 0, 10)
		return w.order(0, &ledger.Request{NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 10})
	}
	if o := ends(w.start/hourS + 1); o.Start != 0 {
		t.Fatalf("within the timetables, the order is %v", o.State)
	}
	if o := ends(w.start/hourS + 60); o.Start != 0 {
		t.Errorf("it is granted on a deed that fits no contact, for %s", w.clock(o.Start))
	}
}

// A partner gives one second that can't be proved. The other partner's second just before it could be.
func TestAGiftThatCannotBeProvedKeepsNoOrderFromBorrowingBeforeIt(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	var light, heavy charter.Block
	for block := range w.charter.Deal(0, hour*hourS, (hour+1)*hourS) {
		if light, heavy = heavy, block; heavy.Nation != 0 && light.Nation != 0 && heavy.Nation != light.Nation {
			break
		}
	}
	w.chain(heavy.Nation, 0, hour, 80, 1)
	w.must(w.give(heavy.Nation, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: heavy.Start, End: heavy.Start + 1}}}).Err)
	w.must(w.hear(0, heavy.Nation, false))
	r := &ledger.Request{NotBefore: light.End - 1, NotAfter: heavy.Start + 1, DurationS: 1}
	shortfalls := w.nations[0].Place(r, nil).Shortfalls(r)
	w.must(w.give(light.Nation, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: light.End - 1, End: light.End}}}).Err)
	w.must(w.hear(0, light.Nation, false))
	if o := w.order(0, r); o.Start != r.NotBefore {
		t.Fatalf("with the loan, the order is %v %v", o.State, o.Reason)
	}
	if len(shortfalls) == 0 {
		t.Error("it would not borrow the second before the gift")
	}
}
