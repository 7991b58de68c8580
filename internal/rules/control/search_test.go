package control_test

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending/lendingtest"
	"accord.example/boreal/internal/world/msg"
)

// crowdedSky gives a place some sightings that overlap, around the end of the Accord's hour, and has all nations fill most of those.
// It returns each nation's orders.
func (a *accord) crowdedSky(random *rand.Rand) (orders [][]*ledger.Request) {
	from := escrow.Hour(a.Slot.Hour).End - 100
	for range 10 + random.IntN(200) {
		start := from + random.Int64N(160)
		a.sightings = append(a.sightings, &ledger.Sighting{Satellite: random.Int32N(3), Start: start, End: start + 1 + random.Int64N(40)})
	}
	slices.SortStableFunc(a.sightings, func(s, t *ledger.Sighting) int { return int(s.Start - t.Start) })
	orders = make([][]*ledger.Request, len(a.Nations))
	for i := range a.Nations {
		for satellite := range int32(3) {
			for {
				r := a.Request(3+random.Int64N(8), 0)
				if r.Satellite, r.NotBefore, r.NotAfter = satellite, from, from+200; random.IntN(30) == 0 || !a.Submit(i, r) {
					break
				}
				orders[i] = append(orders[i], r)
			}
		}
	}
	return orders
}

// anyWindow is the twin of a search. It tries each second of each sighting on the lenders' own ledgers, and returns the first that they would give.
func (a *accord) anyWindow(r *ledger.Request) (_ *ledger.Sighting, start int64) {
	own := a.Nations[0].Ledger
	for _, s := range a.sightings {
		satellite := int(s.Satellite)
		for start := max(s.Start, r.NotBefore); start+r.DurationS <= min(s.End, r.NotAfter); start++ {
			claim, foundS := own.ClaimOf(satellite, escrow.Run{Start: start, End: start + r.DurationS}), int64(0)
			var loans []func() bool
			for hour := range claim.Hours() {
				for i, n := range a.Nations {
					part := n.Ledger.Free(satellite, hour).Time.Within(claim)
					if foundS += part.Len(); i > 0 {
						loans = append(loans, func() bool {
							return a.wouldLendTo(0, i, escrow.Slot{Satellite: satellite, Hour: hour}, escrow.Bundle{Time: part})
						})
					}
				}
			}
			if foundS == claim.Len() && claim.Start >= own.LaneEnd(satellite) && !slices.ContainsFunc(loans, func(lends func() bool) bool { return !lends() }) {
				return s, start
			}
		}
	}
	return nil, 0
}

// Between bursts some nation cancels orders, so soon that the searches' indexes are not yet old.
func TestASearchForAPlaceMissesNoWindowThatItsNaiveTwinFinds(t *testing.T) {
	seeds, outcomes := uint64(12), map[string]int{}
	if os.Getenv("BOREAL_LONG") == "1" {
		seeds = 150
	}
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 1))
		a := controlling(lendingtest.NewSlewing(t, 2+random.IntN(3), 2*random.Int64N(2)))
		orders := a.crowdedSky(random)
		for range 14 {
			burst := make([]*ledger.Request, []int{1, 1, 8}[random.IntN(3)])
			for i := range burst {
				r := a.Request(1+random.Int64N(9), 0)
				r.Target, r.NotBefore, r.NotAfter = new(msg.Point), a.sightings[0].Start+random.Int64N(30), r.NotAfter+100-random.Int64N(60)
				if burst[i] = r; random.IntN(12) == 0 {
					r.Acknowledge, r.Urgent = ledger.Request_NOW, random.IntN(2) == 0
				}
			}
			held, asks := a.Nations[0].Ledger.Place(burst[0], a.sightings), a.asks
			desks := a.send(0, false, burst...)
			a.await(desks...)
			for i, d := range desks {
				switch {
				case !d.granted():
					outcomes["refused"]++
					if s, start := a.anyWindow(burst[i]); s != nil || d.Order.Missing != nil {
						t.Fatalf("seed %d: it could start at %d in %v, but the order is %v", seed, start, s, d.Order)
					}
				case len(burst) == 1 && burst[0].Holds() && held.Start != 0:
					outcomes["on what it held"]++
					if a.asks > asks || !held.OnDeeds && d.Order.Borrowed {
						t.Fatalf("seed %d: the nation held a window at %d, but after %d asks the order is %v", seed, held.Start, a.asks-asks, d.Order)
					}
				case d.Order.Borrowed:
					outcomes["borrowed"]++
				}
			}
			for i, left := random.IntN(len(a.Nations)), 2; left > 0 && len(orders[i]) > 0; left-- {
				at := random.IntN(len(orders[i]))
				a.leaders[i].commit(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: orders[i][at].Id}})
				a.Spread(i)
				orders[i] = slices.Delete(orders[i], at, at+1)
			}
		}
	}
	if t.Log(outcomes); len(outcomes) < 3 {
		t.Error("the ledgers are not varied enough")
	}
}

