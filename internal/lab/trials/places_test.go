package trials

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

var harbour = client.Point{18.9, 69.6}

func imageOf(id string, at client.Point) client.Request {
	return client.Request{ID: id, Target: &at, DurationS: 4, EnergyJ: 800, StorageMB: 400, Acknowledge: client.InTurn}
}

// startSeven runs seven nations, and returns once the first has its contacts for the next day.
func startSeven(t *testing.T, satellites int, speed float64) (*launch.Accord, *client.Client) {
	long(t)
	a := launchtest.Start(t, launch.Config{
		Speed: speed, SatellitesPerProcess: satellites, Size: charter.Size{Nations: 7, Replicas: 1, Stations: 14, Satellites: satellites},
	})
	c := launchtest.Client(t, a, 0)
	launchtest.Await(t, time.Minute, func(ctx context.Context) error {
		passes, err := c.Passes(ctx, client.PassFilter{Station: new(0), From: a.Charter.Start.Add(24 * time.Hour)})
		if err == nil && len(passes.Items) == 0 {
			return errors.New("tomorrow has no contacts yet")
		}
		return err
	})
	return a, c
}

func cutOffFirst(t *testing.T, a *launch.Accord, c *client.Client) *launch.Fault {
	cut, err := a.Cut([]int{0}, links.Silent)
	if err != nil {
		t.Fatal(err)
	}
	launchtest.Await(t, 20*time.Second, func(ctx context.Context) error {
		stations, err := c.Stations(ctx)
		for _, s := range stations {
			if s.Reachable != (s.Nation == 0) {
				return fmt.Errorf("station %d is not yet as a cut leaves it", s.Station)
			}
		}
		return err
	})
	return cut
}

// ownOpportunities counts the opportunities in an order's range that the nation's own quota covers.
func ownOpportunities(t *testing.T, a *launch.Accord, c *client.Client, r client.Request) (own int) {
	search := client.Search{
		Target: *r.Target, To: time.Unix(a.Clock().Now(), 0).Add(71 * time.Hour), DurationS: r.DurationS, EnergyJ: r.EnergyJ, StorageMB: r.StorageMB,
	}
	for o, err := range client.All(client.Paging{}, func(paging client.Paging) (client.Page[client.Opportunity], error) {
		search.Paging = paging
		return c.Opportunities(t.Context(), search)
	}) {
		if err != nil {
			t.Fatal(err)
		}
		if o.Availability == "own" {
			own++
		}
	}
	return own
}

// A place's first few sightings may all come after the contacts of just one partner (bug 53).
func TestAnOrderForAPlaceLooksBeyondTheSightingsThatOnePartnerCouldSpoil(t *testing.T) {
	a, c := startSeven(t, 240, 1)
	for i := range 200 {
		now := time.Unix(a.Clock().Now(), 0)
		o, err := c.Submit(t.Context(), imageOf(fmt.Sprint(i), client.Point{float64(i*37%360 - 180), float64(60 + i%23)}))
		if err != nil || o.Window == nil {
			t.Fatalf("order %d is %s %s: %v", i, o.State, o.Reason, err)
		}
		passes, err := c.Passes(t.Context(), client.PassFilter{Satellite: o.Satellite, From: now, To: o.Window.Start})
		if err != nil {
			t.Fatal(err)
		}
		carriers := map[int]bool{}
		for _, p := range passes.Items {
			if !p.Cutoff.Before(now) && !p.End.After(o.Window.Start) {
				carriers[p.Nation] = true
			}
		}
		if !carriers[0] && len(carriers) < 2 {
			t.Errorf("order %d has no deadline, and can go up only through %v", i, carriers)
		}
	}
}

