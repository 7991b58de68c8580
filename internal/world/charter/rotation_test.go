package charter

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
)

// unequalSize has 36 nations, with shares from 50% down to 0.25%.
var unequalSize = Size{
	Nations: 36, Stations: 36, Satellites: 240,
	Shares: slices.Concat([]int64{200, 40, 30, 24, 20, 12, 10, 8, 6, 5, 4}, slices.Repeat([]int64{3, 2, 1}, 5), []int64{2}, slices.Repeat([]int64{1}, 9)),
}

const smallest = 35

func dealtS(c *Charter, satellite, nation int, hour, hours int64) (seconds int64) {
	for block := range c.Dealt(satellite, nation, hour*hourS, (hour+hours)*hourS) {
		seconds += block.End - block.Start
	}
	return seconds
}

// anyHour draws a satellite of anyShares, gives it any slew and budget, and draws an hour.
func anyHour(t *rapid.T, c *Charter) (satellite int, hour int64) {
	satellite = rapid.IntRange(0, 5).Draw(t, "satellite")
	amount := rapid.Int64Range(0, maxAmount)
	c.Satellites[satellite].SlewS = rapid.Int64Range(0, maxSlewS).Draw(t, "slew")
	c.Satellites[satellite].Budget = Budget{amount.Draw(t, "energy"), amount.Draw(t, "storage")}
	return satellite, rapid.Int64Range(-2, 2e6).Draw(t, "hour")
}

func TestPiecesNeverOverlapOrExceedCapacity(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		c := anyShares(t, Pieces)
		satellite, hour := anyHour(t, c)
		var holders [hourS]int
		left, leftBytes := c.Satellites[satellite].Budget, c.UplinkBytes(600)
		for nation := range c.Nations {
			for block := range c.Dealt(satellite, nation, hour*hourS, (hour+1)*hourS) {
				for second := block.Start; second < block.End; second++ {
					holders[second-hour*hourS]++
				}
			}
			dealt := c.DealtBudget(satellite, nation, hour)
			if dealt.EnergyJ < 0 || dealt.StorageMB < 0 {
				t.Fatalf("nation %d is dealt %v", nation, dealt)
			}
			left = Budget{left.EnergyJ - dealt.EnergyJ, left.StorageMB - dealt.StorageMB}
			leftBytes -= c.Part(nation, c.UplinkBytes(600))
		}
		if second := slices.IndexFunc(holders[:], func(n int) bool { return n != 1 }); second >= 0 {
			t.Fatalf("second %d has %d holders", second, holders[second])
		}
		for _, undealt := range []int64{left.EnergyJ, left.StorageMB, leftBytes} {
			if undealt < 0 || undealt >= int64(len(c.Nations)) {
				t.Fatalf("%v and %d bytes of uplink are left over", left, leftBytes)
			}
		}
	})
}

func TestEachShareIsKeptOverARotation(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		shares := append(rapid.SliceOfN(rapid.Int64Range(1, 3), 1, 60).Draw(t, "small"), 1, 100)
		shares = append(shares, rapid.SliceOfN(rapid.Int64Range(4, 60), 0, 4).Draw(t, "large")...)
		c := draft(t, Size{Nations: len(shares), Shares: shares, Stations: 1, Satellites: 6})
		satellite, first := anyHour(t, c)
		model, total := &c.Satellites[satellite], c.dealt().totalShares
		r := c.pattern(model).rotation
		hours := r.pieceS * total / gcd(r.pieceS*total, hourS)
		for nation, share := range shares {
			// Only the round of the larger shares doesn't end with the rotation.
			slackS := r.others.lengthS * r.weights[nation] / (total - r.smallShares)
			if got, want := dealtS(c, satellite, nation, first, hours), hours*hourS*share/total; max(got-want, want-got) > slackS {
				t.Fatalf("in %d hours nation %d has %d s, and its share is %d", hours, nation, got, want)
			}
			lack := Budget{hours * model.Budget.EnergyJ * share / total, hours * model.Budget.StorageMB * share / total}
			for hour := first; hour < first+hours; hour++ {
				dealt := c.DealtBudget(satellite, nation, hour)
				lack = Budget{lack.EnergyJ - dealt.EnergyJ, lack.StorageMB - dealt.StorageMB}
			}
			// Each piece and each hour's share is rounded down, and what that takes off the pieces goes to the others.
			if max(lack.EnergyJ, lack.StorageMB) > hours || min(lack.EnergyJ, lack.StorageMB) < -hours*hourS/r.pieceS {
				t.Fatalf("in %d hours nation %d lacks %v of its share", hours, nation, lack)
			}
		}
	})
}

