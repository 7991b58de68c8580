package lending

import (
	"maps"
	"slices"
	"sync"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

const (
	// remembered is how many of a satellite's latest orders are kept, at the least.
	remembered = 256
	// A rate is taken from at least this many orders, over at least this long. Less
	// would make every small batch look like a crisis; more would notice one late.
	rateOrders = 8
	rateS      = 60
	// staleS is the age at which an order says nothing about the next ones.
	staleS = escrow.HourS
	// An order that may run this far ahead is part of a plan, and is not expected
	// again unless it was short. A nation loading days of plans at once would
	// otherwise borrow the whole fleet.
	plannedS = 12 * escrow.HourS
	// mostExpected bounds the work of one forecast. It is some hours' capacity.
	mostExpected = 1024
	// Demand is steady if it came in so many different minutes of the last steadyS.
	steadyMinutes = 5
	steadyS       = 600
	// spentS is how long a lender that has no more to spare is left in peace.
	spentS = 20 * 60
)

// Memory is what a replica has noticed lately: its nation's orders, and which
// lenders have run out. Losing it costs a few slow answers. It is safe for
// concurrent use.
//
// Its forecast is that the next orders will be like the last ones, and come as
// fast. It knows nothing else about them.
type Memory struct {
	mu      sync.Mutex
	recent  [][]seen // by satellite, oldest first
	stirred map[int]struct{}
	spent   map[source]int64 // until when
}

type seen struct {
	at int64
	ledger.Demand
}

type source struct {
	lender int
	slot   escrow.Slot
}

// NewMemory has noticed nothing yet.
func NewMemory(c *charter.Charter) *Memory {
	return &Memory{recent: make([][]seen, len(c.Satellites)), stirred: map[int]struct{}{}, spent: map[source]int64{}}
}

// Observe notes the nation's orders, granted or not.
func (m *Memory) Observe(now int64, demand []ledger.Demand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, d := range demand {
		recent := m.recent[d.Satellite]
		if len(recent) >= 2*remembered {
			recent = append(recent[:0], recent[remembered:]...)
		}
		for len(recent) > 0 && recent[0].at+staleS < now {
			recent = recent[1:]
		}
		m.recent[d.Satellite], m.stirred[d.Satellite] = append(recent, seen{now, d}), struct{}{}
	}
}

// Stirred returns the satellites that have had orders since it was last called.
func (m *Memory) Stirred() map[int]struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	stirred := m.stirred
	m.stirred = map[int]struct{}{}
	return stirred
}

// NoteSpent notes for which wants of an ask its lender has no more to spare. The
// mirror can't show that, since a lender keeps back what it expects to need.
func (m *Memory) NoteSpent(now int64, lender int, ask *msg.Ask, spent []int32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.spent, func(_ source, until int64) bool { return until <= now })
	for _, i := range spent {
		if i >= 0 && int(i) < len(ask.Wants) {
			m.spent[source{lender, slotOf(ask.Wants[i])}] = now + spentS
		}
	}
}

func (m *Memory) isSpent(now int64, lender int, slot escrow.Slot) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.spent[source{lender, slot}] > now
}

// expect returns the orders to expect on a satellite in the next withinS: the
// latest ones again, as often as it takes, less the seconds that have since gone
// out of reach.
func (m *Memory) expect(l *ledger.Ledger, satellite int, withinS int64) (expected []ledger.Demand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	recent := m.recent[satellite]
	count := int(min(float64(withinS)*rate(recent, l.Now()), mostExpected))
	if count == 0 {
		return nil
	}
	from := max(l.Earliest(satellite), l.LaneEnd(satellite))
	for i := range count {
		s := recent[len(recent)-1-i%len(recent)]
		d := s.Demand
		if !d.Short() && d.Range.End > s.at+plannedS {
			continue
		}
		if d.Range.Start = max(d.Range.Start, from); d.Range.Len() >= d.DurationS {
			expected = append(expected, d)
		}
	}
	return expected
}

// rate is orders a second, over the shortest past that has enough of them.
func rate(recent []seen, now int64) float64 {
	n := 0
	for ; n < len(recent); n++ {
		if ageS := now - recent[len(recent)-1-n].at; ageS > staleS || n >= rateOrders && ageS > rateS {
			break
		}
	}
	if n < rateOrders {
		return float64(n) / staleS
	}
	spanS := now - recent[len(recent)-n].at
	if forgotSome := n == len(recent) && n >= remembered; !forgotSome {
		spanS = max(spanS, rateS)
	}
	return float64(n) / float64(max(spanS, 1))
}

// hourly is what an hour's orders would want at the rate of the last few minutes.
// It is nothing unless they have been coming for a while: a plan that is sent all
// at once is not a rate.
func (m *Memory) hourly(now int64, satellite int) (seconds int64, budget charter.Budget) {
	m.mu.Lock()
	defer m.mu.Unlock()
	minutes := map[int64]bool{}
	for _, s := range slices.Backward(m.recent[satellite]) {
		if s.at+steadyS <= now {
			break
		}
		seconds, budget, minutes[s.at/60] = seconds+s.DurationS, escrow.Plus(budget, s.Budget), true
	}
	if len(minutes) < steadyMinutes {
		return 0, charter.Budget{}
	}
	const times = escrow.HourS / steadyS
	return seconds * times, escrow.Scale(budget, times, 1)
}

// wanted reports whether any order since a time could have used a slot.
func (m *Memory) wanted(slot escrow.Slot, since int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.recent[slot.Satellite] {
		if s.at >= since && s.Range.Clip(escrow.Hour(slot.Hour)).Len() > 0 {
			return true
		}
	}
	return false
}
