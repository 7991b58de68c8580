package charter

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
)

func draft(t rapid.TB, size Size) *Charter {
	c, err := Draft(size)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// anyShares draws an Accord whose satellites 0 to 4 image and 5 relays.
func anyShares(t *rapid.T, way SmallShares) *Charter {
	most := rapid.SampledFrom([]int64{1, 5, 100, maxShare}).Draw(t, "most")
	shares := rapid.SliceOfN(rapid.Int64Range(1, most), 1, 40).Draw(t, "shares")
	if way == Pieces { // so that sometimes every share is small
		shares = slices.Repeat(shares, rapid.SampledFrom([]int{1, 1, maxNations / len(shares)}).Draw(t, "copies"))
	}
	return draft(t, Size{Nations: len(shares), Shares: shares, Stations: 1, Satellites: 6, SmallShares: way})
}

func TestEverySecondHasOneHolderHoweverItIsAsked(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		c, satellite := anyShares(t, rapid.SampledFrom([]SmallShares{Spread, Pieces}).Draw(t, "way")), rapid.IntRange(0, 5).Draw(t, "satellite")
		from := rapid.Int64Range(-5000, 4e9).Draw(t, "from")
		to := from + rapid.Int64Range(0, 5000).Draw(t, "length")
		next, last := from, -1
		byNation := make([][]Block, len(c.Nations))
		for block := range c.Deal(satellite, from, to) {
			if block.Start != next || block.End <= block.Start || block.Nation == last {
				t.Fatalf("%+v follows second %d of nation %d", block, next, last)
			}
			for _, second := range []int64{block.Start, block.End - 1} {
				if alone := slices.Collect(c.Deal(satellite, second, second+1)); alone[0].Nation != block.Nation {
					t.Fatalf("%+v is in %+v", alone, block)
				}
			}
			next, last = block.End, block.Nation
			byNation[last] = append(byNation[last], block)
		}
		if next != to {
			t.Fatalf("the deal ends at %d, not %d", next, to)
		}
		for nation, want := range byNation {
			if got := slices.Collect(c.Dealt(satellite, nation, from, to)); !slices.Equal(got, want) {
				t.Fatalf("nation %d: Dealt gives %v, and Deal %v", nation, got, want)
			}
		}
	})
}

func TestQuotaFollowsSharesAndEveryBlockFitsATypicalOrder(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		c, satellite := anyShares(t, Spread), rapid.IntRange(4, 5).Draw(t, "satellite")
		kind := c.Satellites[satellite].Kind
		from := c.Start.Unix()
		roundS := c.pattern(&Satellite{Kind: kind}).round.lengthS
		var sum Budget
		for nation := range c.Nations {
			var seconds int64
			for block := range c.Dealt(satellite, nation, from, from+2*roundS) {
				seconds += block.End - block.Start
				clipped := block.Start == from || block.End == from+2*roundS
				if !clipped && block.End-block.Start < map[Kind]int64{Imaging: 10, Relay: 60}[kind] {
					t.Fatalf("%+v is too short", block)
				}
			}
			if seconds*c.dealt().totalShares != 2*roundS*c.Nations[nation].Share {
				t.Fatalf("nation %d has %d of %d seconds", nation, seconds, 2*roundS)
			}
			share := c.Share(satellite, nation)
			sum = Budget{sum.EnergyJ + share.EnergyJ, sum.StorageMB + share.StorageMB}
		}
		budget := c.Satellites[satellite].Budget
		for _, left := range []int64{budget.EnergyJ - sum.EnergyJ, budget.StorageMB - sum.StorageMB} {
			if left < 0 || left >= int64(len(c.Nations)) {
				t.Fatalf("the shares of %v sum to %v", budget, sum)
			}
		}
	})
}

func TestBlocksShortenWithMoreNations(t *testing.T) {
	for nations, want := range map[int][2]int64{3: {20, 60}, 7: {20, 60}, 10: {14, 60}, 32: {10, 60}} {
		c := draft(t, Size{Nations: nations, Satellites: 6})
		for i, satellite := range []int{0, 5} {
			if block := slices.Collect(c.Deal(satellite, 0, 1000))[1]; block.End-block.Start != want[i] {
				t.Errorf("%d nations, satellite %d: %+v, want %d s", nations, satellite, block, want[i])
			}
		}
	}
}

func TestEachNationHoldsItsShareOfTheFleetAtAnyMoment(t *testing.T) {
	c := draft(t, Size{})
	for second := range int64(140) {
		held := make([]int, 7)
		for satellite := range 200 {
			for block := range c.Deal(satellite, second, second+1) {
				held[block.Nation]++
			}
		}
		if slices.Min(held) < 26 || slices.Max(held) > 31 {
			t.Fatalf("at second %d the nations hold %v imagers", second, held)
		}
	}
}

func TestDealtDoesNotAllocate(t *testing.T) {
	for _, c := range []*Charter{draft(t, Size{}), draft(t, unequalSize)} {
		checkDealtDoesNotAllocate(t, c)
	}
}

func checkDealtDoesNotAllocate(t *testing.T, c *Charter) {
	var seconds int64
	allocations := testing.AllocsPerRun(10, func() {
		for block := range c.Dealt(17, 3, 1000, 9000) {
			seconds += block.End - block.Start
		}
	})
	if allocations > 0 && testing.CoverMode() == "" {
		t.Errorf("%v allocations", allocations)
	}
}
