package charter

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/proptest"
)

func with(c *Charter, g Gift) (next *Charter, err error) {
	next = c.Amended(func(next *Charter) { err = next.AddGift(g) })
	return next, err
}

// withAnyGift draws one from about some hour. It is nil if the charter refuses it.
func withAnyGift(t *rapid.T, c *Charter, hour int64) (*Charter, *Gift) {
	nation := rapid.IntRange(0, min(len(c.Nations)-1, 3))
	next, err := with(c, Gift{
		Giver: nation.Draw(t, "giver"), Receiver: nation.Draw(t, "receiver"), FromHour: hour + rapid.Int64Range(0, 2).Draw(t, "hour"),
		Percent:    rapid.OneOf(rapid.Int64Range(1, 100), rapid.Just[int64](100)).Draw(t, "percent"),
		Satellites: rapid.SampledFrom([][]int{nil, {0}, {0, 5}}).Draw(t, "satellites"),
	})
	if err != nil {
		return c, nil
	}
	return next, &next.Gifts[len(c.Gifts)]
}

func holders(c *Charter, satellite int, hour int64) (bySecond []int) {
	for block := range c.Deal(satellite, hour*hourS, (hour+1)*hourS) {
		bySecond = append(bySecond, slices.Repeat([]int{block.Nation}, int(block.End-block.Start))...)
	}
	return bySecond
}

// A nation that has heard of fewer gifts is then never wrong about what it holds, unless it pledged one.
func TestAGiftMovesNothingButTheGiversToTheReceiver(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		const first = 500_000
		c, satellite := anyShares(t), rapid.SampledFrom([]int{0, 1, 5}).Draw(t, "satellite")
		for range 6 {
			next, g := withAnyGift(t, c, first)
			for hour := int64(first); g != nil && hour <= first+3; hour++ {
				counts, was := hour >= g.FromHour && g.Covers(satellite), holders(c, satellite, hour)
				for second, holder := range holders(next, satellite, hour) {
					moved := counts && was[second] == g.Giver && holder == g.Receiver
					if holder != was[second] && !moved || counts && g.Percent == 100 && holder == g.Giver {
						t.Fatalf("%+v: second %d of hour %d went from %d to %d", g, second, hour, was[second], holder)
					}
				}
				var sumJ, uplink int64
				for nation := range c.Nations {
					before, after := c.Share(satellite, nation, hour).EnergyJ, next.Share(satellite, nation, hour).EnergyJ
					if after < before && (!counts || nation != g.Giver) || after > before && (!counts || nation != g.Receiver) {
						t.Fatalf("%+v: nation %d had %d J of hour %d, and has %d", g, nation, before, hour, after)
					}
					if nation != g.Giver && next.UplinkPart(satellite, nation, hour*hourS, 1e6) < c.UplinkPart(satellite, nation, hour*hourS, 1e6) {
						t.Fatalf("%+v: nation %d has less of the uplink", g, nation)
					}
					sumJ, uplink = sumJ+after, uplink+next.PartOf(satellite, nation, hour, 1e6)
				}
				if leftJ := c.Satellites[satellite].Budget.EnergyJ - sumJ; leftJ < 0 || leftJ > int64(len(c.Nations)) || uplink > 1e6 {
					t.Fatalf("%+v: the shares of hour %d come to %d J, and %d bytes of a million", g, hour, sumJ, uplink)
				}
			}
			c = next
		}
	})
}

func TestAGiftIsOfWholeBlocksSpreadOverHoursAndSatellites(t *testing.T) {
	const hour = 500_000
	founding := draft(t, Size{Nations: 7, Stations: 1, Satellites: 240})
	c, err := with(founding, Gift{Giver: 2, Receiver: 5, Percent: 30, FromHour: hour})
	if err != nil {
		t.Fatal(err)
	}
	var had, kept, fewest, most int
	for satellite := range 200 {
		own := slices.Collect(founding.Dealt(satellite, 2, hour*hourS, (hour+1)*hourS))
		left := slices.Collect(c.Dealt(satellite, 2, hour*hourS, (hour+1)*hourS))
		if slices.ContainsFunc(left, func(b Block) bool { return !slices.Contains(own, b) }) {
			t.Fatalf("of %v it keeps %v", own, left)
		}
		if given := len(own) - len(left); satellite == 0 {
			fewest, most = given, given
		} else {
			fewest, most = min(fewest, given), max(most, given)
		}
		if holders(founding, satellite, hour)[1800] == 2 {
			had++
		}
		if holders(c, satellite, hour)[1800] == 2 {
			kept++
		}
	}
	if fewest < 6 || most > 10 || kept*100 < had*55 || kept*100 > had*85 {
		t.Errorf("it gives %d to %d of an hour's 26 blocks, and at one moment keeps %d of %d imagers", fewest, most, kept, had)
	}
}

func TestAGiftOfWhatIsNotHeldForGoodIsRefused(t *testing.T) {
	c, err := with(draft(t, Size{Nations: 3, Stations: 1, Satellites: 2}), Gift{Giver: 0, Receiver: 1, Percent: 100, FromHour: 10, Satellites: []int{0}})
	if err != nil {
		t.Fatal(err)
	}
	for name, g := range map[string]Gift{
		"what it has given":          {Giver: 0, Receiver: 2, Percent: 1, FromHour: 10, Satellites: []int{0}},
		"what it is about to give":   {Giver: 0, Receiver: 2, Percent: 1, FromHour: 9},
		"what it has yet to receive": {Giver: 1, Receiver: 2, Percent: 100, FromHour: 9},
	} {
		if _, err := with(c, g); !errors.Is(err, ErrNotHeld) {
			t.Errorf("giving %s: %v", name, err)
		}
	}
	for _, g := range []Gift{
		{Giver: 1, Receiver: 2, Percent: 101, FromHour: 10}, {Giver: 1, Receiver: 1, Percent: 1, FromHour: 10}, {Giver: 3, Percent: 1, FromHour: 10},
		{Giver: 1, Percent: 1, FromHour: 1 << 62}, {Giver: 1, Percent: 1, FromHour: 10, Satellites: []int{1, 0}}, {Giver: 1, Percent: 1, FromHour: 10, Satellites: []int{2}},
	} {
		if _, err := with(c, g); err == nil {
			t.Errorf("%+v was taken", g)
		}
	}
}
