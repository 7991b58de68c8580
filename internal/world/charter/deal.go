package charter

import (
	"iter"
	"sync/atomic"
)

// A Block is the seconds [Start, End) of a satellite, dealt to one nation.
type Block struct {
	Start, End int64
	Nation     int
}

// DealtBudget is what a nation is dealt of one hour's energy and storage. An hour is a time divided by 3600.
// Each nation's is rounded down, so they never sum to more than the satellite's budget.
func (c *Charter) DealtBudget(satellite, nation int, hour int64) Budget {
	model := &c.Satellites[satellite]
	if rotation := c.pattern(model).rotation; rotation != nil {
		return rotation.budget(model.Budget, satellite, nation, hour)
	}
	return c.Share(satellite, nation)
}

// Share is a nation's part of a satellite's budget in the average hour. With Pieces the hours
// differ, so whatever decides who holds what must go by DealtBudget.
func (c *Charter) Share(satellite, nation int) Budget {
	budget, share, total := c.Satellites[satellite].Budget, c.Nations[nation].Share, c.dealt().totalShares
	return Budget{budget.EnergyJ * share / total, budget.StorageMB * share / total}
}

// Part is what a nation is sure of among some bytes of a contact's uplink, rounded down.
func (c *Charter) Part(nation int, bytes int64) int64 {
	d := c.dealt()
	weight, total := d.uplinkWeights[nation], d.totalUplinkWeight
	return bytes/total*weight + bytes%total*weight/total // since bytes*weight may overflow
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
	if p := c.pattern(&c.Satellites[satellite]); p.rotation != nil {
		p.rotation.walk(satellite, nation, from, to, yield)
	} else {
		p.round.walk(nation, p.round.phase(satellite), from, to, yield)
	}
}

// deal is what the shares come to.
type deal struct {
	shares, uplinkWeights          []int64
	totalShares, totalUplinkWeight int64
	patterns                       [2][maxSlewS + 1]atomic.Pointer[pattern] // by kind and slew, once needed
}

// A pattern says how a satellite is dealt: by a rotation if it has one, and otherwise by a round.
type pattern struct {
	rotation *rotation
	round    round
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
	d.uplinkWeights, d.totalUplinkWeight = uplinkWeights(c.SmallShares, d.shares, d.totalShares)
	c.deal.Store(d)
	return d
}

func (c *Charter) pattern(s *Satellite) *pattern {
	d := c.dealt()
	kept := &d.patterns[s.Kind][s.SlewS]
	if p := kept.Load(); p != nil {
		return p
	}
	p := new(pattern)
	if c.SmallShares == Pieces {
		p.rotation = newRotation(d, s)
	}
	if p.rotation == nil {
		usualS, leastS := s.blockLengths()
		p.round = newRound(d.shares, usualS, leastS)
	}
	kept.Store(p)
	return p
}

// forgetDerived has the deal and the fingerprint worked out afresh.
func (c *Charter) forgetDerived() {
	c.deal.Store(nil)
	c.fingerprint.Store(nil)
}
