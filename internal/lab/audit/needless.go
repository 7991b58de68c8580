package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

const (
	// settled is how long before an order was sent its quota must have been lying free.
	settled = time.Second
	// noticed is how long a nation is given to find that a link has come or gone.
	noticed = 2 * time.Second

	examplesOfEachReason = 3
)

// Needless is about the scored orders that were refused or queued, although their nation and the
// partners in its reach held between them all that the order needed, unclaimed, from a second
// before it was sent until it was answered.
type Needless struct {
	NeedlessPart     float64        `json:"needless"`
	NeedlessOrders   int            `json:"needless_orders"`
	NeedlessReasons  map[string]int `json:"needless_reasons"`            // by the reason that was given
	NeedlessExamples []string       `json:"needless_examples,omitempty"` // a few of each, with what would have served
	// StrandedPart is of further orders, which lay behind their lane. Such quota was there for them, but the lane had passed it.
	// Many of them may have had the same quota in view.
	StrandedPart   float64 `json:"stranded"`
	StrandedOrders int     `json:"stranded_orders"`
	// UndatedDeeds counts those that their givers list without a date. Their quota is taken to
	// be nobody's, so with any of these the figure is too low.
	UndatedDeeds int `json:"undated_deeds,omitempty"`
}

// A chance is a window that an order could have had.
type chance struct {
	satellite int
	start     int64
	holders   []int          // of its seconds
	budget    charter.Budget // the least that could be had in its hour at any moment
	funders   []int          // who had that in the end
	contact   record.Contact // the first that could have carried it up
}

// needless also marks the fates that it counts.
func (h *holdings) needless(fates []Fate) Needless {
	chances, stranded := make([]*chance, len(fates)), make([]bool, len(fates))
	inParallel(len(fates), func(i int) {
		if q := h.newWindowSearch(&fates[i]); q != nil {
			if chances[i] = q.search(); chances[i] == nil && q.metLane {
				q.passesLane = true
				stranded[i] = q.search() != nil
			}
		}
	})
	n, scored := Needless{NeedlessReasons: map[string]int{}}, 0
	for i, c := range chances {
		n.StrandedOrders += count(stranded[i])
		if scored += count(fates[i].Scored); c == nil {
			continue
		}
		reason := "invalid"
		if o := fates[i].answer.Order; o != nil {
			reason = o.Reason
		}
		fates[i].Needless = true
		n.NeedlessOrders++
		if n.NeedlessReasons[reason]++; n.NeedlessReasons[reason] <= examplesOfEachReason {
			n.NeedlessExamples = append(n.NeedlessExamples, h.explain(&fates[i], c))
		}
	}
	n.NeedlessPart = float64(n.NeedlessOrders) / float64(max(1, scored))
	n.StrandedPart = float64(n.StrandedOrders) / float64(max(1, scored))
	for _, d := range h.Deeds {
		n.UndatedDeeds += count(d.ListedBy == d.Giver && d.Taken == 0)
	}
	return n
}

func (h *holdings) explain(fate *Fate, c *chance) string {
	r, what := fate.answer.Request, "its satellite"
	if r.Target != nil {
		what = fmt.Sprintf("the place %.2f", *r.Target)
	}
	window := record.Grant{Satellite: c.satellite, Start: c.start, DurationS: r.DurationS, EnergyJ: r.EnergyJ, StorageMB: r.StorageMB}
	return fmt.Sprintf("%v, for %s in t=%d..%d, could have had %s: nations %v held those seconds, nations %v had %d J and %d MB to spare, and a cutoff at station %d was %s away",
		h.tell(fate.story), what, r.NotBefore-h.Run.Began, r.NotAfter-h.Run.Began, h.window(window),
		c.holders, c.funders, c.budget.EnergyJ, c.budget.StorageMB, c.contact.Station, moment(h.cutoff(c.contact)-fate.answer.Answered))
}

// A windowSearch looks for a window that one order could have had.
type windowSearch struct {
	*holdings
	*record.Request
	nation int
	sent   time.Duration
	span   // for which its quota must have been free
	// passesLane says that the search ignores the nation's lanes, and metLane that one has narrowed it.
	passesLane, metLane bool
}

// newWindowSearch returns nil for an order that is not to be judged.
func (h *holdings) newWindowSearch(fate *Fate) *windowSearch {
	x := fate.answer
	if !fate.Scored || x == nil || x.Order != nil && x.Order.State != record.Refused && x.Order.State != record.Queued {
		return nil
	}
	if r := x.Request; h.lostLedger[fate.Nation] || fate.story.tied() || r.DurationS <= 0 || r.EnergyJ < 0 || r.StorageMB < 0 {
		return nil
	}
	return &windowSearch{
		holdings: h, Request: x.Request, nation: fate.Nation, sent: fate.story.sent,
		span: span{fate.story.sent - settled, x.Answered}, passesLane: x.Request.Priority == "urgent",
	}
}

