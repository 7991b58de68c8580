package replica

import (
	"fmt"
	"strings"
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

func TestOperatorVouchesWhileAReplicaIsDead(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 1)
		g.crash(0)
		g.crash(1)
		g.start(1)
		g.expectSilence(1, 2)
		g.crash(1)
		g.start(1, vouch)
		g.expect("orders", 1, 1, 2)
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
		g.crash(2)
		g.start(2, vouch)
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
