package charter

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"sort"
)

// A Block is the seconds [Start, End) of a satellite, dealt to one nation.
type Block struct {
	Start, End int64
	Nation     int
}

// Share is a nation's part of a satellite's budget for an hour. It is
// rounded down, so the shares never sum to more than the budget.
func (c *Charter) Share(satellite, nation int, hour int64) Budget {
	budget, round := c.Satellites[satellite].Budget, c.dealt().rounds[satellite]
	weight := round.weight(nation, hour)
	return Budget{round.part(weight, budget.EnergyJ), round.part(weight, budget.StorageMB)}
}

// Weight is a nation's share of a satellite in an hour, for comparing with other nations'.
func (c *Charter) Weight(satellite, nation int, hour int64) int64 {
	return c.dealt().rounds[satellite].weight(nation, hour)
}

// PartOf is what a nation's share of one satellite in an hour comes to of any amount, rounded down.
func (c *Charter) PartOf(satellite, nation int, hour, whole int64) int64 {
	round := c.dealt().rounds[satellite]
	return round.part(round.weight(nation, hour), whole)
}

// UplinkPart is a nation's part of some bytes of a contact that starts at some time. It is guaranteed its PartOf
// them. A nation that joined later, or has given its share away, may have up to half of an equal part, out of what
// the others leave unused.
func (c *Charter) UplinkPart(satellite, nation int, start, bytes int64) int64 {
	round, least := c.dealt().rounds[satellite], bytes/int64(2*len(c.Nations))
	if first := round.periods[0].weights[nation]; first > 0 {
		least = min(least, round.part(first, bytes))
	}
	return max(least, round.part(round.weight(nation, start/hourS), bytes))
}

func (r *round) weight(nation int, hour int64) int64 {
	return r.periods[r.periodAt(hour)].weights[nation]
}

func (r *round) part(weight, whole int64) int64 {
	high, low := bits.Mul64(uint64(max(whole, 0)), uint64(weight))
	part, _ := bits.Div64(high, low, uint64(r.totalWeight))
	return int64(part)
}

// UplinkBytes is what a contact of some length can carry, for all owners together.
// An owner sizes its segment by its UplinkPart of this, and the station seals by the same.
func (c *Charter) UplinkBytes(lengthS int64) int64 { return lengthS * c.UplinkBitS / 8 }

// Deal yields, in order, the blocks that cover [from, to), clipped to it.
// Neighbouring blocks belong to different nations.
func (c *Charter) Deal(satellite int, from, to int64) iter.Seq[Block] {
	return func(yield func(Block) bool) { c.walk(satellite, everyNation, from, to, yield) }
}

// Dealt yields those of Deal's blocks that are one nation's. It doesn't
// allocate, and steps over other nations' blocks only where gifts count.
func (c *Charter) Dealt(satellite, nation int, from, to int64) iter.Seq[Block] {
	return func(yield func(Block) bool) { c.walk(satellite, nation, from, to, yield) }
}

const everyNation = -1

func (c *Charter) walk(satellite, nation int, from, to int64, yield func(Block) bool) {
	if from >= to {
		return
	}
	round := c.dealt().rounds[satellite]
	if len(round.periods) > 1 && to > round.periods[1].fromHour*hourS {
		round.walkGiven(satellite, nation, from, to, yield)
		return
	}
	blocks := round.blocks
	if nation != everyNation {
		blocks = round.byNation[nation]
	}
	if len(blocks) == 0 {
		return
	}
	if len(round.blocks) == 1 {
		yield(Block{from, to, blocks[0].Nation})
		return
	}
	into := round.into(satellite, from)
	next := sort.Search(len(blocks), func(i int) bool { return blocks[i].End > into })
	for origin := from - into; ; origin, next = origin+round.lengthS, 0 {
		for _, block := range blocks[next:] {
			start, end := origin+block.Start, origin+block.End
			if start >= to || !yield(Block{max(start, from), min(end, to), block.Nation}) {
				return
			}
		}
	}
}

// deal is what the shares come to, for each satellite. Founding ones of one kind and slew share a round.
type deal struct{ rounds []*round }

