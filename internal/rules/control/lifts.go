package control

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// mayBeLifted judges a refusal that would be final. A blackout, an outage or a revocation may have been lifted just before
// the order came, so it waits for later news from those who would know. Once none is likely to come, it names them.
func (p *pass) mayBeLifted(w *waiter) (unheard *ledger.Missing, waits bool) {
	if w.turn == 0 {
		return nil, false
	}
	seen := p.past.firstSeen(w.turn) // also as a follower, so that no change of leader starts the wait afresh
	var partners []int32
	for nation, partner := range p.Partners {
		if p.now-partner.NewsAge < seen {
			partners = append(partners, int32(nation))
		}
	}
	unheard = ledger.UnlessHeard(p.Ledger, w.request, w.sightings, partners)
	awaited := slices.Clone(unheard.GetUnheard())
	if w.metBlackout { // a search keeps only one of the sightings that are closed
		for _, c := range p.Ledger.Closures(msg.Closures_BLACKOUTS) {
			awaited = append(awaited, int32(c.Nation))
		}
	}
	return unheard, p.now-seen <= patience/2 && slices.ContainsFunc(awaited, func(nation int32) bool {
		return slices.Contains(partners, nation) && !p.Partners[nation].Unread
	})
}