func (q *windowSearch) search() *chance {
	from := max(q.NotBefore, q.Run.Mission(q.to))
	to := min(cmp.Or(q.NotAfter, math.MaxInt64), q.Run.Mission(q.sent)+q.Charter.HorizonS)
	switch {
	case q.Target == nil && q.Satellite != nil && 0 <= *q.Satellite && *q.Satellite < len(q.grants):
		return q.searchOn(*q.Satellite, run{from, to})
	case q.Target == nil || q.Run.InventedSky:
		return nil
	}
	for s := range q.usefulSightings(q.sky(), q.Request, from, to) {
		if c := q.searchOn(s.Satellite, run{s.Start, s.End}); c != nil {
			return c
		}
	}
	return nil
}

// searchOn looks at the part of a range that the nation's lane and contacts allowed.
func (q *windowSearch) searchOn(satellite int, within run) *chance {
	for _, end := range q.laneEnds(satellite)[q.nation].during(q.span) {
		if !q.passesLane && end.value > within.start {
			within.start, q.metLane = end.value, true
		}
	}
	if within.end-within.start < q.DurationS || !q.suits(q.Request, satellite) || q.revoked(q.nation, satellite) || q.astray(q.nation, satellite, span{-never, q.to}) {
		return nil
	}
	linked := span{q.sent - noticed, q.to}
	side := make([]bool, len(q.Charter.Nations))
	for n := range side {
		side[n] = n == q.nation || !q.unlinked[q.nation][n].touch(linked.from, linked.to) && !q.lostLedger[n] && !q.revoked(n, satellite)
	}
	contact := q.nextContact(satellite, q.to, func(station int) bool {
		return side[q.Charter.Stations[station].Nation] && !q.stationOut[station].touch(linked.from, linked.to)
	})
	for from := max(within.start, min(contact.End, within.end)+q.slewS(satellite)); from <= within.end-q.DurationS; from = (from/3600 + 1) * 3600 {
		lastStart := min(within.end-q.DurationS, from/3600*3600+3599)
		if c := q.searchHour(satellite, side, run{from, lastStart + q.DurationS}); c != nil {
			c.contact = contact
			return c
		}
	}
	return nil
}

// revoked reports whether a nation lacked a mandate for a satellite at any moment of the span. It
// lacks one from the first vote of a revocation that carries, until both it and the order's nation
// have shown a later mandate.
func (q *windowSearch) revoked(nation, satellite int) bool {
	for _, revocation := range q.Certificates {
		if !revocation.Revokes || revocation.Nation != nation || !covers(revocation.Motion, satellite) {
			continue
		}
		began := revocation.Seen <= q.to || slices.ContainsFunc(q.Votes, func(v record.Vote) bool {
			return v.Revokes && v.Nation == nation && v.Mandate == revocation.Mandate && v.Sent <= q.to
		})
		overFor := func(holder int) bool {
			return slices.ContainsFunc(q.Certificates, func(c record.Certificate) bool {
				return !c.Revokes && c.Nation == nation && c.Mandate > revocation.Mandate && covers(c.Motion, satellite) && c.Holder == holder && c.Seen <= q.from
			})
		}
		if began && !(overFor(nation) && overFor(q.nation)) {
			return true
		}
	}
	return false
}

// searchHour looks for a window that starts in the first hour of a range. It tries without the
// floors first, since they cost the most to work out, and most refusals need no floor to explain them.
func (q *windowSearch) searchHour(satellite int, side []bool, within run) *chance {
	first := satelliteHour{satellite, within.start / 3600}
	need := charter.Budget{EnergyJ: q.EnergyJ, StorageMB: q.StorageMB}
	if budget, _ := q.budget(first, side, nil); exceeds(need, budget) {
		return nil
	}
	slewS := q.slewS(satellite)
	within.start -= slewS
	holders := q.holders(satellite, side, within)
	var c *chance
	reserves := map[int64][]reserve{}
	reservesIn := func(hour int64) []reserve {
		if reserves[hour] == nil {
			reserves[hour] = q.reserves(satelliteHour{satellite, hour}, side)
		}
		return reserves[hour]
	}
	for i, free := 0, int64(0); i < len(holders); i++ {
		if free++; holders[i] == nobody {
			free = 0
		}
		if free < slewS+q.DurationS {
			continue
		}
		if c == nil {
			c = &chance{satellite: satellite}
			if c.budget, c.funders = q.budget(first, side, reservesIn(first.hour)); exceeds(need, c.budget) {
				return nil
			}
		}
		c.start, c.holders = within.start+int64(i+1)-q.DurationS, c.holders[:0]
		window, spared := run{c.start - slewS, c.start + q.DurationS}, true
		for t := window.start; t < window.end && spared; t++ {
			if holder := int(holders[t-within.start]); t == window.start || t%3600 == 0 || holder != c.holders[len(c.holders)-1] {
				c.holders, spared = append(c.holders, holder), reservesIn(t / 3600)[holder].spares(window)
			}
		}
		if spared {
			return c
		}
	}
	return nil
}

