package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// steepestAtALender returns an order whose steepest sighting lies in nation 1's seconds, and the next in nation 0's.
func steepestAtALender(t *testing.T) (*accord, *ledger.Request) {
	a := newAccordOf(t, 2)
	r := a.place(0, 0)
	r.Image = &ledger.Image{BestAngle: true}
	for _, holder := range []int{1, 0} {
		block := a.freeTime(holder)[3]
		a.sightings = append(a.sightings, &ledger.Sighting{Start: block.Start, End: block.End})
	}
	return a, r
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
