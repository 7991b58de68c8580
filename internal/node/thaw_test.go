package node

import (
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
			s, err := station.Open(station.Config{Charter: c, Station: i, Key: keys.Stations[i], Clock: f.world, DataDir: stationsDir, Network: network})
			must(err)
			listener, err := s.Listen("")
			must(err)
			running.Go(func() { _ = s.Run(t.Context(), listener) })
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

// A limit: with no sign of the freeze, the nation is in the very state of one that had no fault.
func TestAThawWithNoSignCostsOnlyTheOrdersOfAQuarterSecondWhichEndTruly(t *testing.T) {
	withFreezableNation(t, func(f *freezable) {
		time.Sleep(7 * time.Millisecond)
		f.freeze()
		thawed, n := time.Now(), f.nodes[0]
		var passed []*ledger.Order
		for i := 0; time.Since(thawed) < time.Second; i++ {
			sentAfter := time.Since(thawed)
			if o, err := f.order(n, fmt.Sprint(i)); err == nil && o.State == msg.State_ACCEPTED && o.Start < f.world.Now() {
				if passed = append(passed, o); sentAfter > compareEvery {
					t.Errorf("%v after the thaw, an order got a window that had passed", sentAfter)
				}
			}
			time.Sleep(20 * time.Millisecond)
		}
		if len(passed) == 0 {
			t.Error("no order got a window that had passed, so the limit is gone or the test is wrong")
		}
		for i, granted := range passed {
			if i > 0 && granted.Start < passed[i-1].Start+5 {
				t.Errorf("order %d overlaps the one before", i)
			}
			o, err := f.order(n, granted.Request.Id)
			if err != nil || o.State != msg.State_EXPIRED || o.Reason != msg.Reason_MISSED || msg.Ran(o.State, o.Reason.Doubt()) != "no" {
				t.Errorf("a second after the thaw, order %d is %v (%v)", i, o, err)
			}
		}
	})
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
