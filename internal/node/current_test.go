package node

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/replica"
)

// startGroup runs the first nation's three replicas, on real sockets and disks.
func startGroup(t *testing.T) (group []*Node, keys *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Replicas: 3, Stations: 2, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	for n := range c.Nations {
		for i := range c.Nations[n].Replicas {
			// No outgoing connection takes a port on a loopback host of its own.
			free, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 61, byte(n), byte(i+1))})
			if err != nil {
				t.Fatal(err)
			}
			c.Nations[n].Replicas[i].Address = free.Addr().String()
			free.Close()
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
			Clock: clock.Fixed(clock.Setting{Mission: c.Start}), ElectionTimeout: time.Second, Log: slog.New(slog.DiscardHandler),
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
