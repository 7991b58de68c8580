package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

const (
	// A rate is taken from at least this many orders, over at least this long. Less
	// would make every small batch look like a crisis; more would notice one late.
	rateOrders = 8
	rateS      = 60
	// Two orders are enough for a rate if they want this much of a satellite's hourly budget.
	ratePercent = 6
	// A range up to this long is a particular moment. A longer one is a deadline.
	narrowS = 900
	// Fewer than leastExpected orders are not worth a rehearsal.
	leastExpected = 2
	// Busy starts its list turnSatellites further on each second, so that all get a turn at the
	// front.
	turnSatellites = 997
	// mostExpected bounds the work of one forecast. It is some hours' capacity.
	mostExpected = 1024
)

// expect returns the orders to expect on a satellite in the next withinS, and when. The forecast is
// simply that the latest orders will come again, at the rate at which they have been coming.
func (m *Memory) expect(l *ledger.Ledger, satellite int, withinS int64) (expected []seen) {
	recent, perS := m.recent[satellite], m.rate(satellite, l.Now())
	count := int(min(float64(withinS)*perS, mostExpected))
	if count == 0 {
		return nil
	}
	// Orders that share a deadline are about an event, such as an overflight, which
	// stays where it is. The others' ranges move on with the clock.
	latest := recent[max(0, len(recent)-count-rateOrders):]
	sharing := make(map[int64]int, len(latest))
	for _, s := range latest {
		sharing[s.Range.End]++
	}
	expected = make([]seen, 0, count)
	from := max(l.Earliest(satellite), l.LaneEnd(satellite))
	for i := range count {
		s := recent[len(recent)-1-i%len(recent)]
		// An order for exact seconds nearly always waits for those, and its budget comes with them.
		if s.Range.Len() == s.DurationS {
			continue
		}
		at := l.Now() + int64(float64(i)/perS)
		if sharing[s.Range.End] == 1 {
			if s.scattered = s.Range.Len() < narrowS; s.scattered {
				s.Range.Start += at - s.at
			}
			s.Range.End += at - s.at
		}
		if s.at, s.Range.Start = at, max(s.Range.Start, from); s.Range.Len() >= s.DurationS {
			expected = append(expected, s)
		}
	}
	return expected
}

// Busy returns the satellites for which AskAhead could ask anything. An ask has room for
// only so many, so they take turns to be first.
func (m *Memory) Busy(now int64) (satellites []int) {
	for i := range m.recent {
		satellite := int((now*turnSatellites + int64(i)) % int64(len(m.recent)))
		if len(m.recent[satellite]) >= leastExpected && aheadS*m.rate(satellite, now) >= leastExpected {
			satellites = append(satellites, satellite)
		}
	}
	return satellites
}

// rate returns the orders a second on a satellite. It looks back only as far as it must to find
// enough orders, or a few large ones, so that it notices a crisis early.
func (m *Memory) rate(satellite int, now int64) float64 {
	recent, much := m.recent[satellite], escrow.Scale(m.charter.Satellites[satellite].Budget, ratePercent, 100)
	n, total := 0, charter.Budget{}
	enough := func() bool { return n >= rateOrders || n >= 2 && !escrow.Covers(much, total) }
	for _, s := range slices.Backward(recent) {
		if ageS := now - s.at; ageS > staleS || enough() && ageS > rateS {
			break
		}
		n, total = n+1, escrow.Plus(total, s.Budget)
	}
	if !enough() {
		return float64(n) / staleS
	}
	spanS := now - recent[len(recent)-n].at
	if forgotSome := n == len(recent) && n >= remembered; !forgotSome {
		spanS = max(spanS, rateS)
	}
	return float64(n) / float64(max(spanS, 1))
}
