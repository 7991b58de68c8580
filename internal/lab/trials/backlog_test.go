package trials

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// overThinLink runs two nations whose link carries some 1,000 orders a second.
func overThinLink(t *testing.T) trial {
	tr := start(t, launch.Config{
		Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1, Stations: 6, Satellites: 24}, SatellitesPerProcess: 24,
		Links: links.Conditions{RTT: 80 * time.Millisecond, MbitS: 0.25},
	})
	tr.awaitPartners()
	return tr
}

// heapUp has nation 0 grant orders as fast as it will, and returns the last, or the error that stopped it.
func (tr trial) heapUp(batches int) (last client.Order, err error) {
	desk, random := tr.replica(0, 0), rand.New(rand.NewPCG(1, 2))
	for batch := range batches {
		requests := make([]client.Request, client.MaxBatch)
		for i := range requests {
			requests[i] = during(fmt.Sprint(batch, "-", i), tr.hour(12+random.IntN(50)), 1+random.Int64N(400))
			requests[i].Satellite, requests[i].DurationS = new(random.IntN(24)), 1
		}
		results, err := answered(tr, desk.SubmitBatch, requests)
		if err != nil {
			return last, err
		}
		for _, result := range results {
			if result.Order != nil && result.Order.Window != nil {
				last = *result.Order
			}
		}
	}
	return last, nil
}

func (tr trial) seenWithin(limit time.Duration, order client.Order) {
	launchtest.Await(tr, limit, func(ctx context.Context) error {
		_, err := tr.desks[1].Claim(ctx, 0, order.Serial)
		return unless(err == nil, nil, "the partner does not show order %d: %v", order.Serial, err)
	})
}

func TestDesksAreTurnedAwayWhileTheirOrdersReachPartnersLate(t *testing.T) {
	long(t)
	tr := overThinLink(t)
	last, err := tr.heapUp(100)
	if client.CodeOf(err) != client.CodeOverloaded {
		tr.must(err)
	}
	tr.seenWithin(10*time.Second, last)
}

// The nation is held back by no partner while it is cut off. Its link then needs about 25 s.
func TestABacklogThatNoLinkCouldCarryInTenSecondsCrossesAtTheLinksPace(t *testing.T) {
	long(t)
	tr := overThinLink(t)
	heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	last, err := tr.heapUp(60)
	tr.must(err)
	heal()
	began := time.Now()
	tr.seenWithin(2*time.Minute, last)
	t.Log("it took", time.Since(began))
}
