package trials

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// Only a partner's station can take the orders up. It is lost, and comes back while the nation is away.
func TestAStationThatCameBackWhileTheNationWasAwayCausesNoRefusal(t *testing.T) {
	long(t)
	t.Parallel()
	const partner, nation = 0, 1 // which has no station of its own, since every answer would wait for that
	for name, leave := range map[string]func(trial, launch.Target) func(){"paused": trial.pause, "killed": trial.kill} {
		t.Run(name, func(t *testing.T) {
			tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1, Stations: 1, Satellites: 24}, Links: links.Conditions{RTT: 200 * time.Millisecond}})
			var pass client.Pass
			tr.await(func(ctx context.Context) error {
				passes, err := tr.desks[nation].Passes(ctx, client.PassFilter{From: tr.now().Add(30 * time.Minute), To: tr.now().Add(time.Hour)})
				return unless(slices.ContainsFunc(passes.Items, func(p client.Pass) bool { pass = p; return p.Nation == partner && p.Reachable }), err, "the partner has no pass")
			})
			request := func(id string, i int) client.Request {
				return client.Request{ID: fmt.Sprint(id, i), Satellite: &pass.Satellite, NotAfter: pass.End.Add(30 * time.Minute), DurationS: 1, Acknowledge: client.InTurn}
			}
			restart, tries := tr.kill(launch.Station(partner)), 0
			tr.await(func(context.Context) error {
				tries++
				order := tr.submit(nation, request("lost-", tries))
				return unless(order.Reason == "station_unreachable", nil, "with no station, an order is %s", order.State)
			})
			comeBack := leave(tr, launch.AllReplicas(nation))
			restart()
			<-time.After(6 * time.Second) // the length of the fault
			var desks sync.WaitGroup
			defer desks.Wait()
			for i := range 8 {
				desks.Go(func() {
					if order, err := tr.desks[nation].Submit(tr.ctx(), request("back-", i).Exact()); err != nil || order.Window == nil {
						t.Errorf("6 s after the station came back, an order is %s %s (%v)", order.State, order.Reason, err)
					}
				})
			}
			comeBack()
		})
	}
}
