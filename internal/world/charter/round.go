package charter

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
)

// A round is the pattern of blocks that repeats for ever. Each nation's seconds
// in it are exactly in proportion to its share.
type round struct {
	lengthS  int64
	leastS   int64   // no block is shorter
	blocks   []Block // from second 0 of the round
	byNation [][]Block
}

// blockLengths returns the usual and the least length of a satellite's blocks. They are longer by its slew: each must
// hold a slew and a typical order, or a nation that is cut off could place nothing.
func (s *Satellite) blockLengths() (usualS, leastS int64) {
	if s.Kind == Relay {
		return 60 + s.SlewS, 60 + s.SlewS
	}
	return 20 + s.SlewS, 10 + s.SlewS
}

// newRound lays out blocks of about usualS among the nations whose share isn't 0. With more than seven they are shorter,
// so that each nation's turn still comes as often, but none is ever shorter than leastS.
//
// A large share gets more blocks rather than longer ones. Longer ones would keep every other
// nation waiting through whole overflights.
func newRound(shares []int64, usualS, leastS int64) round {
	shares = reduced(shares)
	dealt := slices.DeleteFunc(slices.Clone(shares), func(share int64) bool { return share == 0 })
	nations, units := int64(len(dealt)), int64(0)
	for _, share := range dealt {
		units += share
	}
	blockS := max(leastS, min(usualS, usualS*7/nations))
	unitS := max(ceilDiv(leastS, slices.Min(dealt)), ceilDiv(blockS*nations, units))

	counts := make([]int64, len(shares))
	for nation, share := range shares {
		if share > 0 {
			counts[nation] = max(1, share*unitS/blockS)
		}
	}
	turns := interleave(counts)

	// Begin at a change of nation, so that no block straddles two rounds.
	last := turns[len(turns)-1].nation
	first := max(0, slices.IndexFunc(turns, func(t turn) bool { return t.nation != last }))

	r := round{leastS: leastS, byNation: make([][]Block, len(shares))}
	for _, t := range slices.Concat(turns[first:], turns[:first]) {
		if len(r.blocks) == 0 || r.blocks[len(r.blocks)-1].Nation != t.nation {
			r.blocks = append(r.blocks, Block{Start: r.lengthS, Nation: t.nation})
		}
		seconds := shares[t.nation] * unitS
		r.lengthS += seconds*(t.i+1)/t.n - seconds*t.i/t.n
		r.blocks[len(r.blocks)-1].End = r.lengthS
	}
	for _, block := range r.blocks {
		r.byNation[block.Nation] = append(r.byNation[block.Nation], block)
	}
	return r
}

// A turn is number i of a nation's n.
type turn struct {
	nation int
	i, n   int64
}

// interleave spreads out so many turns of each nation. Its turn i of n is due (i + 1/2) / n of the way through.
func interleave(counts []int64) (turns []turn) {
	for nation, n := range counts {
		for i := range n {
			turns = append(turns, turn{nation, i, n})
		}
	}
	slices.SortFunc(turns, func(a, b turn) int { return cmp.Or(cmp.Compare((2*a.i+1)*b.n, (2*b.i+1)*a.n), a.nation-b.nation) })
	return turns
}

// walk yields one nation's blocks in [from, to), or everyNation's, given a second at which the round begins.
// It reports whether yield took them all.
func (r *round) walk(nation int, begins, from, to int64, yield func(Block) bool) bool {
	if from >= to {
		return true
	}
	if len(r.blocks) == 1 {
		return yield(Block{from, to, r.blocks[0].Nation})
	}
	blocks := r.blocks
	if nation != everyNation {
		blocks = r.byNation[nation]
	}
	_, into := floorDivMod(from-begins, r.lengthS)
	for origin, next := from-into, firstAfter(blocks, into); ; origin, next = origin+r.lengthS, 0 {
		for _, block := range blocks[next:] {
			if origin+block.Start >= to {
				return true
			}
			if !yield(Block{max(origin+block.Start, from), min(origin+block.End, to), block.Nation}) {
				return false
			}
		}
	}
}

// firstAfter returns the index of the first block that ends after a second.
func firstAfter(blocks []Block, second int64) int {
	return sort.Search(len(blocks), func(i int) bool { return blocks[i].End > second })
}

// breakBy returns the last time up to a second at which a round that begins at 0 can be
// interrupted, and leave no block shorter than leastS.
func (r *round) breakBy(second int64) int64 {
	if len(r.blocks) <= 1 {
		return second
	}
	_, into := floorDivMod(second, r.lengthS)
	block := r.blocks[firstAfter(r.blocks, into)]
	return second - into + block.Start + (min(into, block.End-r.leastS)-block.Start)/r.leastS*r.leastS
}

// phase spreads satellites over the round, so that at any moment each nation holds about its share of any run of satellites.
func (r *round) phase(satellite int) int64 { return golden(int64(satellite), r.lengthS) }

// golden scatters whole numbers evenly over [0, limit), by steps of the golden ratio.
func golden(n, limit int64) int64 {
	scattered, _ := bits.Mul64(uint64(n)*0x9E3779B97F4A7C15, uint64(limit))
	return int64(scattered)
}

// reduced returns the least whole numbers that are in the same proportion as some shares.
func reduced(shares []int64) (least []int64) {
	var unit int64
	for _, share := range shares {
		unit = gcd(unit, share)
	}
	for _, share := range shares {
		least = append(least, share/unit)
	}
	return least
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func ceilDiv(a, b int64) int64 { return (a + b - 1) / b }
