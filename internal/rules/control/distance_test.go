package control_test

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
)

func (a *accord) givers() (givers []int) {
	a.run(oneLoan)
	for _, d := range a.Nations[0].Ledger.Book().Deeds(0, a.Slot.Hour) {
		givers = append(givers, d.ID.Giver)
	}
	return givers
}

// betweenOwnBlocks returns an order of nation 0's that any one partner has the seconds for.
func (a *accord) betweenOwnBlocks() *ledger.Request {
	own := a.freeTime(0)
	r := a.requestFor(own[3].End, 5)
	r.NotAfter = own[4].Start
	return r
}

var lacks = map[string]func(*accord) *ledger.Request{
	"energy":  func(a *accord) *ledger.Request { return a.beyondShare(1) },
	"seconds": (*accord).betweenOwnBlocks,
}

func TestTheNearestLenderThatCanHelpIsAsked(t *testing.T) {
	for name, request := range lacks {
		for near := 1; near < 7; near++ {
			a := newAccordOf(t, 7)
			far := near%6 + 1
			for lender := 1; lender < 7; lender++ {
				if lender != near && lender != far {
					a.bar(lender)
				}
			}
			a.Partners[far].RoundTrip = 3 * roundTrip
			a.run(2 * health.PartnerBeat)
			if d := a.order(0, request(a)); !d.granted() || !slices.Equal(a.givers(), []int{near}) {
				t.Errorf("%s: nations %v lent, and not %d, for %v", name, a.givers(), near, d.Order)
			}
			if d := a.order(0, a.requestFor(a.freeTime(far)[9].Start, 5)); !d.granted() {
				t.Errorf("an order that needs the far lender is %v", d.Order)
			}
		}
	}
}

// Only nations 1 and 8 would lend. The witnesses of each are the next six.
func TestALenderWhoseWitnessesAreFarCountsAsFar(t *testing.T) {
	for near, other := range map[int]int{1: 8, 8: 1} {
		a := newAccordOf(t, 15)
		for lender := 1; lender < 15; lender++ {
			if lender != near && lender != other {
				a.bar(lender)
			}
		}
		for _, witness := range a.Charter.Witnesses(other)[:3] {
			a.Partners[witness].RoundTrip = 3 * roundTrip
		}
		a.run(2 * health.PartnerBeat)
		if a.order(0, a.beyondShare(1)); !slices.Equal(a.givers(), []int{near}) {
			t.Errorf("nations %v lent, and not %d", a.givers(), near)
		}
	}
}

func TestAnOrderThatOnlyASlowLenderCanHelpKeepsItsPlaceInTheLane(t *testing.T) {
	a := newAccordOf(t, 7)
	a.leaders[1].lag = 500 * time.Millisecond
	first, second := a.requestFor(a.freeTime(1)[3].Start, 5), a.requestFor(a.freeTime(2)[9].Start, 5)
	first.Acknowledge, second.Acknowledge = ledger.Request_NOW, ledger.Request_NOW
	if granted := a.settle(first, second); !granted[first] || !granted[second] {
		t.Errorf("the first is granted: %t, and the second: %t", granted[first], granted[second])
	}
}

// The nearer of two lenders answers once over a second late, though its heartbeats are on time. Then either could serve an order.
func TestALenderThatAnsweredLateIsPassedOverUntilThatIsForgotten(t *testing.T) {
	const near, far = 1, 2
	for name, request := range lacks {
		for later, want := range map[time.Duration]int{time.Second: far, time.Minute: near} {
			a := newAccordOf(t, 7)
			for lender := 3; lender < 7; lender++ {
				a.bar(lender)
			}
			a.Partners[far].RoundTrip, a.leaders[near].lag = 3*roundTrip, 1200*time.Millisecond
			if d := a.order(0, a.requestFor(a.freeTime(near)[9].Start, 5)); !d.granted() {
				t.Fatalf("an order that needs the late lender is %v", d.Order)
			}
			a.leaders[near].lag = 0
			a.run(later)
			before := len(a.givers())
			if d := a.order(0, request(a)); !d.granted() || a.givers()[before] != want { // later deeds answer guesses
				t.Errorf("%s: %v later, nations %v lent, and not %d, for %v", name, later, a.givers()[before:], want, d.Order)
			}
		}
	}
}
