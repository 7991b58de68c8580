package charter

import "slices"

const hourS = 3600

// A rotation deals a satellite on which some shares are small, under Pieces.
//
// A piece is pieceS seconds of one hour, with the same part of that hour's energy and storage. Each hour has as
// many pieces as the small shares together have come to since the last, and the small nations take them in turn.
// The other nations divide the rest of the hour's budget by their shares. Their round of blocks runs on a clock of
// its own, which stands still during pieces, so their seconds too stay exactly in proportion.
//
// Each satellite is one hour further on in the rotation than the one before. A nation's pieces are therefore
// spread as evenly over a run of satellites in one hour as over a run of hours on one satellite.
type rotation struct {
	pieceS  int64   // divides an hour, so that an hour's pieces always fit in it
	blockS  int64   // a piece's seconds come in blocks of this length, spread over the hour
	takers  []uint8 // the nation that takes each piece, repeating
	weights []int64 // by nation: its share, or 0 if that is small
	others  round   // of the nations that have a weight, if any has

	smallShares, totalShares int64
}

// newRotation returns nil if no share is small.
func newRotation(d *deal, s *Satellite) *rotation {
	r := &rotation{weights: slices.Clone(d.shares), totalShares: d.totalShares}
	smalls := make([]int64, len(d.shares))
	for nation, share := range d.shares {
		if small(s.Kind, share, d.totalShares) {
			smalls[nation], r.weights[nation], r.smallShares = share, 0, r.smallShares+share
		}
	}
	if r.smallShares == 0 {
		return nil
	}
	for _, t := range interleave(reduced(smalls)) {
		r.takers = append(r.takers, uint8(t.nation))
	}
	usualS, leastS := s.blockLengths()
	if r.smallShares < r.totalShares {
		r.others = newRound(r.weights, usualS, leastS)
	}

	// On the reference fleet an imager's piece pays for 42 s of work, of which everyday orders of any one length use
	// 95%. Its short blocks meet more overflights. A relay's pays for 120 s, and is one block, since its orders are long.
	r.pieceS, r.blockS = 120, usualS
	if s.Kind == Relay {
		r.pieceS, r.blockS = 150, 120+s.SlewS
	}
	r.pieceS = divisorFrom(hourS, max(r.pieceS, r.blockS))
	r.blockS = divisorFrom(r.pieceS, r.blockS)
	return r
}

// divisorFrom returns the first divisor of whole that is least or more.
func divisorFrom(whole, least int64) int64 {
	for whole%least != 0 {
		least++
	}
	return least
}

// pieces returns the number of the first piece of a satellite's hour, and how many that hour has.
func (r *rotation) pieces(satellite int, hour int64) (first, count int64) {
	// So many hours have exactly so many pieces. Taking out whole periods keeps the products small.
	hours, pieces := r.pieceS*r.totalShares, hourS*r.smallShares
	periods, into := floorDivMod(hour+int64(satellite), hours)
	before := into * pieces / hours
	return periods*pieces + before, (into+1)*pieces/hours - before
}

func (r *rotation) taker(piece int64) int {
	_, turn := floorDivMod(piece, int64(len(r.takers)))
	return int(r.takers[turn])
}

// taken is how many of some pieces are one nation's.
func (r *rotation) taken(nation int, first, count int64) (taken int64) {
	for i := range count {
		if r.taker(first+i) == nation {
			taken++
		}
	}
	return taken
}

func (r *rotation) budget(whole Budget, satellite, nation int, hour int64) Budget {
	first, count := r.pieces(satellite, hour)
	piece := Budget{whole.EnergyJ * r.pieceS / hourS, whole.StorageMB * r.pieceS / hourS}
	weight, weights := r.weights[nation], r.totalShares-r.smallShares
	if weight == 0 {
		taken := r.taken(nation, first, count)
		return Budget{taken * piece.EnergyJ, taken * piece.StorageMB}
	}
	return Budget{(whole.EnergyJ - count*piece.EnergyJ) * weight / weights, (whole.StorageMB - count*piece.StorageMB) * weight / weights}
}

// walk is Charter.walk for a satellite with a rotation.
func (r *rotation) walk(satellite, nation int, from, to int64, yield func(Block) bool) {
	var held Block // kept back, since the next block may continue it
	stopped := false
	add := func(b Block) bool {
		switch b.Start, b.End = max(b.Start, from), min(b.End, to); {
		case b.Start >= b.End:
		case b.Start == held.End && b.Nation == held.Nation:
			held.End = b.End
		default:
			stopped, held = held.Start < held.End && !yield(held), b
		}
		return !stopped && b.End < to
	}
	hour, _ := floorDivMod(from, hourS)
	for hour*hourS < to && r.walkHour(satellite, nation, hour, add) {
		hour++
	}
	if !stopped && held.Start < held.End {
		yield(held)
	}
}

// walkHour adds an hour's blocks in order, for as long as add returns true, and reports whether it always did.
func (r *rotation) walkHour(satellite, nation int, hour int64, add func(Block) bool) bool {
	first, count := r.pieces(satellite, hour)
	inRound := nation == everyNation || r.weights[nation] > 0
	if !inRound && r.taken(nation, first, count) == 0 {
		return true
	}
	// By the round's clock, which is behindS behind, the hour starts at start and lasts for restS.
	behindS := first*r.pieceS + r.others.phase(satellite)
	start, restS := hour*hourS-behindS, hourS-count*r.pieceS
	at := start
	runRoundTo := func(end int64) bool {
		from := at
		at = end
		return !inRound || r.others.walk(nation, behindS, from+behindS, end+behindS, add)
	}

	// The pieces' blocks come at even steps. A lot shifts them, or a nation might always get the same minutes of its hours.
	blocks, step := count*r.pieceS/r.blockS, hour+int64(satellite)
	lot := golden(step*step, count*hourS)
	for i := range blocks {
		if !runRoundTo(max(at, r.others.breakBy(start+(i*hourS+lot%hourS)*restS/(blocks*hourS)))) {
			return false
		}
		block := Block{at + behindS, at + behindS + r.blockS, r.taker(first + (i+lot/hourS)%count)}
		if behindS += r.blockS; (nation == everyNation || nation == block.Nation) && !add(block) {
			return false
		}
	}
	return runRoundTo(start + restS)
}

// floorDivMod rounds down, so the remainder is never negative.
func floorDivMod(a, b int64) (quotient, remainder int64) {
	if quotient, remainder = a/b, a%b; remainder < 0 {
		return quotient - 1, remainder + b
	}
	return quotient, remainder
}
