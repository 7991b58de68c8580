package node

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
)

// The link is sound throughout, and only the nation's own claims and bookings fill its queue.
func TestASuddenBurstOnALinkWithADeepQueueIsNotTakenForACut(t *testing.T) {
	if knownbug.Racy(t, 271, `into the burst`) {
		return
	}
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		a.fault(a.Slow(links.Around([]int{0}, 2), links.Conditions{MbitS: 0.25, OneQueue: true}))
		time.Sleep(10 * time.Second)
		n := leaderOf(a.T, a.nodes[0])
		for batch := range 50 {
			var orders []*ledger.Command
			for i := range 100 {
				request := &ledger.Request{Id: fmt.Sprint(batch, "-", i), DurationS: 1, Acknowledge: ledger.Request_NOW}
				orders = append(orders, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
			}
			_, err := n.propose(a.Context(), orders...)
			a.must(err)
		}
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(tickInterval) {
			if station, partner := stationState(n, 1), n.Partners()[1].State; station == health.Down || partner == health.Down {
				a.Fatalf("%v into the burst, the station is %v and the partner %v", time.Since(began), station, partner)
			}
		}
	})
}