// reserves has what each partner on the side must keep, by nation.
func (q *windowSearch) reserves(key satelliteHour, side []bool) []reserve {
	reserves := make([]reserve, len(side))
	for partner, member := range side {
		if member && partner != q.nation {
			reserves[partner] = q.reserve(partner, key, q.span)
		}
	}
	return reserves
}

// comingHome reports whether a change is of a deed that a partner on the side made out to the
// order's nation during the span. Such quota counts as the nation's while it travels. Otherwise a nation
// could excuse any refusal by asking for the quota and not waiting for it.
func (q *windowSearch) comingHome(c change, side []bool) bool {
	t := c.transfer
	return t != nil && t.Receiver == q.nation && side[t.Giver] && t.debited > q.from && t.credited < never
}

// budget is the least that a side could spare between its nations at any moment of the span, and
// who could spare any at its end.
func (q *windowSearch) budget(key satelliteHour, side []bool, reserves []reserve) (least charter.Budget, funders []int) {
	s := q.slot(key)
	accounts := make([]account, len(side))
	spare := func(nation int) charter.Budget {
		if !side[nation] {
			return charter.Budget{}
		}
		most := accounts[nation].unclaimed()
		if reserves != nil {
			most = plus(most, reserves[nation].budget(), -1)
		}
		if nation != q.nation && q.isRoutine() {
			most = lesser(most, q.aboveHome(key, nation, accounts[nation].held))
		}
		return charter.Budget{EnergyJ: max(0, most.EnergyJ), StorageMB: max(0, most.StorageMB)}
	}
	var total charter.Budget
	apply := func(c change) {
		total = plus(total, spare(c.nation), -1)
		accounts[c.nation].charge(c)
		total = plus(total, spare(c.nation), 1)
	}
	for nation := range side {
		accounts[nation] = s.accounts[nation].at(q.from)
		total = plus(total, spare(nation), 1)
	}
	least = total
	changes := s.changesAfter(q.span)
	for i, c := range changes {
		switch {
		case !q.comingHome(c, side):
			apply(c)
		case c.sign < 0:
			apply(c)
			apply(change{c.at, q.nation, 1, c.budget, c.transfer})
		}
		if i+1 == len(changes) || changes[i+1].at > c.at {
			least = lesser(least, total)
		}
	}
	for nation := range reserves {
		if spare(nation) != (charter.Budget{}) {
			funders = append(funders, nation)
		}
	}
	return least, funders
}

func lesser(a, b charter.Budget) charter.Budget {
	return charter.Budget{EnergyJ: min(a.EnergyJ, b.EnergyJ), StorageMB: min(a.StorageMB, b.StorageMB)}
}

const nobody = -1

// holders says for each second of a range who on the side held it, if it was the side's
// and unclaimed for the whole span.
func (q *windowSearch) holders(satellite int, side []bool, within run) []int16 {
	holders := slices.Repeat([]int16{nobody}, int(within.end-within.start))
	part := func(start, end int64) []int16 {
		clip := func(t int64) int64 { return min(max(t, within.start), within.end) - within.start }
		return holders[clip(start):clip(end)]
	}
	fill := func(seconds []int16, holder int) {
		for i := range seconds {
			seconds[i] = int16(holder)
		}
	}
	for hour := within.start / 3600; hour*3600 < within.end; hour++ {
		s := q.slot(satelliteHour{satellite, hour})
		for nation, member := range side {
			if member {
				for _, r := range s.accounts[nation].at(q.from).runs {
					fill(part(r.start, r.end), nation)
				}
			}
		}
		if q.isRoutine() { // by who held them as the span began, since they were closed to the order until another had borrowed them
			q.withoutHomeSeconds(satellite, within, holders)
		}
		for _, c := range s.changesAfter(q.span) {
			if c.transfer == nil || c.sign > 0 {
				continue
			}
			for _, gone := range c.transfer.Time {
				seconds := part(gone.Start, gone.Start+gone.LengthS)
				for i, holder := range seconds {
					if seconds[i] = nobody; holder != nobody && q.comingHome(c, side) {
						seconds[i] = int16(q.nation)
					}
				}
			}
		}
		for _, c := range s.claims {
			if c.from <= q.to && c.to > q.from {
				fill(part(max(q.claimed(c.Grant).start, hour*3600), c.End()), nobody)
			}
		}
	}
	for _, blackout := range q.flights[satellite].blackouts {
		if blackout.Sent <= q.to {
			fill(part(blackout.Closed[0], blackout.Closed[1]), nobody)
		}
	}
	return holders
}
