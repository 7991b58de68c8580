package replica

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// withWholeLogs runs a test on a group that keeps its whole log. Compaction would wait for a hung fsync on a mutex, and virtual
// time stands still while anything does.
func withWholeLogs(t *testing.T, test func(*group), options ...func(*Config)) {
	withGroup(t, 3, func(g *group) {
		for _, member := range g.all() {
			g.stop(member)
			g.start(member, append(options, func(c *Config) { c.KeepLogBytes = 1 << 30 })...)
			g.awaitReady(g.all()...)
		}
		test(g)
	})
}

// hangSyncs makes a replica's fsyncs hang until the test has had its look.
func (g *group) hangSyncs(member int) (outlast func()) {
	const hangsFor = 5 * time.Minute
	l := g.at(member)
	l.syncTakes.Store(int64(hangsFor))
	return func() {
		l.syncTakes.Store(0)
		pass(hangsFor)
	}
}

// keepProposing proposes at some replicas for a while, each after a pause, whatever the answers.
func (g *group) keepProposing(lasts, pause time.Duration, members ...int) {
	ctx, cancel := context.WithTimeout(g.Context(), lasts)
	defer cancel()
	var clients sync.WaitGroup
	for _, member := range members {
		clients.Go(func() {
			for ; ctx.Err() == nil; pass(pause) {
				_, _ = g.at(member).Propose(ctx, []byte("orders"))
			}
		})
	}
	clients.Wait()
}

// Whoever believes that it leads calls the stations, and a station keeps only a nation's newest line.
func TestALeaderWhoseFsyncHangsUnderLoadStopsLeading(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	withWholeLogs(t, func(g *group) {
		leader, others := g.cast()
		leading, err := g.at(leader).Lead(g.Context())
		if err != nil {
			g.Fatal(err)
		}
		defer g.hangSyncs(leader)()
		g.keepProposing(2*time.Second, time.Millisecond, others...)
		pass(time.Minute)
		g.awaitReady(others...)
		if leading.Err() == nil {
			g.Errorf("a minute after the others elected replica %d, the old leader's duties go on: %+v",
				g.at(others[0]).Status().Leader, g.at(leader).Status())
		}
	})
}

func TestAFollowerWhoseFsyncHangsIsNotReady(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	withWholeLogs(t, func(g *group) {
		leader, others := g.cast()
		hung := g.at(others[0])
		defer g.hangSyncs(others[0])()
		g.keepProposing(2*time.Minute, 100*time.Millisecond, leader) // the leader's ticks alone
		_, err := hung.read("orders")
		if status := hung.Status(); status.Ready && err != nil {
			g.Errorf("it has applied nothing for two minutes and a read gets %q, yet it says %+v; the leader has applied %d",
				err, status, g.at(leader).Status().Applied)
		}
	})
}

// A stuckMachine stands still in Apply while its bit is set, as it would in a read that never returns.
type stuckMachine struct {
	Machine
	self  int
	stuck *atomic.Int64
}

func (m stuckMachine) Apply(b *pebble.Batch, proposals [][]byte) ([]any, error) {
	for m.stuck.Load()&(1<<m.self) != 0 {
		pass(time.Second)
	}
	return m.Machine.Apply(b, proposals)
}

// All of a leader's duties read its own ledger. The others go on saving orders, which nobody then sends up.
func TestALeaderThatAppliesNothingHandsOver(t *testing.T) {
	stuck := new(atomic.Int64)
	withWholeLogs(t, func(g *group) {
		leader, others := g.cast()
		stuck.Store(1 << leader)
		defer stuck.Store(0)
		g.keepProposing(2*time.Minute, time.Second, others[0])
		if status := g.at(others[0]).Status(); status.Leader == leader {
			g.Errorf("it has applied nothing for two minutes, and still leads: %+v", g.at(leader).Status())
		}
	}, func(c *Config) { c.Machine = stuckMachine{c.Machine, c.Self, stuck} })
}

func TestTheLeadGoesToTheOneReplicaThatApplies(t *testing.T) {
	for sound := range 2 {
		t.Run(fmt.Sprint(sound), func(t *testing.T) {
			stuck := new(atomic.Int64)
			withWholeLogs(t, func(g *group) {
				leader, others := g.cast()
				term := g.at(leader).Status().Term
				stuck.Store(1<<leader | 1<<others[1-sound])
				defer stuck.Store(0)
				g.add(others[sound], "orders", 1)
				pass(10 * time.Second)
				if status := g.at(others[sound]).Status(); status.Role != Leader || status.Term > term+2 {
					g.Errorf("from term %d, it has come to %+v", term, status)
				}
				stuck.Store(0)
				g.expect("orders", 1, g.all()...)
			}, func(c *Config) { c.Machine = stuckMachine{c.Machine, c.Self, stuck} })
		})
	}
}

func TestAHungLogGathersOnlySoMuchAndThenCatchesUp(t *testing.T) {
	withWholeLogs(t, func(g *group) {
		leader, others := g.cast()
		hung := g.at(others[0])
		hung.syncTakes.Store(int64(90 * time.Second))
		g.add(leader, "orders", maxAppendsOwing)
		g.expectWaiting(others[0], hungWords)
		pass(time.Minute) // each heartbeat brings one more
		if owing, _ := ask(g.Context(), hung.Replica, func() int { return hung.loop.appendsOwing }); owing > maxAppendsOwing {
			g.Errorf("%d appends wait for the disk", owing)
		}
		hung.syncTakes.Store(0)
		g.expect("orders", maxAppendsOwing, g.all()...)
	})
}

// The loop reads old entries from the disk itself.
func TestALeaderWhoseLoopHangsStopsLeading(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, _ := g.cast()
		leading, err := g.at(leader).Lead(g.Context())
		if err != nil {
			g.Fatal(err)
		}
		resume := g.pause(leader)
		pass(10 * time.Second)
		if status := g.at(leader).Status(); leading.Err() == nil || status.Ready {
			g.Errorf("its duties have ended with %v, and it says %+v", leading.Err(), status)
		}
		resume()
		g.awaitReady(g.all()...)
	})
}
