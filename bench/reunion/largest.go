package reunion

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/clock"
)

// bookOwn has the nation's desks book Own orders, all over the fleet and the next days.
func (a *accord) bookOwn(ctx context.Context, out io.Writer) error {
	const desks, atOnce = 6, 1000
	var booking errgroup.Group
	var batches, granted atomic.Int64
	began, first := time.Now(), a.charter.Start.Add(cutS*time.Second+12*time.Hour)
	for desk := range desks {
		booking.Go(func() error {
			for batch := batches.Add(1); granted.Load() < int64(a.Own) && ctx.Err() == nil; batch = batches.Add(1) {
				random, requests := rand.New(rand.NewPCG(uint64(batch), 3)), make([]client.Request, atOnce)
				for i := range requests {
					requests[i] = client.Request{
						ID: fmt.Sprint("plan-", batch, "-", i), Satellite: new(hotSatellites + random.IntN(len(a.charter.Satellites)-hotSatellites)),
						NotBefore: first.Add(time.Duration(random.IntN(56*3600)) * time.Second), DurationS: 1, EnergyJ: 1, StorageMB: 1, Acknowledge: client.InTurn,
					}
				}
				results, err := a.desks[desk%replicas].SubmitBatch(ctx, requests)
				if err != nil { // it is behind, or its leader has changed
					clock.Pause(ctx, 100*time.Millisecond)
				}
				for _, result := range results {
					if result.Order != nil && result.Order.State != client.Refused {
						granted.Add(1)
					}
				}
			}
			return ctx.Err()
		})
	}
	err := booking.Wait()
	fmt.Fprintf(out, "%d of the nation's own orders were booked in %.0f s\n", granted.Load(), time.Since(began).Seconds())
	return err
}

// darken stops a fifth of the stations, and says what orders then wait.
func (a *accord) darken(ctx context.Context, out io.Writer) {
	const calm, dark = 5 * time.Second, 15 * time.Second
	clock.Pause(ctx, calm)
	stopOrdering := a.keepOrdering(ctx)
	clock.Pause(ctx, calm)
	died := time.Now()
	a.stopFifth()
	clock.Pause(ctx, dark)
	orders := stopOrdering()
	fmt.Fprintln(out, "orders while all stations were up:", sumUp(orders, died.Add(-calm), died))
	fmt.Fprintln(out, "once a fifth had died:", sumUp(orders, died, died.Add(dark)))
}
