package offsite

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

const ms = time.Millisecond

// place moves the stations so far away, and starts a replica that has sent them all that it has.
func (r *rig) place(flush time.Duration, roundTrips ...time.Duration) (c *Copy, stop func()) {
	r.flush.Store(int64(flush))
	for i, roundTrip := range roundTrips {
		r.sites[i].roundTrip.Store(int64(roundTrip))
	}
	c, stop = r.start(store.NewMemory())
	r.save(0)
	r.pass(10 * time.Second)
	return c, stop
}

// A load is orders that come at a steady rate, each of which waits at the gate.
type load struct {
	done  sync.WaitGroup
	mu    sync.Mutex
	waits []time.Duration // of those that have passed
}

// offer saves some batches of orders, one after each gap. It doesn't wait for the last to pass.
func (r *rig) offer(ctx context.Context, c *Copy, batches, orders int, gap time.Duration) *load {
	l, first := new(load), r.saved()
	for batch := range batches {
		var commands []*ledger.Command
		for i := range orders {
			request := &ledger.Request{Id: fmt.Sprint("order-", first+batch*orders+i), DurationS: 1, NotAfter: r.charter.Start.Unix() + 3600}
			commands = append(commands, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
		}
		hold, began := c.Gate.Hold(), time.Now()
		r.must(r.commit(commands...))
		end := r.tellGate(c)
		l.done.Go(func() {
			if hold.AwaitPosition(ctx, end.Position) == nil {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.waits = append(l.waits, time.Since(began))
			}
		})
		r.pass(gap)
	}
	return l
}

// expectWaits offers orders, and expects each to pass within some bounds.
func (r *rig) expectWaits(c *Copy, batches, orders int, gap, least, most time.Duration) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), time.Duration(batches)*gap+time.Minute)
	defer cancel()
	l := r.offer(ctx, c, batches, orders, gap)
	if l.done.Wait(); len(l.waits) < batches {
		r.Fatalf("only %d of %d have passed", len(l.waits), batches)
	}
	if slices.Min(l.waits) < least || slices.Max(l.waits) > most {
		r.Errorf("the waits were %v to %v, and not %v to %v", slices.Min(l.waits), slices.Max(l.waits), least, most)
	}
}

// expectHeld loses the replica's disk, and expects some of the stations to have at least so many orders.
func (r *rig) expectHeld(orders int, stations ...int) {
	r.Helper()
	for i := range r.stops {
		if r.restart(i); !slices.Contains(stations, i) {
			r.wipe(i)
		}
	}
	_, stop := r.start(store.NewMemory())
	defer stop()
	if r.pass(time.Minute); r.saved() < orders {
		r.Errorf("stations %v have %d orders of %d", stations, r.saved(), orders)
	}
}

// A piece may have to wait out one flush that is under way.
func TestTheWaitIsOneRoundTripToTheQuickestMajority(t *testing.T) {
	const flush = 4 * ms
	for _, roundTrip := range []time.Duration{20 * ms, 300 * ms} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			withRig(t, func(r *rig) {
				c, stop := r.place(flush, 600*ms, roundTrip, 10*ms)
				defer stop()
				r.offer(r.Context(), c, 1, 1, time.Second) // an idle leader's call takes the rig's stations a flush too
				r.expectWaits(c, 100, 1, 37*ms, roundTrip+flush, roundTrip+flush)
				r.offer(r.Context(), c, 1000, 1, 2*ms).done.Wait() // in which the windows grow
				r.expectWaits(c, 500, 1, 3*ms, roundTrip+flush, roundTrip+2*flush)
			})
		})
	}
}

func TestAStationFlushesAllThatHasComeAtOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		const flush = 20 * ms
		c, stop := r.place(flush)
		before := r.sites[0].flushes.Load()
		r.expectWaits(c, 200, 1, 2*ms, flush, 2*flush)
		if flushes := r.sites[0].flushes.Load() - before; flushes > 22 {
			r.Errorf("400 ms of orders took %d flushes of %v", flushes, flush)
		}
		stop()
		r.expectHeld(200, 0)
	})
}

func TestAStationThatFailsWithPiecesInFlightHoldsUpNobodyAndCatchesUp(t *testing.T) {
	for name, fail := range map[string]func(*rig) (mend func()){
		"dies":          func(r *rig) func() { r.stops[0](); return func() { r.restart(0) } },
		"starts empty":  func(r *rig) func() { r.wipe(0); return func() {} },
		"pauses":        func(r *rig) func() { r.sites[0].paused.Store(true); return func() { r.sites[0].paused.Store(false) } },
		"is thin":       func(r *rig) func() { r.sites[0].bytesS.Store(8 << 10); return func() { r.sites[0].bytesS.Store(0) } },
		"is downgraded": func(r *rig) func() { r.sites[0].wire13.Store(true); r.restart(0); return func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				c, stop := r.place(0, 20*ms, 20*ms, 30*ms)
				r.offer(r.Context(), c, 10, 1, 5*ms)
				mend := fail(r)
				r.expectWaits(c, 400, 2, 5*ms, 20*ms, 30*ms)
				if waiting := r.sites[0].waiting.Load(); waiting > 4*leastPieceBytes {
					r.Errorf("%d bytes are on their way to it", waiting)
				}
				mend()
				r.pass(10 * time.Second)
				r.stops[2]()
				r.expectWaits(c, 10, 1, 50*ms, 20*ms, 50*ms)
				stop()
				r.expectHeld(820, 0)
			})
		})
	}
}

