package control_test

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// steepestAtALender returns an order whose steepest sighting lies in nation 1's seconds, and the next in nation 0's.
func steepestAtALender(t *testing.T) (*accord, *ledger.Request) {
	a := newAccordOf(t, 2)
	r := a.place(0, 0)
	r.Image, r.NotAfter = &ledger.Image{BestAngle: true}, r.NotBefore+600 // which is too narrow to be routine
	for _, holder := range []int{1, 0} {
		block := a.freeTime(holder)[3]
		a.sightings = append(a.sightings, &ledger.Sighting{Start: block.Start, End: block.End})
	}
	return a, r
}

// Satellite 0 is right over the place in nation 1's last seconds of a block. Nation 0's follow at once, or a block later.
func TestAnOrderForTheBestAngleBorrowsOnlyForAClearlySteeperWindow(t *testing.T) {
	for name, c := range map[string]struct{ far, steepest, borrows bool }{
		"its own is nearly as steep": {},
		"its own slants":             {far: true, borrows: true},
		"it insists":                 {steepest: true, borrows: true},
	} {
		a := newAccordOf(t, 2)
		r, lent, own := a.Request(2, 0), a.freeTime(1)[3], a.freeTime(0)
		next := slices.IndexFunc(own, func(run escrow.Run) bool { return run.Start == lent.End })
		if c.far {
			next++
		}
		below, err := a.Nations[0].Ledger.Orbits().Sky().Position(0, lent.End-1)
		if err != nil {
			t.Fatal(err)
		}
		r.Target, r.Image = &msg.Point{LonDeg: below.LonDeg, LatDeg: below.LatDeg}, &ledger.Image{BestAngle: true, Steepest: c.steepest}
		r.NotBefore, r.NotAfter = lent.Start, lent.Start+600 // which is too narrow to be routine
		a.sightings = []*ledger.Sighting{{Start: lent.End - 2, End: lent.End}, {Start: own[next].Start, End: own[next].Start + 2}}
		if o := a.order(0, r).Order; o.Start == 0 || o.Borrowed != c.borrows || (a.asks > 0) != c.borrows {
			t.Errorf("%s: after %d asks, the order is %v", name, a.asks, o)
		}
	}
}

// The steepest parts lie in seconds that nation 1 has granted. The one pass with room comes after those, and is steepest at its end.
func TestAnOrderForTheBestAngleGetsTheSteepestPartOfAPassBehindManyFullOnes(t *testing.T) {
	for _, full := range []int{511, 512, 600, 2000} {
		a := newAccordOf(t, 2)
		r, taken, free := a.place(0, 0), a.freeTime(1)[3], a.freeTime(0)[3]
		r.Image = &ledger.Image{BestAngle: true}
		a.expectGrant(1, a.requestAt(taken.Start, 6, 0), "the rival")
		a.sightings = slices.Repeat([]*ledger.Sighting{{Start: taken.Start, End: taken.Start + 6}}, full)
		steepest, whole := &ledger.Sighting{Start: free.End - r.DurationS, End: free.End}, &ledger.Sighting{Start: free.Start, End: free.End}
		if a.divided = slices.Concat(a.sightings, []*ledger.Sighting{steepest, whole}); full < 512 {
			a.sightings = a.divided
		} else {
			a.sightings = append(a.sightings, whole)
		}
		if d := a.order(0, r); d.Order.GetStart() != steepest.Start || free.Start == steepest.Start {
			t.Errorf("behind %d full parts, it is %v at %d, and the steepest window is at %d", full, d.Order.State, d.Order.GetStart(), steepest.Start)
		}
	}
}

