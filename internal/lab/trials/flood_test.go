package trials

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

// flood fills the gates of each of the first nation's replicas, and heeds no
// Retry-After. Its orders are all for satellite 1.
func (tr trial) flood() (stop func(), turnedAway *atomic.Int64) {
	ctx, cancel := context.WithCancel(tr.Context())
	var senders sync.WaitGroup
	var ids atomic.Int64
	turnedAway = new(atomic.Int64)
	order := func() client.Request {
		return client.Request{ID: fmt.Sprint("flood-", ids.Add(1)), Satellite: new(1), DurationS: 5, EnergyJ: 500, StorageMB: 1}
	}
	for replica := range tr.accord.APIs(0) {
		desk := tr.replica(0, replica)
		send := func(count int, call func() error) {
			for range count {
				senders.Go(func() {
					for ctx.Err() == nil {
						if call() != nil {
							turnedAway.Add(1)
						}
					}
				})
			}
		}
		send(256, func() error { _, err := desk.Submit(ctx, order()); return err })
		send(36, func() error {
			batch := make([]client.Request, 1000)
			for i := range batch {
				batch[i] = order()
			}
			_, err := desk.SubmitBatch(ctx, batch)
			return err
		})
		send(8, func() error {
			for _, err := range client.EvenIfIncomplete(desk.AllOrders(ctx, client.OrderFilter{})) {
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	stop = func() { cancel(); senders.Wait() }
	tr.Cleanup(stop)
	return stop, turnedAway
}

// It runs by itself, since it takes all the processors that it can get.
func TestAClientThatFloodsANodeDoesNotStarveSealing(t *testing.T) {
	long(t)
	const hours = 4
	tr := attend(t, launchtest.Start(t, launch.Config{Speed: 300, Size: charter.Size{Satellites: 2}}))
	// The later of these are sealed, sent up and run only once the flood is on.
	var orders []client.Order
	for i := range hours * 4 {
		from := tr.hour(3).Add(time.Duration(i) * 15 * time.Minute)
		orders = append(orders, tr.granted(0, during(fmt.Sprint("honest-", i), from, 10)))
	}
	last, err := tr.desks[0].Order(tr.ctx(), orders[len(orders)-1].ID)
	if tr.must(err); last.State != client.Held {
		t.Fatalf("the last order is %s already, so the flood would prove nothing", last.State)
	}

	stop, turnedAway := tr.flood()
	launchtest.Await(tr, 2*passPatience, func(context.Context) error {
		return unless(tr.now().After(last.Window.End.Add(10*time.Minute)), nil, "the last window is still ahead")
	})
	refusals := turnedAway.Load()
	stop()

	if ran := len(tr.logged(0, onboard.Executed)); ran != len(orders) {
		t.Errorf("%d of %d orders ran", ran, len(orders))
	}
	if refusals == 0 {
		t.Error("the flood was too weak to be turned away")
	}
	for _, o := range orders {
		tr.awaitOrder(0, o.ID, client.Executed, "")
	}
}

// Here the flood is of orders that can all be granted, as soon as possible and on every
// satellite. It too runs by itself.
func TestAFloodOfGrantsLosesNoneOfThem(t *testing.T) {
	long(t)
	const satellites, senders, floodS, enough = 240, 24, 900, 50_000
	tr := attend(t, launchtest.Start(t, launch.Config{
		Speed: 60, SatellitesPerProcess: 20, Size: charter.Size{Nations: 1, Satellites: satellites, Stations: 60},
	}))
	until := tr.now().Add(floodS * time.Second)
	var flood sync.WaitGroup
	var over atomic.Bool
	var mu sync.Mutex
	starts := map[int64]int{} // how many windows open in each second
	var ids atomic.Int64
	for replica := range tr.accord.APIs(0) {
		desk := tr.replica(0, replica)
		for range senders {
			flood.Go(func() {
				for batch := make([]client.Request, 1000); !over.Load(); {
					for i := range batch {
						id := ids.Add(1)
						batch[i] = client.Request{ID: fmt.Sprint("flood-", id), Satellite: new(int(id % satellites)), DurationS: 1}.Exact()
					}
					results, _ := desk.SubmitBatch(tr.Context(), batch) // the ledger's list is judged, below
					mu.Lock()
					for _, r := range results {
						if r.Order != nil && r.Order.Window != nil {
							starts[r.Order.Window.Start.Unix()]++
						}
					}
					mu.Unlock()
				}
			})
		}
	}
	stop := func() { over.Store(true); flood.Wait() }
	defer stop()

	// A slow machine grants fewer in that time, so there the flood goes on until enough windows can be judged.
	const judgedFor = 25 * time.Minute
	var judged time.Time
	launchtest.Await(tr, 3*passPatience, func(context.Context) error {
		mu.Lock()
		defer mu.Unlock()
		now, soon := tr.now(), 0
		judged = now.Add(judgedFor)
		for start, count := range starts {
			if start < judged.Unix() {
				soon += count
			}
		}
		return unless(!now.Before(until) && soon >= enough, nil, "only %d windows open soon", soon)
	})
	stop()

	// Receipts can take an orbit to come down, so what ran is read from the satellites' own logs.
	launchtest.Await(tr, passPatience, func(context.Context) error {
		return unless(tr.now().After(judged.Add(5*time.Minute)), nil, "the first windows are still ahead")
	})
	ran := map[uint64]bool{}
	for satellite := range satellites {
		for _, entry := range tr.logged(satellite, onboard.Executed) {
			ran[entry.Command.Order] = true
		}
	}
	due, lost := 0, 0
	for order, err := range client.EvenIfIncomplete(tr.desks[0].AllOrders(tr.within(passPatience), client.OrderFilter{Paging: client.Paging{Limit: 10_000}})) {
		tr.must(err)
		isDue := order.Window != nil && order.Window.Start.Before(judged)
		if isDue {
			due++
		}
		if order.State == client.Expired || isDue && !ran[order.Serial] {
			if lost++; lost == 1 {
				t.Errorf("%s, with the window %v, is %s %s and has not run", order.ID, order.Window, order.State, order.Reason)
			}
		}
	}
	if lost > 0 || due < enough {
		t.Errorf("%d orders were lost, and the windows of %d have come", lost, due)
	}
	t.Logf("%d were sent, and the windows of %d have come", ids.Load(), due)
}