func TestAPieceBringsSecondsAndBudgetTogether(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		c := anyShares(t, Pieces)
		satellite, hour := anyHour(t, c)
		model := &c.Satellites[satellite]
		usualS, _ := model.blockLengths()
		for nation := range c.Nations {
			if !c.InPieces(model.Kind, nation) {
				continue
			}
			for block := range c.Dealt(satellite, nation, hour*hourS, (hour+1)*hourS) {
				if block.End-block.Start < usualS {
					t.Fatalf("%+v is too short for a slew of %d s", block, model.SlewS)
				}
			}
			seconds, dealt := dealtS(c, satellite, nation, hour, 1), c.DealtBudget(satellite, nation, hour)
			for _, lack := range []int64{model.Budget.EnergyJ*seconds/hourS - dealt.EnergyJ, model.Budget.StorageMB*seconds/hourS - dealt.StorageMB} {
				if lack < 0 || lack > seconds/120 {
					t.Fatalf("nation %d has %d s, and %v of %v", nation, seconds, dealt, model.Budget)
				}
			}
		}
	})
}

func TestEverydayImagesOfAnyLengthUseMostOfAPiece(t *testing.T) {
	for _, physical := range []bool{false, true} {
		size := unequalSize
		size.Physical = physical
		c := draft(t, size)
		const hours = 40
		for durationS := int64(2); durationS <= 8; durationS++ {
			cost, usedJ := Imaging.Draw(durationS), int64(0)
			for hour := range int64(hours) {
				dealt, windows := c.DealtBudget(0, smallest, hour), int64(0)
				for block := range c.Dealt(0, smallest, hour*hourS, (hour+1)*hourS) {
					windows += (block.End - block.Start) / (c.Satellites[0].SlewS + durationS)
				}
				usedJ += cost.EnergyJ * min(windows, dealt.EnergyJ/cost.EnergyJ, dealt.StorageMB/cost.StorageMB)
			}
			if shareJ := hours * c.Share(0, smallest).EnergyJ; 100*usedJ < 95*shareJ {
				t.Errorf("physical %t: orders of %d s can use %d J of %d", physical, durationS, usedJ, shareJ)
			}
		}
	}
}

func TestASmallNationHasItsShareOfTheFleetInEveryHour(t *testing.T) {
	c := draft(t, unequalSize)
	var quarters [4]int
	for hour := range int64(200) {
		pieces := 0
		for satellite := range 200 {
			pieces += int(dealtS(c, satellite, smallest, hour, 1) / 120)
		}
		if pieces != 15 {
			t.Fatalf("in hour %d it has pieces of %d imagers", hour, pieces)
		}
	}
	for block := range c.Dealt(239, smallest, 0, 4000*hourS) {
		quarters[block.Start%hourS/900]++
	}
	if 2*slices.Min(quarters[:]) < slices.Max(quarters[:]) {
		t.Errorf("its pieces of a relay start in the quarters of the hour %v times", quarters)
	}
}

func TestPiecesLeaveOthersBlocksWhole(t *testing.T) {
	c := draft(t, unequalSize)
	for _, satellite := range []int{0, 239} {
		_, leastS := c.Satellites[satellite].blockLengths()
		var scrapsS int64
		for block := range c.Deal(satellite, 0, 400*hourS) {
			if lengthS := block.End - block.Start; lengthS < leastS {
				scrapsS += lengthS
			}
		}
		// A piece that is due at the very start of an hour does cut the block that straddles it.
		if scrapsS > 400*hourS/200 {
			t.Errorf("satellite %d has %d s in blocks of under %d s", satellite, scrapsS, leastS)
		}
	}
}

