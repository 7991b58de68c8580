package reference

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/lab/workload"
)

// A nation with fewer reference grants than this is too small a sample to be the worst.
const leastGrantsToJudge = 100

// Outcome is what became of one order, in the reference or in a real Accord.
// The zero Outcome is an order that was refused, unanswered or expired.
type Outcome struct {
	// Served is true if it was executed, or is granted and still ahead at the end.
	Served    bool
	Satellite int   // if Served
	Start     int64 // if Served; Unix seconds of mission time
	// Withdrawn is true if it was cancelled, or was ended or refused by a revocation.
	Withdrawn bool
}

// Fill is satellite-seconds served over those that the reference serves, so 1 is
// as good as the reference. It is also 1 where the reference serves nothing.
type Fill struct {
	Overall     float64 `json:"overall"`
	Hot         float64 `json:"hot"`
	WorstNation float64 `json:"worst_nation"`
}

// Score compares an Accord with the reference, over scored orders.
type Score struct {
	Fill    Fill
	Nations []float64 // each nation's fill
	LaterS  float64   // the median of how much later an order starts than in the reference
	Alone   []Alone
}

// Alone is about the orders that one nation was sent while it could reach no partner.
type Alone struct {
	Nation int     `json:"nation"`
	Share  float64 `json:"share"`
	Orders int64   `json:"orders"`
	Served float64 `json:"served"` // the part of the seconds asked for
	Fill   float64 `json:"fill"`
}

// tally counts satellite-seconds on both sides, and the reference's grants.
type tally struct{ orders, askedS, servedS, referenceS, referenceGrants int64 }

func (t *tally) add(durationS int64, served, referenceServed bool) {
	t.orders, t.askedS = t.orders+1, t.askedS+durationS
	if served {
		t.servedS += durationS
	}
	if referenceServed {
		t.referenceS += durationS
		t.referenceGrants++
	}
}

func (t tally) ratio() float64 {
	if t.referenceS == 0 {
		return 1
	}
	return float64(t.servedS) / float64(t.referenceS)
}

// Score compares outcomes with the plan. An order that is missing from them was
// not served. One that either side withdrew is left out on both, so that they
// are compared over the same orders.
func (p *Plan) Score(outcomes map[workload.Key]Outcome) Score {
	var overall, hot tally
	nations, alone := make([]tally, p.header.Nations), make([]tally, p.header.Nations)
	var later []int64
	for _, first := range p.orders {
		order := first.Order
		got, want := outcomes[order.Key()], p.Outcomes[order.Key()]
		if !p.header.Scored(first.At) || got.Withdrawn || want.Withdrawn {
			continue
		}
		overall.add(order.DurationS, got.Served, want.Served)
		nations[order.Nation].add(order.DurationS, got.Served, want.Served)
		if p.alone[order.Key()] {
			alone[order.Nation].add(order.DurationS, got.Served, want.Served)
		}
		hot.add(order.DurationS, got.Served && p.Hot[got.Satellite], want.Served && p.Hot[want.Satellite])
		if got.Served && want.Served {
			later = append(later, got.Start-want.Start)
		}
	}
	score := Score{Fill: Fill{Overall: overall.ratio(), Hot: hot.ratio()}, LaterS: median(later)}
	for nation, t := range alone {
		if t.orders > 0 {
			score.Alone = append(score.Alone, Alone{nation, p.header.SharePart(nation), t.orders, float64(t.servedS) / float64(t.askedS), t.ratio()})
		}
	}
	var judged []float64
	for _, nation := range nations {
		score.Nations = append(score.Nations, nation.ratio())
		if nation.referenceGrants >= leastGrantsToJudge {
			judged = append(judged, nation.ratio())
		}
	}
	score.Fill.WorstNation = score.Fill.Overall
	if len(judged) > 0 {
		score.Fill.WorstNation = slices.Min(judged)
	}
	return score
}

// findHot marks the 5% of satellites that the most scored orders name, and counts those orders.
func (p *Plan) findHot() {
	asked := make([]int, p.header.Satellites)
	for _, first := range p.orders {
		if satellite := first.Order.Satellite; satellite != nil && p.header.Scored(first.At) {
			asked[*satellite]++
		}
	}
	ranked := make([]int, len(asked))
	for satellite := range ranked {
		ranked[satellite] = satellite
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(asked[b], asked[a]) })
	p.Hot = make([]bool, len(asked))
	for _, satellite := range ranked[:(len(ranked)+19)/20] {
		p.Hot[satellite] = true
		p.HotOrders += asked[satellite]
	}
}

func median(values []int64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return float64(values[(len(values)-1)/2]+values[len(values)/2]) / 2
}