func TestNothingPassesOnPiecesThatAMajorityNeverFlushed(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.place(4*ms, 10*ms, 300*ms, 300*ms)
		ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
		defer cancel()
		l := r.offer(ctx, c, 50, 1, 20*ms)
		r.stops[1]()
		r.stops[2]()
		if l.done.Wait(); len(l.waits) != 35 { // those of the first 700 ms
			r.Errorf("%d orders of 50 have passed", len(l.waits))
		}
		stop()
		r.expectHeld(len(l.waits), 1, 2)
	})
}

// The pieces that the old leader left on their way arrive after the new one has asked for the stations' heads.
func TestANewLeaderGoesOnFromPiecesThatTheOldOneLeftInFlight(t *testing.T) {
	withRig(t, func(r *rig) {
		old, stop := r.place(0, 100*ms, 100*ms, 100*ms)
		ctx, cancel := context.WithCancel(r.Context())
		l := r.offer(ctx, old, 20, 1, 4*ms)
		stop()
		cancel()
		l.done.Wait()
		for i := range r.sites {
			r.sites[i].roundTrip.Store(int64(5 * ms))
		}
		r.replica = 1
		c, stop := r.start(r.disk)
		r.expectWaits(c, 100, 1, 4*ms, 5*ms, 100*ms)
		if stop(); c.Halted() {
			r.Error("it has halted")
		}
		r.expectHeld(120, 0)
	})
}

func TestASealStopsTheStreamOfAnOldSite(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.place(0, 100*ms, 100*ms, 100*ms)
		defer stop()
		ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
		defer cancel()
		l := r.offer(ctx, c, 10, 1, 4*ms)
		for i, k := range c.keepers().all {
			r.sites[i].roundTrip.Store(0)
			c.visit(k, func(client wire.KeeperClient) {
				_, err := client.Keep(ctx, c.sealAt(nil, 2))
				r.must(err)
			})
		}
		if l.done.Wait(); len(l.waits) > 0 || !c.Halted() {
			r.Errorf("%d orders that reached the stations after the seal have passed; halted: %v", len(l.waits), c.Halted())
		}
	})
}

func TestStationsOfWire13AreCalledWithOnePieceAtATime(t *testing.T) {
	withRig(t, func(r *rig) {
		r.sites[0].wire13.Store(true)
		r.sites[1].wire13.Store(true)
		r.sites[2].wire13.Store(true)
		c, stop := r.place(0, 20*ms, 20*ms, 20*ms)
		r.expectWaits(c, 200, 1, 3*ms, 20*ms, 40*ms)
		r.expectWaits(c, 1, 1000, 0, 20*ms, 8*20*ms) // in pieces that double, with no rest between
		stop()
		r.expectHeld(1200, 0)
	})
}

func TestABacklogTakesAThirdOfAThinLinkUnlessItsStationIsNeeded(t *testing.T) {
	withRig(t, func(r *rig) {
		const bytesS = 8 << 10
		c, stop := r.place(0)
		defer stop()
		r.stops[0]()
		r.offer(r.Context(), c, 120, 100, 10*ms)
		r.sites[0].bytesS.Store(bytesS)
		r.wipe(0)
		r.pass(2 * time.Second)
		before := r.sites[0].sent.Load()
		r.offer(r.Context(), c, 100, 1, 100*ms).done.Wait()
		if share := float64(r.sites[0].sent.Load()-before) / (10 * bytesS); share < 0.2 || share > 0.45 {
			r.Errorf("the backlog took %.2f of the link", share)
		}
		r.stops[1]()
		before, began := r.sites[0].sent.Load(), time.Now()
		r.expectWaits(c, 1, 1, 0, time.Second, time.Minute)
		if share := float64(r.sites[0].sent.Load()-before) / (time.Since(began).Seconds() * bytesS); share < 0.8 {
			r.Errorf("while an order waited %v for it, the backlog took %.2f of the link", time.Since(began), share)
		}
	})
}

// The first piece that the emptied station is sent was made when it was all that there was.
func TestAPieceThatIsSharedDoesNotEndARefillTooSoon(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.place(0)
		defer stop()
		r.expectWaits(c, 5, 1, ms, 0, 0)
		var reached atomic.Uint64 // by the first piece that is not partial
		r.sites[0].watch.Store(new(func(request *wire.KeepRequest) {
			if request.Piece != nil && !request.Partial {
				position, _, _ := c.judge(request.Piece.Head)
				reached.CompareAndSwap(0, position)
			}
		}))
		r.wipe(0)
		if r.pass(time.Second); reached.Load() != c.Gate.Safe() {
			r.Errorf("it is told that it is whole with %d entries of %d", reached.Load(), c.Gate.Safe())
		}
	})
}

// A piece for each order would take twice what the links carry.
func TestOnThinLinksPiecesAreMergedAndDoNotQueue(t *testing.T) {
	withRig(t, func(r *rig) {
		for i := range r.sites {
			r.sites[i].bytesS.Store(125_000)
		}
		c, stop := r.place(0, 20*ms, 20*ms, 20*ms)
		defer stop()
		r.expectWaits(c, 3000, 1, 2*ms, 20*ms, 100*ms)
	})
}

// A station lets each replica have only a few streams, and may not know that their connections have died.
func TestStreamsThatLingerDoNotShutALeaderOut(t *testing.T) {
	withRig(t, func(r *rig) {
		conn, err := r.endpoint(wire.Identity{Role: wire.Replica}, r.keys.Replicas[0][0]).Dial(wire.Identity{Role: wire.Station})
		r.must(err)
		defer conn.Close()
		for range 20 {
			stream, err := wire.NewStationClient(conn).KeepAll(r.Context())
			r.must(err)
			r.must(stream.Send(new(wire.KeepRequest)))
			_, err = stream.Recv()
			r.must(err)
			r.pass(ms)
		}
	})
}