// Orders that are sent together all begin with the same few sightings, and most find those full.
func TestOrdersForOnePlaceAreNotRefusedWhileOwnQuotaSeesIt(t *testing.T) {
	a, c := startSeven(t, 48, 1)
	cutOffFirst(t, a, c)
	ctx, done := hosttest.Limit(t, time.Minute)
	defer done()
	judge := func(t *testing.T, at client.Point, orders []client.Order) {
		states := map[string]int{}
		for _, o := range orders {
			if o.Window == nil {
				states[fmt.Sprintf("%s (%s)", o.State, o.Reason)]++
			}
		}
		if own := ownOpportunities(t, a, c, imageOf("", at)); len(states) > 0 && own > 0 {
			t.Errorf("of %d orders that may run at any time, these have no window: %v. Yet %d opportunities are on the nation's own quota", len(orders), states, own)
		}
	}
	inABatch := func(t *testing.T, at client.Point, ifShort client.IfShort) {
		var batch []client.Request
		for i := range 300 {
			batch = append(batch, imageOf(fmt.Sprint(ifShort, i), at))
			batch[i].IfShort = ifShort
		}
		results, err := c.SubmitBatch(ctx, batch)
		if err != nil {
			t.Fatal(err)
		}
		var orders []client.Order
		for _, result := range results {
			orders = append(orders, *result.Order)
		}
		judge(t, at, orders)
	}
	t.Run("in a batch", func(t *testing.T) { inABatch(t, harbour, client.Refuse) })
	t.Run("queued", func(t *testing.T) { inABatch(t, client.Point{-150, -70}, client.Queue) })
	t.Run("from many desks", func(t *testing.T) {
		at, orders := client.Point{-100, 65}, make([]client.Order, 300)
		var desks sync.WaitGroup
		for i := range orders {
			desks.Go(func() {
				var err error
				if orders[i], err = c.Submit(ctx, imageOf(fmt.Sprint("desk", i), at)); err != nil {
					t.Error(err)
				}
			})
		}
		desks.Wait()
		judge(t, at, orders)
	})
}

// The sightings that the order was queued with have passed by the time that the cut ends.
func TestAQueuedOrderForAPlaceIsGrantedOnceThePartnersAreBack(t *testing.T) {
	a, c := startSeven(t, 48, 600)
	cut := cutOffFirst(t, a, c)
	ctx, done := hosttest.Limit(t, 100*time.Second)
	defer done()
	request := imageOf("long", harbour)
	request.DurationS, request.IfShort = 30, client.Queue // a nation's blocks are 20 s
	request.NotBefore = time.Unix(a.Clock().Now(), 0).Add(2 * time.Hour)
	if order, err := c.Submit(ctx, request); err != nil || order.State != client.Queued {
		t.Fatalf("got %+v, %v", order, err)
	}
	if err := errors.Join(a.Clock().SleepUntil(ctx, request.NotBefore.Add(4*time.Hour).Unix()), cut.Undo()); err != nil {
		t.Fatal(err)
	}
	launchtest.Await(t, 15*time.Second, func(ctx context.Context) error {
		order, err := c.Order(ctx, request.ID)
		return unless(order.Window != nil, err, "the order is %s: %s", order.State, order.Advice)
	})
}

// Each order needs a search of the whole horizon, and together they need more time than one request
// has. It runs by itself, since it keeps a processor busy.
func TestABatchThatIsSentAgainIsAnsweredInTheEnd(t *testing.T) {
	a, c := startSeven(t, 240, 1)
	cutOffFirst(t, a, c)
	var batch []client.Request
	for i := range client.MaxBatch {
		batch = append(batch, imageOf(fmt.Sprint("o", i), client.Point{10 + float64(i)/50, 65}))
		batch[i].DurationS = 30 // a nation's blocks are 20 s
	}
	ctx, done := hosttest.Limit(t, time.Minute)
	defer done()
	sent := time.Now()
	results, err := c.SubmitBatch(ctx, batch)
	if err != nil && ctx.Err() != nil && stalls.HeldUp(sent) { // a busy host also slows the cores while it grants them
		hosttest.NoVerdict(t, "a minute brought no answer")
		results, err = c.SubmitBatch(launchtest.Within(t, time.Minute), batch)
	}
	if err != nil {
		saved, _ := c.Orders(t.Context(), client.OrderFilter{Paging: client.Paging{Limit: client.MaxBatch}})
		t.Fatalf("after a minute of tries, %d of %d orders are saved, and the desk has no answer: %v", len(saved.Items), len(batch), err)
	}
	if !slices.IsSortedFunc(results, func(a, b client.Result) int { return cmp.Compare(a.Order.Serial, b.Order.Serial) }) {
		t.Error("the orders were not decided in turn")
	}
}
