package control_test

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// The batch wants more than all nations have, so its orders take the nation's own quota, then loans, and then are refused.
func TestABatchForOnePlaceFillsEverySightingWithFewSearches(t *testing.T) {
	best := &ledger.Image{BestAngle: true}
	for _, c := range []struct {
		image                   *ledger.Image
		pressing                bool
		sightings, fits, inEach int // a routine order leaves the lender its home half
	}{{nil, true, 8, 10, 10}, {best, true, 8, 10, 10}, {nil, false, 24, 12, 9}, {best, false, 24, 12, 9}} {
		a := newAccordOf(t, 2)
		var batch []*ledger.Request
		for range 400 {
			r := a.place(c.sightings, a.Charter.Satellites[0].Budget.EnergyJ/int64(c.fits))
			if c.pressing {
				r.NotBefore, r.NotAfter = 0, a.Now+12*3600
			}
			r.Image, r.DurationS, batch = c.image, 2, append(batch, r)
		}
		for i, s := range a.sightings { // one satellite in each hour, so that no floor binds
			s.Start += int64(i-i/3) * 3600
			s.End = s.Start + 90
		}
		desks := a.send(0, true, batch...)
		a.await(desks...)
		for i, d := range desks {
			if d.granted() != (i < c.sightings*c.inEach) {
				t.Fatalf("with %+v, order %d is %v", c, i, d.Order)
			}
		}
		if a.sights > 10 {
			t.Errorf("with %+v, it took %d looks at the sky", c, a.sights)
		}
	}
}

func TestAnOrderWhoseEverySightingIsBehindItsLaneIsRefusedInOneCommit(t *testing.T) {
	a := newAccordOf(t, 2)
	r, last := a.place(1, 0), a.Request(5, 0)
	last.NotBefore, last.Acknowledge = a.sightings[0].End, ledger.Request_NOW
	a.Submit(0, last)
	admit := &ledger.Admit{Request: r, Sightings: a.sightings, Searched: &ledger.Bounds{Latest: a.Now + a.Charter.HorizonS}, Sky: a.Nations[0].Ledger.Orbits().Sky().Digest()}
	if result := a.Apply(0, &ledger.Command{Does: &ledger.Command_Admit{Admit: admit}}); result.Order.GetReason() != msg.Reason_BEHIND_LANE {
		t.Errorf("it got %+v", result)
	}
}

// Nation 1, which is down, holds the steepest sighting.
func TestEachRepeatNamesTheLenderThatCostItTheBestAngle(t *testing.T) {
	a, first := steepestAtALender(t)
	a.cutOff(1)
	a.run(5 * time.Second)
	first.DurationS = 1
	second := first.From(0)
	second.Id += "b"
	desks := a.send(0, true, first, second)
	a.await(desks...)
	for i, d := range desks {
		if !d.granted() || !slices.Equal(d.Order.PassedOver.GetPartners(), []int32{1}) {
			t.Errorf("order %d is %v", i, d.Order)
		}
	}
}
