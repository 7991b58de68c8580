package node

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// ofThreeSorts returns orders that take turns among two places, and two angles on the second.
func ofThreeSorts(count int) (requests []*ledger.Request) {
	for i := range count {
		r := &ledger.Request{Id: fmt.Sprint(i), Note: fmt.Sprint("row ", i), Target: &msg.Point{LonDeg: 15, LatDeg: 70}, DurationS: 4, Acknowledge: ledger.Request_IN_TURN}
		switch i % 3 {
		case 0:
			r.Target.LatDeg = -70
		case 1:
			r.Image = &ledger.Image{MaxOffNadirDeg: new(25.0), BestAngle: true}
		}
		requests = append(requests, r)
	}
	return requests
}

func TestOnlyOrdersThatAskForTheSameShareASearch(t *testing.T) {
	requests := ofThreeSorts(300)
	admits := make([]*ledger.Admit, len(requests))
	var searches atomic.Int32
	prepared := prepareEach(requests, func(i int, shared *sharedSearches) bool {
		admits[i], _ = shared.find(requests[i], func() (*ledger.Admit, error) {
			searches.Add(1)
			return &ledger.Admit{Sightings: []*ledger.Sighting{{Start: int64(i % 3)}}}, nil
		})
		return i < 200
	})
	if searches.Load() != 3 || prepared <= 200 || prepared > 200+searchersAtOnce || slices.Index(admits, nil) != prepared {
		t.Fatalf("%d searches prepared %d orders, and the first without is %d", searches.Load(), prepared, slices.Index(admits, nil))
	}
	for i, admit := range admits[:prepared] {
		if admit.Request != requests[i] || admit.Sightings[0].Start != int64(i%3) {
			t.Errorf("order %d got %v", i, admit)
		}
	}
}

func TestEachOrderOfABatchForPlacesSeesItsOwnTarget(t *testing.T) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		requests, sky := ofThreeSorts(3*leastBatch), a.charter.NewSky()
		rehearsed, err := a.nodes[0][0].DryRun(a.Context(), requests, false)
		a.must(err)
		orders, errs := a.nodes[0][0].SubmitAll(a.Context(), requests, "")
		for i, r := range requests {
			if orders[i].GetSerial() != uint64(i+1) {
				a.Fatalf("order %d is %v: %v", i, orders[i], errs[i])
			}
			for _, o := range []*ledger.Order{rehearsed[i].Order, orders[i]} {
				deg := sky.Propagator(int(o.Satellite)).OffNadirDeg(r.Target.LonDeg, r.Target.LatDeg, o.Start)
				if o.Start == 0 || deg > r.Aim().MaxOffNadirDeg || o.Request.Note != r.Note {
					a.Errorf("order %d is %.0f° off: %v", i, deg, o)
				}
			}
		}
	})
}
