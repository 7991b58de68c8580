package node

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// startGroup runs the first nation's three replicas, on real sockets and disks.
func startGroup(t *testing.T) ([]*Node, *charter.Keyring) { return startGroupWith(t, time.Second) }

func startGroupWith(t *testing.T, electionTimeout time.Duration) (group []*Node, keys *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Replicas: 3, Stations: 2, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	for n := range c.Nations {
		for i, address := range portstest.Addresses(t, len(c.Nations[n].Replicas)) {
			c.Nations[n].Replicas[i].Address = address
		}
	}
	var running sync.WaitGroup
	for i, key := range keys.Replicas[0] {
		dir := t.TempDir()
		if err := replica.Found(dir); err != nil {
			t.Fatal(err)
		}
		n, err := Open(Config{
			Charter: c, Replica: i, Key: key, NationKey: keys.Nations[0], Dir: dir,
			Clock: clock.Fixed(clock.Setting{Mission: c.Start}), ElectionTimeout: electionTimeout, Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		running.Go(func() {
			if err := n.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
		t.Cleanup(running.Wait)
		group = append(group, n)
	}
	return group, keys
}

func until(t *testing.T, what string, holds func() bool) {
	t.Helper()
	polls := time.NewTicker(10 * time.Millisecond)
	defer polls.Stop()
	for deadline := time.Now().Add(30 * time.Second); !holds(); <-polls.C {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestAFollowerThatFallsBehindStopsVouchingForItsFeed(t *testing.T) {
	group, _ := startGroup(t)
	until(t, "all are current", func() bool { return !slices.ContainsFunc(group, func(n *Node) bool { return !n.current() }) })
	slow := group[slices.IndexFunc(group, func(n *Node) bool { return n.replica.Status().Role == replica.Follower })]

	slow.machine.mu.Lock() // it goes on hearing its leader, and applies nothing
	release := sync.OnceFunc(slow.machine.mu.Unlock)
	defer release()
	until(t, "the slow follower alone is not current", func() bool {
		return !slices.ContainsFunc(group, func(n *Node) bool { return n.current() == (n == slow) })
	})
	release()
	until(t, "it has caught up", slow.current)
}

func TestAReplicasHeartbeatsSayHowLongAgoItLastMadeSure(t *testing.T) {
	group, keys := startGroup(t)
	endpoint, err := wire.NewEndpoint(group[0].charter, wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0], "")
	if err != nil {
		t.Fatal(err)
	}
	line, err := endpoint.Dial(wire.Identity{Role: wire.Replica})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	until(t, "a head gives its lag", func() bool {
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		stream, err := wire.NewPartnerClient(line).Follow(ctx, &wire.Cursor{Log: msg.Log_CLAIMS})
		if err != nil {
			return false
		}
		chunk, _ := stream.Recv()
		head := new(msg.Head)
		return head.UnmarshalVT(chunk.GetHead().GetBody()) == nil && head.LagMs > 0
	})
}

// A read that hangs in the middle of a command keeps the ledger's lock.
func TestAReplicaThatHangsWithTheLedgersLockSaysSo(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	group, _ := startGroupWith(t, 300*time.Millisecond)
	until(t, "all are current", func() bool { return !slices.ContainsFunc(group, func(n *Node) bool { return !n.current() }) })
	hung := group[slices.IndexFunc(group, func(n *Node) bool { return n.replica.Status().Role != replica.Leader })]

	hung.machine.mu.Lock()
	defer hung.machine.mu.Unlock()
	var said atomic.Bool
	until(t, "it says that its disk hangs", func() bool {
		if !hung.replica.Status().Ready {
			go func() {
				if strings.Contains(hung.Readiness().Waiting, "stopped answering") {
					said.Store(true)
				}
			}()
		}
		return said.Load()
	})
}
