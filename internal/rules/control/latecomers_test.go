package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// nearlyFull gives a place 40 sightings of two seconds, all nation 1's, and has that nation take all but the first. It returns those orders.
func (a *accord) nearlyFull() (taken []*ledger.Request) {
	for i, block := range a.Nations[1].Ledger.Free(0, a.Slot.Hour).Time[1:41] {
		a.sightings = append(a.sightings, &ledger.Sighting{Start: block.Start, End: block.Start + 2})
		if r := a.Request(2, 0); i > 0 {
			r.NotBefore, r.NotAfter = block.Start, block.Start+2
			a.Submit(1, r)
			taken = append(taken, r)
		}
	}
	return taken
}

func (a *accord) sendPlace() *desk {
	r := a.Request(2, 0)
	r.Target, r.NotBefore = new(msg.Point), 0 // so that it is pressing, and may have home halves
	return a.send(0, false, r)[0]
}

// The lender cancels order after order, and a newcomer books each window at once.
func TestARefusalWaitsOnlyForTheBookingsThatWereThereWhenItsOrderCame(t *testing.T) {
	a := newAccordOf(t, 2)
	taken := a.nearlyFull()
	first, second := a.sendPlace(), a.sendPlace()
	for _, r := range taken[:20] {
		a.run(roundTrip * 3 / 4)
		a.leaders[1].commit(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: r.Id}})
		a.Spread(1)
		a.sendPlace()
	}
	if a.await(first, second); !first.granted() || second.granted() || second.Order.Missing != nil || second.waited > first.waited+5*commitTime {
		t.Errorf("the first order took %v, and after %v the second is %v", first.waited, second.waited, second.Order)
	}
}

func TestOrdersThatWaitForABookingLookAtTheSkyOnce(t *testing.T) {
	a := newAccordOf(t, 2)
	a.nearlyFull()
	var desks []*desk
	for range 10 {
		desks = append(desks, a.sendPlace())
	}
	if a.await(desks...); a.sights != len(desks) {
		t.Errorf("%d orders took %d looks at the sky", len(desks), a.sights)
	}
}

// The first order needs a second of the window that the lender has just taken. The next needs only the other.
func TestAnOrderGetsTheWindowOfABookingThatFallsThrough(t *testing.T) {
	a := newAccordOf(t, 2)
	a.nearlyFull()
	first, small, unseen := a.sendPlace(), a.Request(1, 0), a.Request(1, 0)
	small.Target, small.NotBefore = new(msg.Point), 0
	unseen.NotBefore, unseen.NotAfter = a.sightings[0].Start, a.sightings[0].Start+1
	second := a.send(0, false, small)[0]
	a.run(time.Millisecond)
	a.leaders[1].commit(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: unseen}}})
	if a.await(first, second); first.granted() || second.Order.GetStart() != unseen.NotAfter {
		t.Errorf("the orders are %v and %v", first.Order, second.Order)
	}
}

// The first order's loan brings a quote, which denies the window that is then cancelled.
func TestAWindowThatIsCancelledAfterAQuoteIsBorrowedWithNoSurvey(t *testing.T) {
	a := newAccordOf(t, 2)
	taken, first := a.nearlyFull(), a.sendPlace()
	a.await(first)
	a.leaders[1].commit(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: taken[0].Id}})
	a.Spread(1)
	second := a.sendPlace()
	if a.await(second); !second.granted() || second.waited >= 2*roundTrip {
		t.Errorf("after %v the order is %v", second.waited, second.Order)
	}
}
