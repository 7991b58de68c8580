package replica

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (g *group) expectWaiting(member int, words string) {
	g.Helper()
	g.await(fmt.Sprintf("replica %d says %q", member, words), func() bool {
		return strings.Contains(g.at(member).Status().Waiting, words)
	})
}

// forgetting is the ways in which a replica comes back without what it saved since before was copied.
var forgetting = map[string]func(g *group, member int, before *vfs.MemFS){
	"rolled back":   func(g *group, member int, before *vfs.MemFS) { g.disks[member] = before; g.start(member) },
	"wiped":         func(g *group, member int, _ *vfs.MemFS) { g.wipe(member); g.start(member) },
	"founded again": func(g *group, member int, _ *vfs.MemFS) { g.wipe(member); g.start(member, found) },
	"corrupt":       func(g *group, member int, _ *vfs.MemFS) { g.damage(member, "MANIFEST"); g.start(member) },
}

// commitWithoutC has the leader A and B commit one order that C never hears of, and then crashes B.
func (g *group) commitWithoutC() (a, b, c int, before *vfs.MemFS) {
	a, others := g.cast()
	b, c, before = others[0], others[1], g.copyDisk(others[0])
	g.network.cut(a, c)
	g.add(a, "orders", 1)
	g.crash(b)
	return a, b, c, before
}

func TestForgetfulReplicaWaitsForTheOneWhoRemembers(t *testing.T) {
	for name, forget := range forgetting {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				a, b, c, before := g.commitWithoutC()
				g.network.cut(a, b)
				forget(g, b, before)
				g.expectSilence(b, c)
				g.expectWaiting(b, fmt.Sprintf("hears from replicas [%d]", a))
				g.network.heal()
				g.expect("orders", 1, a, b, c)
			})
		})
	}
}

func TestForgetfulReplicaVotesForNothingBelowItsFloor(t *testing.T) {
	for name, forget := range forgetting {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				a, b, c, before := g.commitWithoutC()
				pass(time.Second) // A steps down, so it will answer B but send it nothing
				forget(g, b, before)
				for !strings.Contains(g.at(b).Status().Waiting, "its disk is behind") {
					pass(wireDelay / 2)
				}
				g.network.cut(a, b)
				g.expectSilence(b, c)
				g.network.heal()
				g.expect("orders", 1, a, b, c)
			})
		})
	}
}

// The leader believes that the replica holds entries which it has forgotten, and must be made to send them again.
func TestForgetfulReplicaRejoinsUnderTheSameLeader(t *testing.T) {
	for name, forget := range forgetting {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				a, others := g.cast()
				b, c, before, term := others[0], others[1], g.copyDisk(others[0]), g.at(a).Status().Term
				finish := g.load("orders", a, c)
				g.crash(b)
				forget(g, b, before)
				g.awaitReady(b)
				count, longest := finish()
				if now := g.at(a).Status().Term; now != term || longest > 50*time.Millisecond {
					g.Errorf("the term went from %d to %d, and a proposal waited %v", term, now, longest)
				}
				g.crash(a)
				g.expect("orders", count, b, c)
			})
		})
	}
}

func TestAllRestartWithOneDiskLost(t *testing.T) {
	for name, forget := range forgetting {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				a, b, c, before := g.commitWithoutC()
				g.crash(a)
				g.crash(c)
				g.network.heal()
				forget(g, b, before)
				g.start(c)
				g.expectSilence(b, c)
				g.start(a)
				g.expect("orders", 1, b, c, a)
			})
		})
	}
}

func TestForgottenTermIsTreatedAsVotedIn(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, term := others[0], g.at(a).Status().Term
		g.crash(b)
		g.wipe(b)
		g.start(b)
		g.awaitReady(b)
		if head := g.at(b).disk.log.currentHead(); head.Term != term || head.Vote != raftID(b) {
			g.Errorf("it could vote again in term %d: %v", term, head)
		}
	})
}

func TestOfFiveOneRestartsWhileAnotherIsDead(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		g.add(0, "orders", 1)
		g.crash(0)
		g.crash(1)
		g.wipe(1)
		g.start(1)
		g.expect("orders", 1, 1, 2, 3, 4)
	})
}

