package controls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/workload"
)

const (
	crisisLasts = 2 * time.Minute // of wall time
	maxInFlight = 512             // orders of one nation

	// A crisis is to be watched, so it must leave a small machine responsive.
	// On two cores this is still many times the hungry nation's share.
	ordersPerCoreS = 40
)

// CrisisStatus is how a crisis has gone so far. It is for show; drills measure.
type CrisisStatus struct {
	Running    bool  `json:"running"`
	Nation     int   `json:"nation"`
	Satellites []int `json:"satellites"`
	Granted    int   `json:"granted"`
	Borrowed   int   `json:"borrowed"` // of those granted
	Refused    int   `json:"refused"`
	Unanswered int   `json:"unanswered"`
}

type crisis struct {
	mu    sync.Mutex
	tally CrisisStatus // guarded by mu
}

func (c *crisis) status() *CrisisStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	return new(c.tally)
}

func (p *Panel) startCrisis(_ context.Context, r Request) (string, error) {
	a := p.accord
	if p.crisis != nil && p.crisis.status().Running {
		return "", errors.New("a crisis is under way already")
	}
	hungry, err := a.Charter.FindNation(string(cmp.Or(r.Nation, "0")))
	if err != nil {
		return "", err
	}
	speed := a.Clock().Speed()
	w, hot := workload.Rush(workload.Header{
		Nations: len(a.Charter.Nations), Stations: a.Charter.CountStations(), Satellites: len(a.Charter.Satellites),
		Speed: speed, Ends: crisisLasts.Seconds() * speed,
	}, hungry, float64(ordersPerCoreS*min(16, runtime.GOMAXPROCS(0))), rand.Uint64())
	slices.Sort(hot)

	var desks []*client.Client
	for nation := range a.Charter.Nations {
		desk, err := client.New(client.Config{Endpoints: a.APIs(nation), Token: a.Token(nation)})
		if err != nil {
			return "", err
		}
		desks = append(desks, desk)
	}
	c := &crisis{tally: CrisisStatus{Running: true, Nation: hungry, Satellites: hot}}
	p.crisis = c
	p.crises.Go(func() {
		began := a.Clock().Now()
		var sending sync.WaitGroup
		for nation, desk := range desks {
			sending.Go(func() { p.play(c, w, began, nation, desk) })
		}
		sending.Wait()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.tally.Running = false
	})
	return fmt.Sprintf("started a crisis of two minutes: %s wants satellites %v", p.names([]int{hungry}), hot), nil
}

// play sends one nation's orders, each when it is due.
func (p *Panel) play(c *crisis, w *workload.Workload, began int64, nation int, desk *client.Client) {
	defer desk.Close()
	var sending sync.WaitGroup
	defer sending.Wait()
	room := make(chan struct{}, maxInFlight)
	for _, event := range w.Events {
		if event.Order == nil || event.Order.Nation != nation {
			continue
		}
		if p.accord.Clock().SleepUntil(p.serving, began+int64(event.At)) != nil {
			return
		}
		select {
		case room <- struct{}{}:
		default:
			c.count(client.Order{}, errors.New("the nation isn't keeping up"))
			continue
		}
		sending.Go(func() {
			ctx, cancel := context.WithTimeout(p.serving, 10*time.Second)
			defer cancel()
			id := fmt.Sprintf("crisis-%d-%s", began, event.Order.ID)
			c.count(desk.Submit(ctx, event.Order.Request(id, began)))
			<-room
		})
	}
}

func (c *crisis) count(order client.Order, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil:
		c.tally.Unanswered++
	case order.Window == nil:
		c.tally.Refused++
	case order.Borrowed:
		c.tally.Borrowed++
		fallthrough
	default:
		c.tally.Granted++
	}
}
