package placement_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/placement"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/orbit"
)

// Nation 0 has a share of 0.25%, and has been lent some of every 50th satellite.
func TestASieveStopsMostSightingsButNoneInWhichTheNationHoldsAWindow(t *testing.T) {
	c, _ := charter.Draft(charter.Size{Nations: 3, Stations: 3, Satellites: 600, Shares: []int64{1, 200, 199}, SmallShares: charter.Pieces})
	from, need := c.Start.Unix(), charter.Budget{EnergyJ: 400, StorageMB: 200}
	to, after := from+6*escrow.HourS, from+600
	var credits placement.Credits
	lent := func(satellite int) bool { return satellite%50 == 0 }
	for satellite := range c.Satellites {
		for hour := range (escrow.Run{Start: from, End: to}).Hours() {
			if lent(satellite) {
				credits.Add(from, []escrow.Slot{{Satellite: satellite, Hour: hour}})
			}
		}
	}
	search := imaging.Search{Aim: imaging.Aim{LatDeg: 60, MaxOffNadirDeg: orbit.OffNadirDeg}, Charter: c, Sky: c.NewSky(), Suits: func(int) bool { return true }}
	all := slices.Collect(search.Sightings(from, to))
	search.Worth = credits.Sieve(c, 0, need, after).Passes
	credits.Add(to+escrow.HourS, nil) // which must not change the sieve
	sieved, dealt := slices.Collect(search.Sightings(from, to)), 0
	for _, o := range all {
		holds := false
		for block := range c.Dealt(o.Satellite, 0, o.Start, o.End) {
			holds = holds || escrow.Covers(c.DealtBudget(o.Satellite, 0, block.Start/escrow.HourS), need)
		}
		if holds {
			dealt++
		}
		if (holds || lent(o.Satellite) || o.Start <= after) && !slices.Contains(sieved, o) {
			t.Errorf("%v was stopped", o)
		}
	}
	if dealt == 0 || len(sieved) > len(all)/4 {
		t.Errorf("of %d sightings %d passed, and %d have the nation's own seconds", len(all), len(sieved), dealt)
	}
}

func TestAnIndexForgetsPartnersSecondsAndKeepsTheNations(t *testing.T) {
	var index placement.Index
	leaves := func() []*placement.Leaf {
		return []*placement.Leaf{index.Leaf(0, 0, placement.Held), index.Leaf(0, 0, placement.All), index.Leaf(1, 0, placement.All)}
	}
	expect := func(want ...placement.Reading) {
		t.Helper()
		for i, leaf := range leaves() {
			if leaf.Read != want[i] {
				t.Errorf("leaf %d is of reading %d, and not %d", i, leaf.Read, want[i])
			}
		}
	}
	for _, leaf := range leaves() {
		leaf.Read = 1
	}
	index.ForgetPartnersOn(0)
	expect(1, 0, 1)
	index.ForgetPartners()
	expect(1, 0, 0)
	index.Forget(0)
	expect(0, 0, 0)
}
