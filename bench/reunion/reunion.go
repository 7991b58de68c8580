// Package reunion measures a nation's return to a large Accord, on one machine. Its
// three replicas are real processes. Its 31 partners are real feeds, with logs that were
// made beforehand, and they fetch its own claims meanwhile. Its 500 stations answer
// heartbeats and keep its copy, so orders are granted but never run.
package reunion

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/clock"
)

// Config says what to measure.
type Config struct {
	Dir     string   // an empty folder
	Program string   // boreal
	Cores   int      // for each replica, counted from the first of Allowed
	Allowed []string // the numbers of the cores that this process may use
	Percent int      // of the orders and loans that a cut of three hours brings
	// Booked is how many more orders the partners have open, all over the fleet and the horizon. One in 20 has a loan.
	Booked int
	// Own is how many the nation books itself, before the return. A fifth of the stations then die.
	Own        int
	Restart    bool // afterwards
	ClaimsOnly bool // stop without waiting for the deeds
}

// settle lets the leader schedule its contacts, as it would have long before.
const settle = 15 * time.Second

// Measure plays one return, and prints what it took.
func Measure(ctx context.Context, config Config, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Minute) // against a hang: it takes three on a quiet host
	defer cancel()
	a := &accord{Config: config}
	if err := a.found(); err != nil {
		return err
	}
	defer a.stop()
	heal, err := a.network.Cut(links.Around([]int{self}, len(a.charter.Nations)), links.Silent)
	if err != nil {
		return err
	}
	var starting errgroup.Group
	starting.Go(func() error { return a.startStations(ctx) })
	starting.Go(func() error { return a.startPartners(ctx) })
	starting.Go(func() error { defer clock.Pause(ctx, settle); return a.startNation(ctx) })
	if err := starting.Wait(); err != nil {
		return err
	}
	if a.Own > 0 {
		if err := a.bookOwn(ctx, out); err != nil {
			return err
		}
		a.darken(ctx, out)
	}
	runtime.GC()

	stopOrdering := a.keepOrdering(ctx)
	clock.Pause(ctx, 2*time.Second)
	var claims, deeds [replicas]milestone
	var readBack time.Duration
	watching, watched := errgroup.WithContext(ctx)
	began := time.Now()
	heal()
	for i := range replicas {
		watching.Go(func() (err error) { claims[i], deeds[i], err = a.watch(watched, i, began); return err })
	}
	watching.Go(func() error { defer func() { readBack = time.Since(began) }(); return a.readBack(watched, a.claimsEnd) })
	err = watching.Wait()
	orders := stopOrdering()
	if err != nil {
		return err
	}

	var claimsAt, deedsAt time.Duration
	var relayAt int64
	for i := range replicas {
		fmt.Fprintf(out, "replica %d: claims %v; deeds %v\n", i, claims[i], deeds[i])
		claimsAt, deedsAt = max(claimsAt, claims[i].after), max(deedsAt, deeds[i].after)
	}
	for _, p := range a.partners {
		relayAt = max(relayAt, p.askedToRelayAt.Load()-began.UnixMilli())
	}
	fmt.Fprintln(out, "orders before:", sumUp(orders, began.Add(-time.Hour), began))
	fmt.Fprintln(out, "until the claims were in:", sumUp(orders, began, began.Add(claimsAt)))
	fmt.Fprintln(out, "from then until the deeds were:", sumUp(orders, began.Add(claimsAt), began.Add(deedsAt)))
	fmt.Fprintf(out, "last call for a relay %.1f s, own claims sent %.1f s, deeds in %.1f s, claims in %.1f s\n",
		float64(relayAt)/1000, readBack.Seconds(), deedsAt.Seconds(), claimsAt.Seconds())
	fmt.Fprintln(out, "a replica has", a.memory())
	if !a.Restart {
		return nil
	}
	took, err := a.restart(ctx)
	fmt.Fprintf(out, "killed and started again, the nation grants after %.1f s, and a replica has %s\n", took.Seconds(), a.memory())
	return err
}

// A milestone is when a replica was first seen to have something, and what it had spent by then.
type milestone struct{ after, processorTime time.Duration }

func (m milestone) String() string {
	return fmt.Sprintf("after %.1f s and %.1f processor seconds", m.after.Seconds(), m.processorTime.Seconds())
}

// watch asks for a replica's status as often as the drill does, until it has everything.
func (a *accord) watch(ctx context.Context, replica int, began time.Time) (claims, deeds milestone, err error) {
	spent := a.processorTime(replica)
	for (claims.after == 0 || deeds.after == 0 && !a.ClaimsOnly) && clock.Pause(ctx, 320*time.Millisecond) {
		status, err := a.desks[replica].Status(ctx)
		if err != nil {
			return claims, deeds, err
		}
		now, hasClaims, hasDeeds := milestone{time.Since(began), a.processorTime(replica) - spent}, true, true
		for i, heard := range status.Partners {
			hasClaims = hasClaims && heard.Feeds.Claims == a.partners[i].claimsEnd
			hasDeeds = hasDeeds && heard.Feeds.Deeds == a.partners[i].lastDeed
		}
		if len(status.Incidents) > 0 {
			return claims, deeds, fmt.Errorf("a partner is blamed: %+v", status.Incidents[0])
		}
		if hasClaims && claims.after == 0 {
			claims = now
		}
		if hasDeeds && deeds.after == 0 {
			deeds = now
		}
	}
	return claims, deeds, ctx.Err()
}

type order struct {
	due  time.Time
	wait time.Duration
	err  error
}

// keepOrdering sends 100 orders a second, to each replica in turn.
func (a *accord) keepOrdering(ctx context.Context) (stop func() []*order) {
	var orders []*order
	var sending sync.WaitGroup
	ordering, cancel := context.WithCancel(ctx)
	sending.Go(func() {
		for due := time.Now(); clock.Pause(ordering, time.Until(due)); due = due.Add(10 * time.Millisecond) {
			o, turn := &order{due: due}, len(orders)
			orders = append(orders, o)
			sending.Go(func() {
				request := client.Request{ID: rand.Text(), Satellite: new(turn % hotSatellites), DurationS: 1, EnergyJ: 1, StorageMB: 1}
				_, o.err = a.desks[turn%replicas].Submit(ctx, request)
				o.wait = time.Since(o.due)
			})
		}
	})
	return func() []*order {
		cancel()
		sending.Wait()
		return orders
	}
}

func sumUp(orders []*order, from, to time.Time) string {
	var waits []time.Duration
	failed := 0
	for _, o := range orders {
		if o.due.Before(from) || !o.due.Before(to) {
			continue
		}
		if waits = append(waits, o.wait); o.err != nil {
			failed++
		}
	}
	if len(waits) == 0 {
		return "none"
	}
	slices.Sort(waits)
	return fmt.Sprintf("%d, of which %d failed; p50 %d ms, p99 %d ms", len(waits), failed, waits[len(waits)/2].Milliseconds(), waits[len(waits)*99/100].Milliseconds())
}
