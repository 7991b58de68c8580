package charter

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"
)

// A gift changes the deal from some hour on. To work it out, picture a satellite's first shares laid end to end on a
// number line. Each block of seconds is mapped to one point within its first holder's part. A gift hands over a
// stretch of that line: the blocks whose points lie in it, and the same fraction of each budget. So blocks stay
// whole, and no third nation's quota moves.

const (
	hourS = 3600
	// grain is the length on the line of a share of 1.
	grain = 100_000
	// lastGiftHour falls in the year 9999.
	lastGiftHour = 70_389_000
)

// ErrNotHeld means that a gift is of more than its giver can give for good.
var ErrNotHeld = errors.New("the giver does not hold that share")

// A Gift moves a part of one nation's share to another, for good.
type Gift struct {
	Giver, Receiver int
	Satellites      []int // rising; none means all that the charter had then
	Percent         int64 // of what the giver holds of each
	FromHour        int64

	Edition int // the one that it made; AddGift sets it
	fleet   int // how many satellites that had
}

// Covers reports whether a gift applies to a satellite. The gift must come from a charter's Gifts.
func (g *Gift) Covers(satellite int) bool {
	_, named := slices.BinarySearch(g.Satellites, satellite)
	return named || len(g.Satellites) == 0 && satellite < g.fleet
}

// CountsIn reports whether such a gift applies to one hour of a satellite.
func (g *Gift) CountsIn(satellite int, hour int64) bool {
	return g.FromHour <= hour && g.Covers(satellite)
}

func (g *Gift) involves(nation int) bool { return g.Giver == nation || g.Receiver == nation }

// GiftsOf counts the gifts that a nation has given or received.
func (c *Charter) GiftsOf(nation int) (count int) {
	for i := range c.Gifts {
		if c.Gifts[i].involves(nation) {
			count++
		}
	}
	return count
}

// GiftEdition returns the last edition that changed a satellite's deal for some hour, or 0.
func (c *Charter) GiftEdition(satellite int, hour int64) uint32 {
	for i := len(c.Gifts) - 1; i >= 0; i-- {
		if c.Gifts[i].CountsIn(satellite, hour) {
			return uint32(c.Gifts[i].Edition)
		}
	}
	return 0
}

// AddGift changes the deal of an edition that is being made. See Amended.
func (c *Charter) AddGift(g Gift) error {
	const where = "the gift"
	p := new(problems)
	p.within(where, "the giver", int64(g.Giver), 0, int64(len(c.Nations))-1)
	p.within(where, "the receiver", int64(g.Receiver), 0, int64(len(c.Nations))-1)
	p.within(where, "the percentage of the giver's share", g.Percent, 1, 100)
	p.within(where, "the first hour", g.FromHour, 1, lastGiftHour)
	if g.Giver == g.Receiver {
		p.add(where, "its receiver must be another nation")
	}
	for i, satellite := range g.Satellites {
		if satellite < 0 || satellite >= len(c.Satellites) || i > 0 && satellite <= g.Satellites[i-1] {
			p.add(where, "it must name satellites of the charter, once each and in order")
			break
		}
	}
	if err := p.err(); err != nil {
		return err
	}
	g.Edition, g.fleet = c.Edition()+1, len(c.Satellites)
	if err := c.checkHeld(&g); err != nil {
		return err
	}
	c.Gifts = append(c.Gifts, g)
	c.deal.Store(nil)
	return nil
}

// checkHeld returns an error unless the giver has something to give, and holds the same share in all hours from the
// gift's first.
func (c *Charter) checkHeld(g *Gift) error {
	name, some := c.Nations[g.Giver].Name, false
	for satellite := range c.Satellites {
		if !g.Covers(satellite) {
			continue
		}
		for i := range c.Gifts {
			if earlier := &c.Gifts[i]; earlier.FromHour > g.FromHour && earlier.involves(g.Giver) && earlier.Covers(satellite) {
				return fmt.Errorf("%w: another gift changes %s's share of %s at %s; give from then or later", ErrNotHeld,
					name, c.Satellites[satellite].Name, time.Unix(earlier.FromHour*hourS, 0).UTC().Format(time.RFC3339))
			}
		}
		held := c.Weight(satellite, g.Giver, g.FromHour)*g.Percent/100 > 0
		if some = some || held; !held && len(g.Satellites) > 0 {
			return fmt.Errorf("%w: %s has none of %s by then", ErrNotHeld, name, c.Satellites[satellite].Name)
		}
	}
	if !some {
		return fmt.Errorf("%w: %s has none of any satellite by then", ErrNotHeld, name)
	}
	return nil
}

