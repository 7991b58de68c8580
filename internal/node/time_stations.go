package node

import (
	"context"
	"slices"
	"sync"
	"time"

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

// followStations keeps asking those that the nation's roster lists.
func (t *timekeeper) followStations(ctx context.Context) {
	for ctx.Err() == nil {
		t.askStations(ctx)
		var former []int
		own := t.node.ownStations()
		for _, station := range own {
			former = append(former, slices.Index(t.stations, station))
		}
		t.with(func(k *timekeeping.Keeper, _ timekeeping.Moment) { k.ChangeStations(former) })
		t.stations = own
	}
}

// askStations asks for their uptimes, until the roster has others: one at each beat, or all while there is a question to settle.
func (t *timekeeper) askStations(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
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
	beats := time.NewTicker(compareEvery)
	defer beats.Stop()
	for beat, all := 0, true; slices.Equal(t.stations, t.node.ownStations()); beat++ {
		for i, bell := range bells {
			if all || i == beat%len(bells) {
				bell.Ring()
			}
		}
		select {
		case <-beats.C:
			t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) { all = k.WantsStations(m) })
		case <-t.askAll:
			all = true
		case <-ctx.Done():
			return
		}
	}
}

func (t *timekeeper) readStation(ctx context.Context, i int, station wire.StationClient) {
	fetchTime(ctx, t, station.Uptime, func(m timekeeping.Moment, c *wire.Count, tookMs int64) {
		t.keeper.HearStation(m, i, timekeeping.Count{Boot: c.Boot, SteadyMs: c.SteadyMs, Speed: c.Speed}, tookMs)
	})
}

// CheckTime is given a client's clock. If that is ahead of this machine's, the replica may just have thawed, so this
// waits until most stations have answered afresh. A client whose clock is wrong delays only its own requests.
func (n *Node) CheckTime(ctx context.Context, sent time.Time) {
	const tolerance, patience = 3 * time.Second, time.Second
	if time.Until(sent) <= tolerance || n.Speed() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	t := n.time
	beforeMs := time.Since(t.started).Milliseconds() - 1
	t.askAll.Ring()
	for heard := false; !heard && clock.Pause(ctx, 2*time.Millisecond); {
		t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) { heard = k.HeardStations(m, beforeMs) })
	}
}
