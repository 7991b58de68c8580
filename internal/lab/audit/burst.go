package audit

import "time"

// A burst is the busiest burstSpan of any one nation, if that has minBurst orders.
const (
	burstSpan = 10 * time.Second
	minBurst  = 20_000
)

// A Burst tells the waits of one nation's flood of orders apart from those of everyone else.
type Burst struct {
	Nation int     `json:"nation"`
	FromS  float64 `json:"from_s"`
	// Its orders that were due in the span, and the other nations'.
	WaitMs   Waits `json:"wait_ms"`
	OthersMs Waits `json:"others_ms"`
	// How late the load generator was with all of those.
	SentLateMs Waits `json:"sent_late_ms"`
	// The report's usual figures, for all scored orders but the burst's own.
	RestMs         ClassWaits `json:"rest_ms"`
	RestLocalP99Ms float64    `json:"rest_local_p99_ms"`
}

// busiest finds the span in which one nation was sent most orders. The fates are in the order in which they were due.
func busiest(fates []Fate) (most, nation int, from time.Duration) {
	due := map[int][]time.Duration{} // of each nation's orders in the span that ends here
	for _, fate := range fates {
		span := append(due[fate.Nation], fate.Due)
		for span[0] < fate.Due-burstSpan {
			span = span[1:]
		}
		if due[fate.Nation] = span; len(span) > most {
			most, nation, from = len(span), fate.Nation, span[0]
		}
	}
	return most, nation, from
}

// burst returns nil if there was none.
func (h *holdings) burst(fates []Fate) *Burst {
	most, nation, from := busiest(fates)
	if most < minBurst {
		return nil
	}
	var own, others, late []time.Duration
	var rest []Fate
	for _, fate := range fates {
		during := from <= fate.Due && fate.Due <= from+burstSpan
		if during {
			late = append(late, fate.history.late)
		}
		if during && fate.Nation == nation {
			own = append(own, fate.Wait)
			continue
		}
		if rest = append(rest, fate); during {
			others = append(others, fate.Wait)
		}
	}
	return &Burst{
		Nation: nation, FromS: from.Seconds(), WaitMs: SumUp(own), OthersMs: SumUp(others), SentLateMs: SumUp(late),
		RestMs: classWaits(rest), RestLocalP99Ms: h.local(rest).LocalP99Ms,
	}
}
