package node

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
)

// The replica's mission clocks stand still for a minute. The request comes in the instant in which they go on.
func TestAClientsClockMakesAThawedReplicaAskItsStationsFirst(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		must, network := (&virtualAccord{T: t}).must, new(memnet.Network)
		c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 3, Satellites: 1})
		must(err)
		c.Nations[0].Replicas[0].Address = network.Address()
		for i := range c.Stations {
			c.Stations[i].Address = network.Address()
		}
		must(keys.SignAll(c))
		setting := clock.Setting{Mission: c.Start, Wall: time.Now(), Speed: 1}
		right, own, dir, stationsDir := clock.Fixed(setting), clock.Fixed(setting), t.TempDir(), t.TempDir()
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for i, key := range keys.Stations {
			s, err := station.Open(station.Config{Charter: c, Station: i, Key: key, Clock: right, DataDir: stationsDir, Network: network})
			must(err)
			listener, err := s.Listen("")
			must(err)
			running.Go(func() { _ = s.Run(t.Context(), listener) })
		}
		must(replica.Found(dir))
		n, err := Open(Config{Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dir, Network: network, Clock: own, Log: slog.New(slog.DiscardHandler)})
		must(err)
		running.Go(func() { _ = n.Run(t.Context()) })

		time.Sleep(5 * time.Second)
		stopped := own.Setting().At(time.Now())
		own.Set(clock.Setting{Mission: stopped})
		time.Sleep(time.Minute + compareEvery/2)
		own.Set(clock.Setting{Mission: stopped, Wall: time.Now(), Speed: 1})
		for _, client := range []struct{ aheadS, behindS int64 }{{0, 60}, {60, 0}} {
			began := time.Now()
			n.CheckTime(t.Context(), began.Add(time.Duration(client.aheadS)*time.Second))
			now, err := n.AwaitNow(t.Context())
			if err != nil || right.Now()-now != client.behindS || time.Since(began) > 10*time.Millisecond {
				t.Errorf("for a client that is %d s ahead, it is %d s behind after %v (%v)", client.aheadS, right.Now()-now, time.Since(began), err)
			}
		}
	})
}
