package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

const (
	// ForecastS is how far the forecast looks back. It expects the orders granted in that time to come again.
	ForecastS = 600
	// With fewer than minRecent recent orders on a satellite, no more are expected.
	minRecent = 4
)

// A Forecast predicts a nation's next orders from its latest grants. It is kept only in memory: if it is lost, a few
// orders wait for a loan that would have come ahead.
type Forecast struct {
	recent map[int][]grant // by satellite, oldest first
	needs  needCache
}

type grant struct {
	at int64
	ledger.Demand
}

// Observe notes a grant.
func (f *Forecast) Observe(now int64, d ledger.Demand) {
	const most = 1024 // a few hours of a satellite
	if f.recent == nil {
		f.recent = map[int][]grant{}
	}
	recent := f.since(d.Satellite, now)
	f.recent[d.Satellite] = append(recent[max(0, len(recent)-most):], grant{now, d})
}

func (f *Forecast) since(satellite int, now int64) []grant {
	recent := f.recent[satellite]
	for len(recent) > 0 && (recent[0].at+ForecastS < now || recent[0].at > now) { // the time may have been set back
		recent = recent[1:]
	}
	return recent
}

// Recent is how many grants Ahead may replay for a satellite.
func (f *Forecast) Recent(satellite int) int { return len(f.recent[satellite]) }

// expected returns the orders to expect on a satellite, the likeliest first.
func (f *Forecast) expected(l *ledger.Ledger, satellite int) (orders []ledger.Demand) {
	recent := f.since(satellite, l.Now())
	if len(recent) < minRecent {
		return nil
	}
	from := max(l.EarliestAfterLoan(satellite), l.LaneEnd(satellite))
	sharing := map[int64]int{}
	for _, g := range recent {
		sharing[g.Range.End]++
	}
	for _, g := range slices.Backward(recent) {
		d := g.Demand
		// An order keeps its range if that is a sighting, or if several orders named the same one, since the next
		// orders will want that same pass. Any other narrow range won't be repeated exactly, so it is widened to its
		// hour.
		if !d.Aimed && sharing[d.Range.End] == 1 && d.Range.Len() < ForecastS {
			d.Range, d.InTurn = escrow.Hour(d.Range.Start/escrow.HourS), true
		}
		if d.Range.Start = max(d.Range.Start, from); d.Range.Len() >= d.DurationS {
			orders = append(orders, d)
		}
	}
	return orders
}

// Wanted reports whether any recent order could have used a slot.
func (f *Forecast) Wanted(slot escrow.Slot, now int64) bool {
	return slices.ContainsFunc(f.since(slot.Satellite, now), func(g grant) bool { return g.Range.Clip(escrow.Hour(slot.Hour)).Len() > 0 })
}

// A dryRun books the expected orders in a Market, to find out what they would need.
type dryRun struct {
	*Market
	wants   Wants
	laneEnd int64
}

func (r *dryRun) book(d ledger.Demand) (b Booking, ok bool) {
	d.Range.Start = max(d.Range.Start, r.laneEnd)
	if b, ok = r.Choose([]ledger.Demand{d}, Idle, true); ok {
		if r.Take(b, r.wants); !d.InTurn {
			r.laneEnd = b.Window.End
		}
	}
	return b, ok
}

// Ahead returns what to borrow for the orders expected on a satellite. It returns nothing as long as the nation's
// quota would cover the first half of them, so that loans are few and large.
func (f *Forecast) Ahead(v View, satellite int, m *Market) Wants {
	expected, r := f.expected(v.Ledger, satellite), dryRun{Market: m, wants: Wants{}}
	for i, d := range expected {
		if 2*i >= len(expected) && len(r.wants) == 0 {
			return nil
		}
		r.book(d)
	}
	for from, want := range r.wants {
		r.wants[from] = widen(want, m.supply(from.Lender, from.Slot, true), v.Ledger.LaneEnd(satellite))
	}
	return r.wants
}

// widen rounds a want's seconds up to whole runs of the lender's offer. If the want takes, say, a third of the
// offered budget, it also adds every third run. The orders that spend that budget will need seconds too, and nobody
// knows yet where in the hour.
func widen(want, offer escrow.Bundle, laneEnd int64) escrow.Bundle {
	part := max(
		float64(want.Budget.EnergyJ)/float64(max(offer.Budget.EnergyJ, 1)),
		float64(want.Budget.StorageMB)/float64(max(offer.Budget.StorageMB, 1)))
	widened := escrow.Bundle{Budget: want.Budget}
	for i, run := range offer.Time {
		itsTurn := int(float64(i+1)*part) > int(float64(i)*part)
		if itsTurn && run.End > laneEnd || len(want.Time.Within(run)) > 0 {
			widened.Time.Add(run)
		}
	}
	return widened
}