// A thousand passes lie in seconds that nation 1 has granted, and each has ten parts. The last pass has room, or else is as full.
func TestASearchForTheBestAngleDividesNoPassThatItHasFoundFull(t *testing.T) {
	search := func(hasRoom bool) (sightings int) {
		a := newAccordOf(t, 2)
		r, taken, free := a.place(0, 0), a.freeTime(1)[3], a.freeTime(0)[3]
		r.Image = &ledger.Image{BestAngle: true}
		a.expectGrant(1, a.requestAt(taken.Start, 6, 0), "the rival")
		full := []*ledger.Sighting{{Start: taken.Start, End: taken.Start + 6}}
		last := full
		if hasRoom {
			last = []*ledger.Sighting{{Start: free.Start, End: free.End}}
		}
		a.sightings, a.divided = slices.Concat(slices.Repeat(full, 1000), last), slices.Concat(slices.Repeat(full, 10*1000), last)
		if d := a.order(0, r); (d.Order.GetStart() != 0) != hasRoom {
			t.Fatalf("the order is %v", d.Order)
		}
		return a.sighted
	}
	if hopeless, granted := search(false), search(true); granted > 2*hopeless {
		t.Errorf("one pass with room makes it %d sightings, where none makes it %d", granted, hopeless)
	}
}

// A thousand passes are satellite 0's, which is closed for good. The last one is satellite 1's, if there is one.
func TestASearchLeavesOutTheImagersThatAreClosedForAllOfItsRange(t *testing.T) {
	for _, open := range []int{0, 1} {
		a := newAccordOf(t, 2)
		r, free := a.place(0, 0), a.Nations[0].Ledger.Free(1, a.Slot.Hour).Time[3]
		r.Image = &ledger.Image{BestAngle: true}
		closing := &flight.Close{Kind: msg.Closures_BLACKOUTS, Start: r.NotBefore - 600}
		a.Do(a.Nations[0].Ledger.Pilot(0), &ledger.Command{Does: &ledger.Command_Close{Close: closing}})
		closed, last := []*ledger.Sighting{{Start: free.Start, End: free.End}}, []*ledger.Sighting{{Satellite: 1, Start: free.Start, End: free.End}}
		a.sightings = slices.Concat(slices.Repeat(closed, 1000), last[:open])
		o := a.order(0, r).Order
		if want := []msg.Reason{msg.Reason_BLACKOUT, msg.Reason_NO_REASON}[open]; o.Reason != want || o.Missing != nil || a.sighted > 100 {
			t.Errorf("after %d sightings, the order is %v", a.sighted, o)
		}
	}
}

// Nation 1 has been silent for a second.
func TestAnOrderForTheBestAngleWaitsUntilASilentLenderIsUpOrDown(t *testing.T) {
	for _, returns := range []bool{true, false} {
		a, r := steepestAtALender(t)
		a.cutOff(1)
		a.run(time.Second)
		want := a.sightings[1]
		if returns {
			want = a.sightings[0]
			a.after(300*time.Millisecond, func() { a.heal(1) })
		}
		if d := a.order(0, r); d.Order.GetStart() < want.Start || d.Order.GetStart() >= want.End || d.waited > time.Second {
			t.Errorf("after %v, the order is %v; want it within %v", d.waited, d.Order, want)
		}
	}
}

// Only station 0 has a contact before the steeper sighting.
func TestAnOrderForTheBestAngleNamesASilentStation(t *testing.T) {
	a := newAccordOf(t, 2)
	r, next := a.place(0, 0), escrow.Hour(a.Slot.Hour+1).Start
	r.Image = &ledger.Image{BestAngle: true}
	a.Wait(next - 600 - a.Now)
	for i := range 2 {
		start := next + 1800*int64(i)
		contacts := []*msg.Contact{{Station: int32(i), Start: start, End: start + 600}}
		a.Do(i, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: a.Slot.Hour + 1, Contacts: contacts}}})
		a.sightings = append(a.sightings, &ledger.Sighting{Start: start + 700, End: start + 1000})
	}
	a.command(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Probed: true, Unreachable: []int32{0}}}})
	if d := a.order(0, r); d.Order.Start < a.sightings[1].Start || !slices.Equal(d.Order.PassedOver.GetStations(), []int32{0}) {
		t.Errorf("the order is %v", d.Order)
	}
}