// Each sighting has room for few orders, and the nation holds none of it. So the burst needs far more sightings than one search picks.
func TestABurstForOnePlaceTakesSightingAfterSightingInOneRoundOfLoans(t *testing.T) {
	a := newAccordOf(t, 2)
	for satellite := range 3 {
		for _, block := range a.Nations[1].Ledger.Free(satellite, a.Slot.Hour).Time[1:41] {
			a.sightings = append(a.sightings, &ledger.Sighting{Satellite: int32(satellite), Start: block.Start, End: block.Start + 4})
		}
	}
	slices.SortStableFunc(a.sightings, func(s, t *ledger.Sighting) int { return int(s.Start - t.Start) })
	burst := make([]*ledger.Request, 2*len(a.sightings))
	for i := range burst {
		burst[i] = a.Request(2, 0)
		burst[i].Target, burst[i].NotBefore = new(msg.Point), 0 // so that it is pressing, and may have home halves
	}
	desks := a.send(0, false, burst...)
	a.await(desks...)
	for i, d := range desks {
		if !d.granted() || d.waited >= 2*roundTrip {
			t.Fatalf("after %v, order %d is %v", d.waited, i, d.Order)
		}
	}
	if a.sights > len(burst) {
		t.Errorf("%d orders took %d looks at the sky", len(burst), a.sights)
	}
}

// Every sighting has free seconds, so no screen rules it out. Only the last is in an hour that has the energy.
func TestALongSearchLetsCommitsInBetween(t *testing.T) {
	const sightings = 30_000
	a := newAccordOf(t, 2)
	r := a.place(2, 1000)
	full, last := a.sightings[0], a.sightings[1]
	a.useUp(0, full)
	a.useUp(1, full)
	a.sightings = append(slices.Repeat([]*ledger.Sighting{full}, sightings), last)
	if d := a.order(0, r); d.Order.GetStart() < last.Start || a.mostClaimsRead > sightings/4 {
		t.Errorf("one step read the mirror %d times, and the order is %v", a.mostClaimsRead, d.Order)
	}
}

// The order is for the best angle, and so picks 64. New orbits leave it fewer sightings than it has judged already.
func TestASearchEndsThoughTheSkyChangesUnderIt(t *testing.T) {
	a := newAccordOf(t, 2)
	r := a.place(100, 1<<30)
	r.Image = &ledger.Image{BestAngle: true}
	a.onSight = func() { a.sightings = a.sightings[:max(len(a.sightings)-30, 1)] }
	if d := a.order(0, r); d.granted() || a.sights != 2 {
		t.Errorf("after %d looks at the sky, the order is %v", a.sights, d.Order)
	}
}

// ownWindows gives a place some hundreds of sightings, each with room for one order on the nation's own quota. It returns what orders that place.
func (a *accord) ownWindows() (order func() *desk) {
	for satellite := range 3 {
		for _, block := range a.Nations[0].Ledger.Free(satellite, a.Slot.Hour).Time[1:81] {
			a.sightings = append(a.sightings, &ledger.Sighting{Satellite: int32(satellite), Start: block.Start, End: block.Start + 2})
		}
	}
	slices.SortStableFunc(a.sightings, func(s, t *ledger.Sighting) int { return int(s.Start - t.Start) })
	return func() *desk {
		r := a.Request(2, 0)
		r.Target = new(msg.Point)
		return a.order(0, r)
	}
}

func TestASearchAtOnceFindsAWindowThatTheNationHasGivenUp(t *testing.T) {
	a := newAccordOf(t, 2)
	order := a.ownWindows()
	var desks []*desk
	for range 3 * ledger.FewSightings {
		desks = append(desks, order())
	}
	cancelled := desks[2*ledger.FewSightings].Order
	a.leaders[0].commit(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: cancelled.Request.Id}})
	if got := order().Order; got.GetStart() != cancelled.Start || got.GetSatellite() != cancelled.Satellite {
		t.Errorf("the next order is %v, and the cancelled one was %v", got, cancelled)
	}
}
