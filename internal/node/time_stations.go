package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/timekeeping"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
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
	pool := t.node.peers.Stations
	for i, station := range t.stations {
		bell := clock.NewBell()
		bells = append(bells, bell)
		tasks.Go(func() {
			defer pool.Use(station)()
			for {
				select {
				case <-bell:
					if conn, err := pool.Conn(station); err == nil { // or it has no address, as the leader logs
						t.readStation(ctx, i, wire.NewStationClient(conn))
					}
				case <-ctx.Done():
					return
				}
			}
		})
	}
	for beat, all := 0, true; slices.Equal(t.stations, t.node.ownStations()); beat++ {
		for i, bell := range bells {
			if all || i == beat%len(bells) {
				bell.Ring()
			}
		}
		select {
		case <-time.After(clock.UntilBeat(compareEvery, 0)):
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
	if time.Until(sent) <= tolerance || n.config.Clock.Pace() == 0 {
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

// Stamp returns the clock that goes with each of Raft's messages. So a replica that helps to commit a batch
// tells of a thaw, if it knows of one, before the batch's orders are answered.
func (t *timekeeper) Stamp() (clockMs int64) {
	t.locked(func(k *timekeeping.Keeper, m timekeeping.Moment) { clockMs = k.Latest(m) })
	return clockMs
}

// HearStamp takes a sibling's Stamp.
func (t *timekeeper) HearStamp(member int, clockMs int64) {
	t.glimpse(timekeeping.Source{Index: member}, clockMs)
}

func (t *timekeeper) glimpse(from timekeeping.Source, clockMs int64) {
	t.locked(func(k *timekeeping.Keeper, m timekeeping.Moment) { k.Glimpse(m, from, clockMs) })
}

// hearClock takes the clock in a station's heartbeat. Those that were sent during a freeze wait in the network's buffers.
func (ln *stationStream) hearClock(clockS int64) {
	if n := ln.node; n.charter.Station(ln.station).Nation == n.Nation() {
		n.time.glimpse(timekeeping.Source{Station: true, Index: ln.station}, clockS*1000)
	}
}

// hearStationClock takes the clock that comes with a keeper's answer to a piece of the copy. The leader passes
// these on with its word that a change is safe. So every grant meets the signs of a freeze before it is answered.
func (t *timekeeper) hearStationClock(station int, clockS int64) {
	t.keepersClocks.post(station, clockS)
	t.glimpse(timekeeping.Source{Station: true, Index: station}, clockS*1000)
}

// stationClocks returns the last that was heard of each keeper. The map must not be changed.
func (t *timekeeper) stationClocks() map[int32]int64 { return t.keepersClocks.read() }

// hearStationClocks takes the leader's stationClocks.
func (t *timekeeper) hearStationClocks(clocks map[int32]int64) {
	t.locked(func(k *timekeeping.Keeper, m timekeeping.Moment) {
		for station, clockS := range clocks {
			k.Glimpse(m, timekeeping.Source{Station: true, Index: int(station)}, clockS*1000)
		}
	})
}

// A clockBoard has some stations' clocks, in seconds. Each changes once in a mission second, and is read
// for every answer that a follower gives. So a change copies the map, and reading takes no lock.
type clockBoard struct {
	posting sync.Mutex
	clocks  atomic.Pointer[map[int32]int64]
}

func (b *clockBoard) read() map[int32]int64 {
	if clocks := b.clocks.Load(); clocks != nil {
		return *clocks
	}
	return nil
}

func (b *clockBoard) post(station int, clockS int64) {
	b.posting.Lock()
	defer b.posting.Unlock()
	if old := b.read(); old[int32(station)] != clockS {
		next := make(map[int32]int64, len(old)+1)
		maps.Copy(next, old)
		next[int32(station)] = clockS
		b.clocks.Store(&next)
	}
}

var errWindowPassed = fmt.Errorf("%w: it has just found that it was frozen past this order's window; send the order again for its ending", ErrUnavailable)

// checkWindow keeps a desk from being told of a grant whose window a thaw has shown to be over. The next tick expires the order.
func (t *timekeeper) checkWindow(ctx context.Context, o *ledger.Order) (err error) {
	if o.State != msg.State_ACCEPTED && o.State != msg.State_HELD {
		return nil
	}
	told := t.tell()
	if told.Premature {
		told, err = t.await(ctx)
	}
	if err == nil && o.Start < told.CountedFrom {
		return errWindowPassed
	}
	return err
}
