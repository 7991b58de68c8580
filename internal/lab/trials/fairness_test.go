package trials

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// deskWith returns a client of the first nation's first replica, with a token of its own. It tries each call once.
func (tr trial) deskWith(name string) *client.Client {
	token, err := tr.desks[0].CreateToken(tr.ctx(), name, client.Task)
	tr.must(err)
	c, err := client.New(client.Config{Endpoints: tr.accord.APIs(0)[:1], Token: token.Secret, NoRetry: true, Window: 4096})
	tr.must(err)
	tr.Cleanup(c.Close)
	return c
}

// The greedy desk orders by place, which costs enough that no machine keeps up, and stays within
// the API's gates. It runs by itself, since it takes all the processors that it can get.
func TestAGreedyDeskIsTurnedAwayAndAModestOneIsServed(t *testing.T) {
	long(t)
	tr := attend(t, launchtest.Start(t, launch.Config{Speed: 1, SatellitesPerProcess: 120, Size: charter.Size{Nations: 1, Satellites: 240, Stations: 6}}))
	greedy, modest := tr.deskWith("greedy"), tr.deskWith("modest")
	var ids atomic.Int64
	order := func() client.Request {
		n := ids.Add(1)
		return client.Request{ID: fmt.Sprint("o", n), Target: &client.Point{float64(n % 180), 60}, DurationS: 2, Acknowledge: client.InTurn}
	}
	early := order()
	_, err := greedy.Submit(tr.ctx(), early)
	tr.must(err)

	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	turnedAway := make(chan string, 100) // the first id of each request
	for sender := range 2000 {
		flood.Go(func() {
			for ctx.Err() == nil {
				batch := []client.Request{order()}
				var err error
				if sender >= 30 {
					_, err = greedy.Submit(ctx, batch[0])
				} else {
					for len(batch) < client.MaxBatch {
						batch = append(batch, order())
					}
					_, err = greedy.SubmitBatch(ctx, batch)
				}
				if p, ok := errors.AsType[*client.Problem](err); ok && p.Status == http.StatusTooManyRequests {
					select {
					case turnedAway <- batch[0].ID:
					default:
					}
					select {
					case <-time.After(time.Second):
					case <-ctx.Done():
					}
				}
			}
		})
	}
	tr.await(func(context.Context) error {
		return unless(len(turnedAway) == cap(turnedAway), nil, "too few were turned away")
	})
	// The orders that were at work before the limit fell come first.
	tr.await(func(ctx context.Context) error {
		sent := host.Start()
		_, err := modest.Submit(ctx, order())
		return unless(sent.Elapsed() < time.Second, err, "the modest desk waited %v", sent.Elapsed())
	})

	var waits, wallWaits []time.Duration
	for range 40 {
		sent, began := host.Start(), time.Now()
		_, err := modest.Submit(tr.ctx(), order())
		tr.must(err)
		waits, wallWaits = append(waits, sent.Elapsed()), append(wallWaits, time.Since(began))
	}
	if slices.Sort(waits); waits[len(waits)/2] > time.Second/2 {
		t.Errorf("the modest desk waited %v", waits)
	} else if slices.Sort(wallWaits); wallWaits[len(wallWaits)/2] > time.Second/2 {
		hosttest.NoVerdict(t, "the modest desk waited %v", wallWaits)
	}
	t.Logf("the modest desk's median wait was %v, and its longest %v", waits[len(waits)/2], waits[len(waits)-1])
	for range 10 {
		_, err = greedy.Cancel(tr.ctx(), early.ID)
		tr.must(err)
		_, err = greedy.Status(tr.ctx())
		tr.must(err)
	}
	stop()
	flood.Wait()
	for len(turnedAway) > 0 {
		if o, err := modest.Order(tr.ctx(), <-turnedAway); client.CodeOf(err) != client.CodeNotFound {
			t.Fatalf("%s was turned away, and is %s: %v", o.ID, o.State, err)
		}
	}
}
