package trials

import (
	"context"
	"sync"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
)

func TestAWatchMissesNoOrderWhileReplicasDie(t *testing.T) {
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1, Satellites: 6}})
	var seen sync.Map
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	watching.Go(func() {
		for order, err := range tr.desks[0].Watch(t.Context(), client.WatchFilter{}) {
			if seen.Store(order.ID, order.Serial); err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
		}
	})
	stop := tr.load()
	var first uint64 // the serial of an order that the watch has seen, and so before all that it must see
	tr.await(func(context.Context) error {
		seen.Range(func(_, serial any) bool { first = serial.(uint64); return false })
		return unless(first != 0, nil, "the watch has seen nothing")
	})
	for replica := range 3 {
		restart := tr.kill(launch.Replica(0, replica))
		tr.awaitGrants(0, 20)
		restart()
		tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready })
	}
	stop()
	for _, order := range tr.told.orders {
		tr.await(func(context.Context) error {
			_, ok := seen.Load(order.ID)
			return unless(ok || order.Serial < first, nil, "the watch has missed order %s", order.ID)
		})
	}
}