// Two go down before any pair can form.
func TestWithNoPairAStartWaitsForTheDeadOrAnEmptyDiskInItsPlace(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 1)
		g.crash(0)
		g.crash(1)
		g.start(1)
		g.expectSilence(1, 2)
		g.expectWaiting(1, "hears from replicas [0]: start them, with empty disks if need be")
		g.wipe(0)
		g.start(0)
		g.expect("orders", 1, 0, 1, 2)
	})
}

func TestLosingMostDisksNeedsAnOperator(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(2, "orders", 1)
		for member := range 2 {
			g.crash(member)
			g.wipe(member)
		}
		g.start(0)
		g.start(1)
		g.expectSilence(0, 1, 2)
		g.expectWaiting(0, "most replicas have lost their disks")
		g.stop(2)
		g.salvageFrom(2, 0)
		g.expect("orders", 1, 0, 1, 2)
	})
}

func TestFoundingIsExplicit(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		for member := range 3 {
			g.crash(member)
			g.wipe(member)
		}
		for member := range 3 {
			g.start(member)
		}
		g.expectSilence(0, 1, 2)
		g.expectWaiting(0, "found the group")
		g.crash(1)
		g.start(1, found)
		g.expect("orders", 0, 0, 1, 2)
	})
}

// serves reports whether a replica answers a read within some time.
func (g *group) serves(member int, within time.Duration) bool {
	for deadline := time.Now().Add(within); time.Now().Before(deadline); pass(100 * time.Millisecond) {
		if _, err := g.at(member).read("any"); err == nil {
			return true
		}
	}
	return false
}

// keepTicking proposes ten times a second, as a nation's leader always does.
func (g *group) keepTicking(member int) (stop func()) {
	ctx, cancel := context.WithCancel(g.Context())
	var ticking sync.WaitGroup
	l := g.at(member)
	ticking.Go(func() {
		for ; ctx.Err() == nil; pass(100 * time.Millisecond) {
			_, _ = l.add("ticks")
		}
	})
	return func() { cancel(); ticking.Wait() }
}

// Each roll call shows a newer entry of the leader's, three times a second. A disk that needs
// longer than that for an fsync never has the newest, though it keeps up with the log.
func TestAReplicaWithASlowDiskRejoinsABusyGroup(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		slow := others[0]
		defer g.keepTicking(leader)()
		g.crash(slow)
		pass(time.Second)
		g.start(slow, func(c *Config) { c.KeepLogBytes = 1 << 30 }) // virtual time stands still while a compaction waits for a sync
		g.at(slow).syncTakes.Store(int64(400 * time.Millisecond))
		defer g.at(slow).syncTakes.Store(0)
		for deadline := time.Now().Add(time.Minute); !g.at(slow).Status().Ready; pass(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				g.Errorf("after a minute it is %+v, and the leader has committed %d", g.at(slow).Status(), g.at(leader).Status().Commit)
				return
			}
		}
	})
}

// After a restore the two empty replicas copy the ledger, which takes a minute for a month of orders. They are killed
// meanwhile. No disk has lost anything.
func TestARestoreSurvivesARestartOfTheCopyingReplicas(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 3)
		backup := g.backup(0)
		for _, member := range g.all() {
			g.crash(member)
			g.wipe(member)
		}
		if err := restore(g.disks[0], "/data", bytes.NewReader(backup)); err != nil {
			g.Fatal(err)
		}
		for _, member := range g.all() {
			g.start(member)
		}
		for seed, tries := g.at(0).disk.log.last(), 0; g.at(0).disk.log.last() == seed && tries < 100_000; tries++ {
			pass(wireDelay / 4) // until it leads, and the copying begins
		}
		g.crash(1)
		g.crash(2)
		g.start(1)
		g.start(2)
		if !g.serves(1, time.Minute) {
			g.Fatalf("the restored nation never serves: %+v", g.at(1).Status())
		}
		g.expect("orders", 3, g.all()...)
	})
}

// One replica has been dead for ten minutes, in which the other two have committed everything together. One of those
// crashes, and comes back with its disk as it left it.
func TestAReplicaRestartsWhileAnotherIsLongDead(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	withGroup(t, 3, func(g *group) {
		g.crash(0)
		g.awaitReady(1, 2)
		for range 10 {
			g.add(1, "orders", 1)
			pass(time.Minute)
		}
		g.crash(1)
		g.start(1)
		if pass(time.Minute); !g.at(1).Status().Ready {
			g.Fatalf("two replicas of three are up with sound disks, and give no answer: %+v", g.at(1).Status())
		}
		g.expect("orders", 10, 1, 2)
	})
}
