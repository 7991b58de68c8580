package node

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
)

// A trial's clock is set to start later, and meanwhile the replicas stall. Their readings of each other's clocks grow old,
// but no clock moves.
func TestANationGainsNoTimeWhileAFastClockHasYetToStart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		must, network := (&virtualAccord{T: t}).must, new(memnet.Network)
		c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: 4, Satellites: 1})
		must(err)
		for i := range c.Nations[0].Replicas {
			c.Nations[0].Replicas[i].Address = network.Address()
		}
		for i := range c.Stations {
			c.Stations[i].Address = network.Address()
		}
		must(keys.SignAll(c))
		setting := clock.Setting{Mission: c.Start, Wall: time.Now().Add(20 * time.Second), Speed: 240}
		right, dir := clock.Fixed(setting), t.TempDir()
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for i, key := range keys.Stations {
			s, err := station.Open(station.Config{Charter: c, Station: i, Key: key, Clock: right, DataDir: dir, Network: network})
			must(err)
			listener, err := s.Listen("")
			must(err)
			running.Go(func() { _ = s.Run(t.Context(), listener) })
		}
		var nodes []*Node
		var hosts []*host
		for i, key := range keys.Replicas[0] {
			dir, h := filepath.Join(dir, fmt.Sprint("replica-", i)), &host{Network: network}
			must(replica.Found(dir))
			n, err := Open(Config{Charter: c, Replica: i, Key: key, NationKey: keys.Nations[0], Dir: dir, Network: h, Clock: right, Log: slog.New(slog.DiscardHandler)})
			must(err)
			running.Go(func() { _ = n.Run(t.Context()) })
			nodes, hosts = append(nodes, n), append(hosts, h)
		}
		// Uptimes are in whole milliseconds, each a quarter of a mission second. So a running clock's reading can round up.
		const roundingS = 1
		expectTrueTime := func(forTime time.Duration) {
			for until := time.Now().Add(forTime); time.Now().Before(until); time.Sleep(110 * time.Millisecond) {
				for i, n := range nodes {
					if leadS := n.Now() - right.Now(); leadS > 0 && time.Now().Before(setting.Wall) || leadS > roundingS {
						t.Errorf("%v before the start, replica %d is %d s ahead", time.Until(setting.Wall), i, leadS)
						return
					}
				}
			}
		}
		time.Sleep(8 * time.Second)
		for _, h := range hosts {
			for _, r := range c.Nations[0].Replicas {
				h.far.Store(r.Address, 700*time.Millisecond)
			}
		}
		expectTrueTime(4 * time.Second)
		for _, h := range hosts {
			h.far.Clear()
		}
		expectTrueTime(time.Until(setting.Wall) + 5*time.Second)
		time.Sleep(time.Until(setting.Wall) + 5*time.Second)
		for i, n := range nodes {
			if told := n.time.tell(); max(told.Now-right.Now(), right.Now()-told.Now, told.ClockErrorS) > roundingS {
				t.Errorf("once the clock runs, replica %d is %d s ahead, and allows for %d s more", i, told.Now-right.Now(), told.ClockErrorS)
			}
		}
	})
}