// Two programs that deal one charter differently would both grant the same second.
func TestTheDealOfPiecesNeverChanges(t *testing.T) {
	digest := sha256.New()
	for _, size := range []Size{unequalSize, {Nations: 2, Shares: []int64{999, 1}}, {Nations: 128}} {
		size.Satellites, size.Physical = 6, size.Nations == 36
		c := draft(t, size)
		first := c.Start.Unix() / hourS
		for satellite := range c.Satellites {
			fmt.Fprintln(digest, slices.Collect(c.Deal(satellite, first*hourS, (first+50)*hourS)))
			for i := range 50 * len(c.Nations) {
				fmt.Fprintln(digest, c.DealtBudget(satellite, i/50, first+int64(i%50)), c.Part(i/50, 1e6))
			}
		}
	}
	if got, want := fmt.Sprintf("%.8x", digest.Sum(nil)), "738bd528030827c6"; got != want {
		t.Errorf("the digest is %s, not %s: a new deal needs a new word for small_shares", got, want)
	}
}

func TestOnlyAnUnsignedDraftWithASmallShareDefaultsToPieces(t *testing.T) {
	for _, size := range []Size{{}, {Nations: 48}, {Nations: 2, Shares: []int64{47, 1}}} {
		if text, err := draft(t, size).Marshal(); err != nil || bytes.Contains(text, []byte("small_shares")) {
			t.Errorf("%+v: an older program would refuse its charter (%v)", size, err)
		}
	}
	size := Size{Nations: 2, Shares: []int64{399, 1}, Stations: 2, Satellites: 2}
	c, keys, err := Reference(size)
	if err != nil || keys.SignAll(c) != nil || !c.InPieces(Imaging, 1) || !c.Edition().InPieces(Imaging, 1) {
		t.Fatalf("a new charter has small_shares %q (%v)", c.SmallShares, err)
	}
	text, _ := c.Marshal()
	for line, complaint := range map[string]string{
		"small_shares: pieces\n": "", "": "not signed", "small_shares: spread\n": "not signed", "small_shares: peices\n": "must be pieces or spread",
	} {
		read, err := decode(bytes.Replace(text, []byte("small_shares: pieces\n"), []byte(line), 1))
		if err != nil {
			t.Fatal(err)
		}
		if err = read.Validate(); err == nil {
			err = read.Verify()
		}
		if (err == nil) != (complaint == "") || err != nil && !strings.Contains(err.Error(), complaint) {
			t.Errorf("with %q: %v", line, err)
		}
	}

	c.SmallShares = "" // as an earlier release drafted it
	if keys.SignAll(c) != nil || c.DefaultToPieces() || c.Verify() != nil || c.DealtBudget(0, 1, 5) != (Budget{630, 320}) {
		t.Errorf("a signed charter has become %q, and deals %v", c.SmallShares, c.DealtBudget(0, 1, 5))
	}
	if !strings.Contains(fmt.Sprint(c.Warnings()), "Brennia's share is spread") {
		t.Errorf("its warnings are %q", c.Warnings())
	}
	if size.SmallShares = Spread; draft(t, size).InPieces(Imaging, 1) {
		t.Error("a draft that asks to be spread is dealt in pieces")
	}
}

func BenchmarkAnHourOfTheDeal(b *testing.B) {
	for _, way := range []SmallShares{Spread, Pieces} {
		size := unequalSize
		size.SmallShares = way
		c := draft(b, size)
		for _, nation := range []int{0, 5, smallest} {
			b.Run(fmt.Sprint(way, "/", nation), func(b *testing.B) {
				for hour := int64(0); b.Loop(); hour++ {
					dealtS(c, 17, nation, hour, 1)
				}
			})
		}
	}
}

func TestWithPiecesEveryNationHasMostOfAnEqualPartOfTheUplink(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		c := anyShares(t, Pieces)
		bytes := c.UplinkBytes(600)
		for nation := range c.Nations {
			if part, least := c.Part(nation, bytes), bytes*3/4/int64(len(c.Nations)); part < least-1 {
				t.Fatalf("nation %d has %d bytes, and not %d", nation, part, least)
			}
		}
	})
}