// A period is how the line is shared out from some hour until the next period.
type period struct {
	fromHour  int64
	stretches []stretch // end to end
	weights   []int64   // the length of each nation's stretches together
}

type stretch struct {
	end    int64
	holder int
}

func firstPeriod(shares []int64) period {
	p, end := period{fromHour: math.MinInt64 / hourS}, int64(0)
	for nation, share := range shares {
		end += share * grain
		p.stretches, p.weights = append(p.stretches, stretch{end, nation}), append(p.weights, share*grain)
	}
	return p
}

// after returns the period with the last of the giver's stretches handed over.
func (p period) after(g *Gift) period {
	left := p.weights[g.Giver] * g.Percent / 100
	p.stretches, p.weights = slices.Clone(p.stretches), slices.Clone(p.weights)
	p.weights[g.Giver] -= left
	p.weights[g.Receiver] += left
	for i := len(p.stretches) - 1; left > 0; i-- {
		s, start := p.stretches[i], int64(0)
		if s.holder != g.Giver {
			continue
		}
		if i > 0 {
			start = p.stretches[i-1].end
		}
		if p.stretches[i].holder = g.Receiver; s.end-start > left {
			p.stretches = slices.Insert(p.stretches, i, stretch{s.end - left, g.Giver})
		}
		left -= s.end - start
	}
	return p
}

func (r *round) periodAt(hour int64) int {
	i := len(r.periods) - 1
	for i > 0 && r.periods[i].fromHour > hour {
		i--
	}
	return i
}

// after returns the round with a gift in all periods from its hour on.
func (r round) after(g *Gift) *round {
	first := r.periodAt(g.FromHour)
	if r.periods = slices.Clone(r.periods); r.periods[first].fromHour < g.FromHour {
		first++
		r.periods = slices.Insert(r.periods, first, r.periods[first-1])
		r.periods[first].fromHour = g.FromHour
	}
	for i := first; i < len(r.periods); i++ {
		r.periods[i] = r.periods[i].after(g)
	}
	return &r
}

// give applies a gift. Satellites that had the same round before it have the same one after.
func (d *deal) give(g *Gift) {
	changed := map[*round]*round{}
	for satellite, r := range d.rounds {
		if !g.Covers(satellite) {
			continue
		}
		if changed[r] == nil {
			changed[r] = r.after(g)
		}
		d.rounds[satellite] = changed[r]
	}
}

// point is where on the line a block lies, in the round with some number. A nation's successive blocks step through
// its part by the golden ratio, so in every hour any stretch gets its fair number of blocks, give or take one or two.
// Satellites are offset by the root of two, so that they don't all change hands together.
func (r *round) point(satellite int, number int64, block Block) int64 {
	own := r.byNation[block.Nation]
	nth := number*int64(len(own)) + int64(sort.Search(len(own), func(i int) bool { return own[i].Start >= block.Start }))
	first := &r.periods[0]
	back, _ := bits.Mul64(uint64(nth)*0x9E3779B97F4A7C15+uint64(satellite)*0x6A09E667F3BCC909, uint64(first.weights[block.Nation]))
	return first.stretches[block.Nation].end - 1 - int64(back)
}

// walkGiven is walk for a span in which gifts count.
func (r *round) walkGiven(satellite, nation int, from, to int64, yield func(Block) bool) {
	// It holds each block back until it has seen that the next is another nation's.
	held := Block{from, from, everyNation}
	flush := func() bool {
		return held.Start == held.End || nation != everyNation && nation != held.Nation || yield(held)
	}
	for held.End < to {
		at := held.End
		into := r.into(satellite, at)
		block := r.blocks[sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].End > into })]
		end, i := min(at-into+block.End, to), r.periodAt(at/hourS)
		if i+1 < len(r.periods) {
			end = min(end, r.periods[i+1].fromHour*hourS)
		}
		line, point := r.periods[i].stretches, r.point(satellite, (at-into)/r.lengthS, block)
		if holder := line[sort.Search(len(line), func(i int) bool { return line[i].end > point })].holder; holder != held.Nation {
			if !flush() {
				return
			}
			held = Block{at, at, holder}
		}
		held.End = end
	}
	flush()
}
