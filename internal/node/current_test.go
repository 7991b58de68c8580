package node

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/world/charter"
)

func loopbackCharter(t *testing.T) (*charter.Charter, *charter.Keyring) {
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
	return c, keys
}

func openReplica(t *testing.T, c *charter.Charter, keys *charter.Keyring, i int) *Node {
	n, err := Open(Config{
		Charter: c, Replica: i, Key: keys.Replicas[0][i], NationKey: keys.Nations[0], Dir: t.TempDir(), Found: true,
		Clock: clock.Fixed(clock.Setting{Mission: c.Start}), ElectionTimeout: time.Second, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func runReplica(t *testing.T, n *Node) *Node {
	var running sync.WaitGroup
	running.Go(func() {
		if err := n.Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	return n
}

// startGroup runs the first nation's three replicas, on real sockets and disks.
func startGroup(t *testing.T) (group []*Node, keys *charter.Keyring) {
	c, keys := loopbackCharter(t)
	for i := range keys.Replicas[0] {
		group = append(group, runReplica(t, openReplica(t, c, keys, i)))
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

func TestAStartingReplicaDoesNotWaitToLearnASiblingsNewKey(t *testing.T) {
	founding, keys := loopbackCharter(t)
	draft, rekeyed := chartersync.NewDraft(founding, 0), founding.Nations[0].Replicas[0]
	draft.CountersignAs(1, keys.Replicas[0][1])
	rekeyed.Key, keys.Replicas[0][0] = charter.NewKey()
	if err := draft.ChangeReplica(0, rekeyed); err != nil {
		t.Fatal(err)
	}
	roster, err := draft.Sign(keys.Nations[0])
	if err != nil {
		t.Fatal(err)
	}
	edition, err := chartersync.Adopt(founding, roster)
	if err != nil {
		t.Fatal(err)
	}
	runReplica(t, openReplica(t, edition, keys, 0))
	runReplica(t, openReplica(t, edition, keys, 1))
	unaware := openReplica(t, founding, keys, 2)
	unaware.time.started = time.Now().Add(time.Hour) // so that waiting can't help it
	until(t, "it is current", runReplica(t, unaware).current)
}
