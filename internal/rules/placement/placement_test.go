package placement_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/placement"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/orbit"
)

// The twin has, for each second, the reading that last found it taken.
func TestAnIndexRulesOutOnlyWhatWasFoundTakenSinceASearchBegan(t *testing.T) {
	const seconds = 40
	run := rapid.Custom(func(t *rapid.T) escrow.Run {
		start := rapid.Int64Range(0, seconds-1).Draw(t, "start")
		return escrow.Run{Start: start, End: rapid.Int64Range(start, seconds).Draw(t, "end")}
	})
	seeds.Check(t, func(t *rapid.T) {
		var index placement.Index
		var takenIn [seconds]placement.Reading
		fits := func(within escrow.Run, lengthS int64, since placement.Reading) bool {
			for start := within.Start; start+lengthS <= within.End; start++ {
				if slices.Max(takenIn[start:start+lengthS]) < since {
					return true
				}
			}
			return false
		}
		exact := rapid.Bool().Draw(t, "all searches began at once")
		for now := placement.Reading(1); now < 12; now++ {
			since := placement.Reading(1)
			if !exact {
				since = placement.Reading(rapid.IntRange(1, int(now)).Draw(t, "since"))
			}
			read, vacant := run.Draw(t, "read"), escrow.Runs(nil)
			for _, r := range rapid.SliceOfN(run, 0, 2).Draw(t, "vacant") {
				vacant.Add(r)
			}
			index.Note(7, read, vacant, since, now)
			for s := read.Start; s < read.End; s++ {
				if !vacant.Covers(escrow.Run{Start: s, End: s + 1}) {
					takenIn[s] = now
				}
			}
			asked, lengthS := run.Draw(t, "asked"), rapid.Int64Range(1, 8).Draw(t, "length")
			if got, want := index.MayFit(7, asked, lengthS, since), fits(asked, lengthS, since); got != want && (exact || want) {
				t.Fatalf("%d s may fit in %v: %t", lengthS, asked, got)
			}
		}
		if index.Forget(7); !index.MayFit(7, escrow.Run{End: seconds}, seconds, 0) {
			t.Fatal("it has not forgotten")
		}
	})
}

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
