package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

const (
	// leastLoad is a tenth of what the Accord's 40,000 typical orders an hour ask of its fleet.
	leastLoad = 0.08
	nearlyAll = 0.97
)

// A trafficMix is what the seed of `random` draws before it makes any order.
type trafficMix struct {
	seed      uint64
	lastOrder float64
	shares    []int
	load      float64 // the part of the fleet's capacity that the desks ask for

	hungry     int     // nations at a time
	hungerPart float64 // of the load, what they send on top of their shares of the rest
	spells     int     // how many times the hungry nations are chosen
	gradual    float64 // the part of a spell over which the last one's hunger fades

	focusPart  float64 // of single orders, those for the hot satellites or the hot area
	hotPart    float64 // of the satellites of each kind, those that are hot
	areaKm     float64 // the side of the hot area
	focusMoves bool    // with each spell

	image  size  // of an imaging order that isn't long
	longBy int64 // how many times longer a long order is
	// Parts of all orders.
	relay, long, now, far, planned, cancelled float64
	// Parts of single orders, which is to say those in no plan. A relay's can't be by place.
	byPlace, exact float64
	shuffled       float64 // of plans, those in no order of time

	cutPart float64 // of the time in which orders are sent
	cuts    int
}

func drawMix(seed uint64) trafficMix {
	random := rand.New(rand.NewPCG(seed, 0xc4a2ac7e2))
	// part favours the extremes, since a rule that was tuned to a mixture fails there.
	part := func() float64 {
		switch luck := random.Float64(); {
		case luck < 0.3:
			return 0
		case luck < 0.45:
			return nearlyAll
		}
		return nearlyAll * math.Pow(random.Float64(), 1.5)
	}
	anyScale := func(least, most float64) float64 { return span{least, most}.anyScale(random) }

	nations := 3 + random.IntN(10)
	if seed%10 == 0 {
		nations = 16 + random.IntN(17)
	}
	shares, greatest := make([]int, nations), []float64{1, 1, 4, 20}[random.IntN(4)]
	for nation := range shares {
		shares[nation] = int(math.Round(anyScale(1, greatest)))
	}
	c := trafficMix{
		seed: seed, lastOrder: 150 * minute, shares: shares,
		load:   min(max(1.4*random.Float64()-0.15, leastLoad), 1),
		hungry: int(anyScale(1, float64(nations))), hungerPart: nearlyAll - part(),
		spells: int(anyScale(1, 31)), gradual: part(),
		focusPart: part(), hotPart: anyScale(0.01, 0.3), areaKm: anyScale(300, 3000), focusMoves: random.IntN(2) == 0,
		image:  []size{typicalImage, typicalImage, typicalImage, typicalImage, {2, 8, 500, 20}, {2, 8, 40, 250}}[random.IntN(6)],
		longBy: int64(anyScale(4, 16)),
		relay:  part(), long: part(), now: part(), far: part() / 5, planned: part(), cancelled: part(),
		byPlace: part(), exact: part(), shuffled: part(),
		cutPart: part(), cuts: int(anyScale(1, 13)),
	}
	if c.hungerPart == 0 {
		c.hungry = 0
	}
	if c.cutPart == 0 {
		c.cuts = 0
	}
	return c
}

// anyScale draws a number whose logarithm is even over the span.
func (from span) anyScale(random *rand.Rand) float64 {
	return from.least * math.Pow(from.most/from.least, random.Float64())
}

func (c trafficMix) String() string {
	var line strings.Builder
	fmt.Fprintf(&line, "%d nations, shares %v; load %.0f%% of the fleet", len(c.shares), c.shares, 100*c.load)
	if c.hungry > 0 {
		fmt.Fprintf(&line, "; %d hungry for %.0f%% of it", c.hungry, 100*c.hungerPart)
	}
	fmt.Fprintf(&line, "; %d spells of %.0f min, %.0f%% gradual", c.spells, c.lastOrder/minute/float64(c.spells), 100*c.gradual)
	fmt.Fprintf(&line, "%s; %d cuts for %.0f%% of the time", c.describeOrders(), c.cuts, 100*c.cutPart)
	return line.String()
}

func (c trafficMix) describeOrders() string {
	var line strings.Builder
	if c.focusPart > 0 {
		fmt.Fprintf(&line, "; focus %.0f%% on %.0f%% of satellites or %.0f km", 100*c.focusPart, 100*c.hotPart, c.areaKm)
		if c.focusMoves {
			line.WriteString(", moving")
		}
	}
	fmt.Fprintf(&line, "; imaging takes %d J and %d MB a second", c.image.energyW, c.image.storageMBS)
	fmt.Fprintf(&line, "; by place %.0f%%, relay %.0f%%, %d times as long %.0f%%, exact %.0f%%, now %.0f%%, days ahead %.0f%%",
		100*c.byPlace, 100*c.relay, c.longBy, 100*c.long, 100*c.exact, 100*c.now, 100*c.far)
	fmt.Fprintf(&line, ", in plans %.0f%% (shuffled %.0f%%), cancelled %.0f%%", 100*c.planned, 100*c.shuffled, 100*c.cancelled)
	return line.String()
}
