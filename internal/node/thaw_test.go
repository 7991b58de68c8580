package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// frozenFor is longer than any window of these tests is ahead.
const frozenFor = 40 * time.Hour

// A freezable is a lone nation of three replicas and three stations, in virtual time.
type freezable struct {
	*testing.T
	world *clock.Clock // the stations'
	nodes []*Node
	// stopStation[i] ends station i, and returns what starts it again.
	stopStation [3]func() (start func())
}

func withFreezableNation(t *testing.T, test func(*freezable)) {
	memnet.Test(t, func(t *testing.T) {
		must, network := (&virtualAccord{T: t}).must, new(memnet.Network)
		c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: 3, Satellites: 1})
		must(err)
		var dirs []string
		for i := range 3 {
			c.Nations[0].Replicas[i].Address, c.Stations[i].Address = network.Address(), network.Address()
			dirs = append(dirs, t.TempDir())
		}
		must(keys.SignAll(c))
		setting, stationsDir := clock.Setting{Mission: c.Start, Wall: time.Now(), Speed: 1}, t.TempDir()
		f := &freezable{T: t, world: clock.Fixed(setting)}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for i, dir := range dirs {
			var start func()
			start = func() {
				s, err := station.Open(station.Config{Charter: c, Station: i, Key: keys.Stations[i], Clock: f.world, DataDir: stationsDir, Network: network})
				must(err)
				listener, err := s.Listen("")
				must(err)
				ctx, cancel := context.WithCancel(t.Context())
				ended := make(chan struct{})
				running.Go(func() { _ = s.Run(ctx, listener); close(ended) })
				f.stopStation[i] = func() func() { cancel(); <-ended; return start }
			}
			start()
			must(replica.Found(dir))
			n, err := Open(Config{
				Charter: c, Replica: i, Key: keys.Replicas[0][i], NationKey: keys.Nations[0], Dir: dir,
				Network: network, Clock: clock.Fixed(setting), Log: slog.New(slog.DiscardHandler),
			})
			must(err)
			running.Go(func() { _ = n.Run(t.Context()) })
			f.nodes = append(f.nodes, n)
		}
		time.Sleep(15 * time.Second)
		test(f)
	})
}

// freeze lets frozenFor pass for the stations, within a microsecond of the replicas'. It leaves no trace in any buffer.
func (f *freezable) freeze() {
	run := func(speed float64) {
		f.world.Set(clock.Setting{Mission: f.world.Setting().At(time.Now()), Wall: time.Now(), Speed: speed})
	}
	run(float64(frozenFor / time.Microsecond))
	f.readStations()
	time.Sleep(time.Microsecond)
	run(1)
	f.readStations()
}

// readStations makes the stations look at their clocks, and tells the replicas nothing.
func (f *freezable) readStations() {
	for i := range 3 {
		conn, err := f.nodes[0].endpoint.Dial(wire.Identity{Role: wire.Station, Index: i})
		if err == nil {
			_, err = wire.NewStationClient(conn).Uptime(f.Context(), new(wire.TimeRequest))
			conn.Close()
		}
		if err != nil {
			f.Fatal(err)
		}
	}
}

// order asks for a window that is too far ahead to be sealed.
func (f *freezable) order(n *Node, id string) (*ledger.Order, error) {
	return n.Submit(f.Context(), &ledger.Request{Id: id, DurationS: 5, NotBefore: n.charter.Start.Add(30 * time.Hour).Unix()}, "")
}

// The only sign of the freeze is in the stations' answers to the order's own piece of the copy.
func TestAThawWithNoOtherSignGrantsNoWindowThatHasPassed(t *testing.T) {
	for asked := range 3 {
		t.Run(fmt.Sprint(asked), func(t *testing.T) {
			withFreezableNation(t, func(f *freezable) {
				time.Sleep(7 * time.Millisecond)
				f.freeze()
				thawed, n := time.Now(), f.nodes[asked]
				var withheld []string
				for i := 0; time.Since(thawed) < time.Second; i++ {
					sentAfter := time.Since(thawed)
					if o, err := f.order(n, fmt.Sprint(i)); errors.Is(err, errWindowPassed) {
						withheld = append(withheld, fmt.Sprint(i))
					} else if err == nil && o.State == msg.State_ACCEPTED && o.Start < f.world.Now() {
						t.Errorf("%v after the thaw, replica %d granted a window that had passed", sentAfter, asked)
					}
					time.Sleep(20 * time.Millisecond)
				}
				if len(withheld) != 1 {
					t.Errorf("replica %d withheld the answers to %v, not only to the first order", asked, withheld)
				}
				for _, id := range withheld {
					o, err := f.order(n, id)
					if err != nil || o.State != msg.State_EXPIRED || o.Reason != msg.Reason_MISSED || msg.Ran(o.State, o.Reason.Doubt()) != "no" {
						t.Errorf("a second after the thaw, order %s is %v (%v)", id, o, err)
					}
				}
			})
		})
	}
}

// The replica that takes the order knows nothing as it dates the batch.
func TestASiblingWhoseClockWasSetAtTheThawStopsAGrantThatItHelpsToCommit(t *testing.T) {
	for asked := range 3 {
		t.Run(fmt.Sprint(asked), func(t *testing.T) {
			withFreezableNation(t, func(f *freezable) {
				time.Sleep(7 * time.Millisecond)
				f.freeze()
				for i, n := range f.nodes {
					if i != asked {
						n.config.Clock.Set(f.world.Setting())
					}
				}
				if o, err := f.order(f.nodes[asked], "first"); !errors.Is(err, errWindowPassed) {
					t.Errorf("replica %d answered %v (%v)", asked, o, err)
				}
				time.Sleep(time.Second)
				if o, err := f.order(f.nodes[asked], "first"); o.GetState() != msg.State_EXPIRED {
					t.Errorf("a second later replica %d answered %v (%v)", asked, o, err)
				}
			})
		})
	}
}

func TestTheFirstOrderAfterAThawGetsNoWindowThatHasPassed(t *testing.T) {
	withFreezableNation(t, func(f *freezable) {
		time.Sleep(7 * time.Millisecond)
		f.freeze()
		if o, err := f.order(f.nodes[0], "first"); err == nil && o.State == msg.State_ACCEPTED && o.Start < f.world.Now() {
			t.Error("the order got a window that had passed")
		}
	})
}