func (c *Charter) dealt() *deal {
	if d := c.deal.Load(); d != nil {
		return d
	}
	d := &deal{}
	shares := make([]int64, len(c.Nations))
	for i, nation := range c.Nations {
		shares[i] = nation.Share
	}
	laidOut := map[[2]int64]*round{}
	for i := range c.Satellites {
		usualS, leastS := c.Satellites[i].blockS()
		if own := c.Satellites[i].Shares; own != nil {
			own = append(slices.Clone(own), make([]int64, len(shares)-len(own))...)
			d.rounds = append(d.rounds, new(newRound(own, usualS, leastS)))
			continue
		}
		lengths := [2]int64{usualS, leastS}
		if laidOut[lengths] == nil {
			laidOut[lengths] = new(newRound(shares, usualS, leastS))
		}
		d.rounds = append(d.rounds, laidOut[lengths])
	}
	for i := range c.Gifts {
		d.give(&c.Gifts[i])
	}
	c.deal.Store(d)
	return d
}

// blockS is the usual length of a satellite's blocks, and the shortest that they get with many nations. Each must
// hold a slew and a typical order, or a nation that is cut off could place nothing.
func (s *Satellite) blockS() (usualS, leastS int64) {
	if s.Kind == Relay {
		return 60 + s.SlewS, 60 + s.SlewS
	}
	return 20 + s.SlewS, 10 + s.SlewS
}

// A round is the pattern of blocks that repeats for ever. Each nation's seconds
// in it are exactly in proportion to its first share.
type round struct {
	periods     []period // rising; only the first, unless there are gifts
	totalWeight int64

	lengthS  int64
	blocks   []Block // from second 0 of the round
	byNation [][]Block
}

// newRound lays out blocks of about usualS. With more than seven nations they are shorter, so
// that each nation's turn still comes as often, but none is ever shorter than leastS.
//
// A large share gets more blocks rather than longer ones. Longer ones would keep every other
// nation waiting through whole overflights.
func newRound(shares []int64, usualS, leastS int64) round {
	held := slices.DeleteFunc(slices.Clone(shares), func(share int64) bool { return share == 0 })
	nations := int64(len(held))
	blockS := max(leastS, min(usualS, usualS*7/nations))

	var unit, units int64
	for _, share := range shares {
		unit = gcd(unit, share)
	}
	for _, share := range shares {
		units += share / unit
	}
	unitS := max(ceilDiv(leastS, slices.Min(held)/unit), ceilDiv(blockS*nations, units))

	// A nation's turn i of n is due (i + 1/2) / n of the way through the round.
	type turn struct {
		nation        int
		i, n, lengthS int64
	}
	var turns []turn
	for nation, share := range shares {
		seconds := share / unit * unitS
		n := min(seconds, max(1, seconds/blockS))
		for i := range n {
			turns = append(turns, turn{nation, i, n, seconds*(i+1)/n - seconds*i/n})
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare((2*a.i+1)*b.n, (2*b.i+1)*a.n) })

	// Begin at a change of nation, so that no block straddles two rounds.
	last := turns[len(turns)-1].nation
	first := max(0, slices.IndexFunc(turns, func(t turn) bool { return t.nation != last }))

	r := round{periods: []period{firstPeriod(shares)}, totalWeight: units * unit * grain, byNation: make([][]Block, len(shares))}
	for _, t := range slices.Concat(turns[first:], turns[:first]) {
		if len(r.blocks) == 0 || r.blocks[len(r.blocks)-1].Nation != t.nation {
			r.blocks = append(r.blocks, Block{Start: r.lengthS, Nation: t.nation})
		}
		r.lengthS += t.lengthS
		r.blocks[len(r.blocks)-1].End = r.lengthS
	}
	for _, block := range r.blocks {
		r.byNation[block.Nation] = append(r.byNation[block.Nation], block)
	}
	return r
}

// into is how far into the round a satellite is at some time.
func (r *round) into(satellite int, at int64) int64 {
	return ((at-r.phase(satellite))%r.lengthS + r.lengthS) % r.lengthS
}

// phase spreads satellites over the round by the golden ratio, so that at any
// moment each nation holds about its share of any run of satellites.
func (r *round) phase(satellite int) int64 {
	phase, _ := bits.Mul64(uint64(satellite)*0x9E3779B97F4A7C15, uint64(r.lengthS))
	return int64(phase)
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func ceilDiv(a, b int64) int64 { return (a + b - 1) / b }
