package node

import (
	"context"
	"sync"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/timekeeping"
	"accord.example/boreal/internal/wire"
)

// ownStations returns the numbers of the nation's stations.
func (n *Node) ownStations() (own []int) {
	for i, s := range n.endpoint.Charter().StationsInService() {
		if s.Nation == n.Nation() {
			own = append(own, i)
		}
	}
	return own
}

// followStations asks the nation's stations for their uptimes: one at each beat, or all while there is a question to settle.
func (t *timekeeper) followStations(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var bells []clock.Bell
	for i, station := range t.stations {
		conn, err := t.node.endpoint.Dial(wire.Identity{Role: wire.Station, Index: station})
		if err != nil {
			continue // it has no address, as the leader logs
		}
		bell := clock.NewBell()
		bells = append(bells, bell)
		tasks.Go(func() {
			defer conn.Close()
			for {
				select {
				case <-bell:
					t.readStation(ctx, i, wire.NewStationClient(conn))
				case <-ctx.Done():
					return
				}
			}
		})
	}
	beat := 0
	clock.Every(ctx, compareEvery, func() {
		var all bool
		t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) { all = k.WantsStations(m) })
		beat++
		for i, bell := range bells {
			if all || i == beat%len(bells) {
				bell.Ring()
			}
		}
	})
}

func (t *timekeeper) readStation(ctx context.Context, i int, station wire.StationClient) {
	fetchTime(ctx, t, station.Uptime, func(m timekeeping.Moment, c *wire.Count, tookMs int64) {
		t.keeper.HearStation(m, i, timekeeping.Count{Boot: c.Boot, SteadyMs: c.SteadyMs, Speed: c.Speed}, tookMs)
	})
}
