package trials

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/knownbug"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
)

// Every order is for seconds that an idle partner holds, and nobody else wants.
func TestOrdersAreNotRefusedForQuotaThatAnIdlePartnerHolds(t *testing.T) {
	long(t)
	if knownbug.Open(t, 21, `orders were refused for seconds that an idle`) {
		return
	}
	const satellites, ordersEach = 24, 120
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 7, Replicas: 1, Satellites: satellites}, SatellitesPerProcess: satellites})
	tr.awaitPartners()
	var refused atomic.Int64
	var desks sync.WaitGroup
	for nation := 1; nation < len(tr.desks); nation++ {
		desks.Go(func() {
			for i := range ordersEach {
				satellite, hour := i%satellites, tr.hour(6+i/satellites*6+nation).Unix()
				block := slices.Collect(tr.accord.Charter.Dealt(satellite, 0, hour, hour+3600))[1]
				order, err := tr.desks[nation].Submit(tr.ctx(), client.Request{
					ID: fmt.Sprint(i), Satellite: &satellite, NotBefore: time.Unix(block.Start, 0), NotAfter: time.Unix(block.Start+5, 0),
					DurationS: 5, EnergyJ: 1000, StorageMB: 500, Acknowledge: client.InTurn,
				})
				if err != nil {
					t.Error(err)
				} else if order.Reason == "no_time" {
					refused.Add(1)
				}
			}
		})
	}
	if desks.Wait(); refused.Load() > 0 {
		t.Errorf("%d orders were refused for seconds that an idle partner holds", refused.Load())
	}
}

// A partner asks for all that there is. The lender is then cut off, and has granted nothing yet.
func TestABorrowerLeavesALenderAShareToTask(t *testing.T) {
	long(t)
	if knownbug.Open(t, 51, `the lender can place nothing`) {
		return
	}
	const borrower, satellites = 1, 6
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1, Satellites: satellites}, SatellitesPerProcess: satellites})
	tr.awaitPartners()
	tr.impersonate(borrower, false)
	conn, err := tr.endpoint(borrower, 0).Dial(launch.Replica(0, 0).Identity())
	tr.must(err)
	defer conn.Close()
	hour, ask := tr.hour(20), new(msg.Ask)
	for satellite := range int32(satellites) {
		all := []*msg.Span{{Start: hour.Unix(), End: hour.Unix() + 3600}}
		ask.Wants = append(ask.Wants, &msg.Want{Satellite: satellite, Hour: hour.Unix() / 3600, EnergyJ: 1, LastCall: true, Time: all})
	}
	tr.await(func(ctx context.Context) error { _, err := wire.NewPartnerClient(conn).Borrow(ctx, ask); return err })
	tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	for satellite := range satellites {
		request := during(fmt.Sprint(satellite), hour, 1)
		if request.Satellite = &satellite; tr.submit(0, request).Window != nil {
			return
		}
	}
	t.Error("after one ask, the lender can place nothing on any satellite in that hour")
}
