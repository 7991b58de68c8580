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
	index.Leaf(0, 0, placement.Held).Read = 1
	index.Leaf(0, 0, placement.All).Read = 1
	index.Leaf(0, placement.LeafS, placement.All).Read = 2
	index.ForgetPartners(1)
	own, old, later := index.Leaf(0, 0, placement.Held).Read, index.Leaf(0, 0, placement.All).Read, index.Leaf(0, placement.LeafS, placement.All).Read
	if own != 1 || old != 0 || later != 2 {
		t.Errorf("the nation's leaf is of reading %d, and the partners' are of %d and %d", own, old, later)
	}
}
