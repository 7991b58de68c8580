package web_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// TestFailover keeps desks ordering while the leader is paused and then killed.
// Each order must be answered, and saved once, however many replicas it went to.
func TestFailover(t *testing.T) {
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1}})}
	ctx, c := within(t, time.Minute), launchtest.Client(t, a.Accord, 0)

	answered := map[string]client.Order{}
	round := func(name string, meanwhile func()) {
		var desks sync.WaitGroup
		var mu sync.Mutex
		var longest time.Duration
		for desk := range 6 {
			desks.Go(func() {
				for i := range 40 {
					if desk == 0 && i == 5 {
						meanwhile()
					}
					sent := time.Now()
					order, err := c.Submit(ctx, small(fmt.Sprintf("%s-%d-%d", name, desk, i), desk))
					if err != nil || order.LaneNumber == 0 {
						t.Errorf("got %+v, %v", order, err)
						return
					}
					mu.Lock()
					answered[order.ID], longest = order, max(longest, time.Since(sent))
					mu.Unlock()
				}
			})
		}
		desks.Wait()
		t.Logf("%s: the longest wait was %v", name, longest)
	}
	inflict := func(name string, fault func(context.Context, launch.Target) (*launch.Fault, error)) (*launch.Fault, int) {
		leader := must(a.LeaderOf(ctx, 0))(t)
		var undo *launch.Fault
		var err error
		round(name, func() { undo, err = fault(ctx, launch.Replica(0, leader)) })
		return must(undo, err)(t), leader
	}

	pause, sleeper := inflict("paused", a.Pause)
	round("missed", func() {})
	if err := pause.Undo(); err != nil {
		t.Fatal(err)
	}
	// It wakes believing that it leads. It may say that it can't answer, but not that there is no such order.
	launchtest.Await(t, 20*time.Second, func(ctx context.Context) error {
		_, err := a.only(t, 0, sleeper, a.Token(0)).Order(ctx, "missed-5-39")
		if client.CodeOf(err) == client.CodeNotFound {
			t.Fatal("the old leader gave a stale read")
		}
		return err
	})
	inflict("killed", a.Kill)

	saved := 0
	for order, err := range client.EvenIfIncomplete(c.AllOrders(ctx, client.OrderFilter{})) {
		saved++
		if told := answered[must(order, err)(t).ID]; told.Serial != order.Serial || told.LaneNumber != order.LaneNumber || *told.Window != *order.Window {
			t.Errorf("the desk was told %+v, and the ledger has %+v", told, order)
		}
	}
	if saved != len(answered) || saved != 3*6*40 {
		t.Errorf("%d orders were answered, and %d saved", len(answered), saved)
	}

	// The last replica can't know what it has missed. It shows how it stands, and no orders.
	leader := must(a.LeaderOf(ctx, 0))(t)
	must(a.Kill(ctx, launch.Replica(0, leader)))(t)
	lone := must(client.New(client.Config{Endpoints: a.APIs(0), Token: a.Token(0), NoRetry: true}))(t)
	defer lone.Close()
	if order, err := lone.Order(ctx, "missed-5-39"); err == nil || client.CodeOf(err) == client.CodeNotFound {
		t.Errorf("without a majority it answered %+v, %v", order, err)
	}
	launchtest.Await(t, 20*time.Second, func(ctx context.Context) error {
		if status, err := c.Status(ctx); err != nil || status.Ready || status.Waiting == "" {
			return fmt.Errorf("its status is %+v, %v", status, err)
		}
		return nil
	})
}
