package charter

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
)

// A Block is the seconds [Start, End) of a satellite, dealt to one nation.
type Block struct {
	Start, End int64
	Nation     int
}

// Share is a nation's part of a satellite's budget for each hour. It is
// rounded down, so the shares never sum to more than the budget.
func (c *Charter) Share(satellite, nation int) Budget {
	budget := c.Satellites[satellite].Budget
	return Budget{c.Part(nation, budget.EnergyJ), c.Part(nation, budget.StorageMB)}
}

// Part is what a nation's share comes to of any amount, rounded down.
func (c *Charter) Part(nation int, whole int64) int64 {
	return whole * c.Nations[nation].Share / c.dealt().totalShares
}

// UplinkBytes is what a contact of some length can carry, for all owners together.
// An owner sizes its segment by its Part of this, and the station seals by the same.
func (c *Charter) UplinkBytes(lengthS int64) int64 {
	return (lengthS - SignOffS(lengthS)) * c.UplinkBitS / 8
}

// SignOffS is the most by which a satellite stops listening before the end of a contact of some
// length. At real speed it needs only a few of those seconds, and the rest are slack for making the link.
func SignOffS(lengthS int64) int64 { return lengthS / 8 }

// Deal yields, in order, the blocks that cover [from, to), clipped to it.
// Neighbouring blocks belong to different nations.
func (c *Charter) Deal(satellite int, from, to int64) iter.Seq[Block] {
	return func(yield func(Block) bool) { c.walk(satellite, everyNation, from, to, yield) }
}

// Dealt yields those of Deal's blocks that are one nation's. It doesn't
// allocate, and doesn't step over other nations' blocks.
func (c *Charter) Dealt(satellite, nation int, from, to int64) iter.Seq[Block] {
	return func(yield func(Block) bool) { c.walk(satellite, nation, from, to, yield) }
}

const everyNation = -1

func (c *Charter) walk(satellite, nation int, from, to int64, yield func(Block) bool) {
	if from >= to {
		return
	}
	if len(c.Nations) == 1 {
		yield(Block{Start: from, End: to})
		return
	}
	round := c.dealt().round(&c.Satellites[satellite])
	blocks := round.blocks
	if nation != everyNation {
		blocks = round.byNation[nation]
	}
	into := ((from-round.phase(satellite))%round.lengthS + round.lengthS) % round.lengthS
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

// deal is what the shares come to.
type deal struct {
	shares      []int64
	totalShares int64
	rounds      [2][maxSlewS + 1]atomic.Pointer[round] // by kind and slew, once needed
}

func (c *Charter) dealt() *deal {
	if d := c.deal.Load(); d != nil {
		return d
	}
	d := &deal{}
	for _, nation := range c.Nations {
		d.shares = append(d.shares, nation.Share)
		d.totalShares += nation.Share
	}
	c.deal.Store(d)
	return d
}

// round returns a satellite's pattern of blocks. They are longer by its slew: each must hold a slew and a typical
// order, or a nation that is cut off could place nothing.
func (d *deal) round(s *Satellite) *round {
	kept := &d.rounds[s.Kind][s.SlewS]
	if r := kept.Load(); r != nil {
		return r
	}
	usualS, leastS := int64(20), int64(10)
	if s.Kind == Relay {
		usualS, leastS = 60, 60
	}
	kept.Store(new(newRound(d.shares, usualS+s.SlewS, leastS+s.SlewS)))
	return kept.Load()
}

// A round is the pattern of blocks that repeats for ever. Each nation's seconds
// in it are exactly in proportion to its share.
type round struct {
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
	nations := int64(len(shares))
	blockS := max(leastS, min(usualS, usualS*7/nations))

	var unit, units int64
	for _, share := range shares {
		unit = gcd(unit, share)
	}
	for _, share := range shares {
		units += share / unit
	}
	unitS := max(ceilDiv(leastS, slices.Min(shares)/unit), ceilDiv(blockS*nations, units))

	// A nation's turn i of n is due (i + 1/2) / n of the way through the round.
	type turn struct {
		nation        int
		i, n, lengthS int64
	}
	var turns []turn
	for nation, share := range shares {
		seconds := share / unit * unitS
		n := max(1, seconds/blockS)
		for i := range n {
			turns = append(turns, turn{nation, i, n, seconds*(i+1)/n - seconds*i/n})
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare((2*a.i+1)*b.n, (2*b.i+1)*a.n) })

	// Begin at a change of nation, so that no block straddles two rounds.
	last := turns[len(turns)-1].nation
	first := max(0, slices.IndexFunc(turns, func(t turn) bool { return t.nation != last }))

	r := round{byNation: make([][]Block, nations)}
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
