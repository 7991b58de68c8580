package replica

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/store"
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

func TestTheLeaderMayDieWhileAReplicaOpensItsDisk(t *testing.T) {
	for name, stop := range map[string]func(*group, int){"after a crash": (*group).crash, "after a clean stop": (*group).stop} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				a, others := g.cast()
				b, c := others[0], others[1]
				g.network.cut(b, c) // so that A holds any token
				stop(g, b)
				g.network.heal()
				g.start(b, func(config *Config) {
					config.BeforeDisk = func() error {
						pass(3 * time.Second)
						g.add(a, "orders", 1)
						g.crash(a)
						return nil
					}
				})
				g.expect("orders", 1, b, c)
			})
		})
	}
}

func TestAnEarlyAnswerUnderAReplacedKeyDoesNotCount(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b := others[0]
		g.crash(b)
		var told atomic.Bool // by its own ledger
		g.start(b, replacingKeyOf(a, &told), func(config *Config) {
			config.BeforeDisk = func() error { pass(time.Second); g.crash(a); told.Store(true); return nil }
		})
		g.expectWaiting(b, fmt.Sprintf("hears from replicas [%d]", a))
	})
}

// A's old machine still runs, with an old log. B has lost its disk, and with it the news that A has a new key.
func TestAnAnswerStopsCountingOnceItsKeyIsKnownToBeReplaced(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, _ := g.cast()
		oldMachine := g.copyDisk(leader)
		a, b, c, _ := g.commitWithoutC()
		g.crash(a)
		newMachine := g.disks[a]
		g.disks[a] = oldMachine
		g.start(a)
		g.network.cut(b, c)
		g.wipe(b)
		var told atomic.Bool
		g.start(b, replacingKeyOf(a, &told))
		g.expectWaiting(b, fmt.Sprintf("hears from replicas [%d]", c))

		g.crash(a)
		told.Store(true)
		g.network.join(b, c)
		g.expectSilence(b, c)
		g.network.heal()
		g.disks[a] = newMachine
		g.start(a)
		g.expect("orders", 1, a, b, c)
	})
}

func replacingKeyOf(replaced int, told *atomic.Bool) func(*Config) {
	return func(config *Config) {
		config.KeyOf = func(member int) string { return fmt.Sprint(member == replaced && told.Load()) }
	}
}

// The early call has no token, since that is on the disk.
func TestATokenStillCountsAfterAnEarlyCall(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, dead := others[0], others[1]
		g.add(a, "orders", 1)
		g.crash(dead)
		g.stop(b)
		g.start(b, func(config *Config) { config.BeforeDisk = func() error { pass(time.Second); return nil } })
		g.expect("orders", 1, a, b)
	})
}

func TestACleanRestartNeedsNoAnswerFromTheDead(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, dead := others[0], others[1]
		g.crash(dead)
		for round, member := range []int{a, b, b} {
			g.add(member, "orders", 1)
			g.stop(member)
			g.start(member)
			g.expect("orders", round+1, a, b)
		}
	})
}

func TestATokenServesOneStart(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.network.cut(b, c)
		g.stop(b)
		stopped := g.copyDisk(b)
		g.start(b)
		g.awaitReady(b)
		g.network.cut(a, c)
		g.add(a, "orders", 1)
		g.crash(b)

		g.disks[b] = stopped
		g.start(b)
		g.expectWaiting(b, fmt.Sprintf("hears from replicas [%d]", c))
		g.network.heal()
		g.expect("orders", 1, a, b, c)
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

// It is still running, so it calls no roll. Origins are random, so its terms may be the higher or the lower.
func TestAReplicaFromBeforeARestoreHasNoPartInTheNewGroup(t *testing.T) {
	for _, origins := range [][2]uint64{{1, 2}, {2, 1}} {
		t.Run(fmt.Sprint(origins), func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				beginAgain := func(origin uint64, members ...int) {
					for _, member := range members {
						g.crash(member)
						g.wipe(member)
					}
					if err := refound(g.disks[0], "/data", nil, origin, func(store.Store) {}); err != nil {
						g.Fatal(err)
					}
					for _, member := range members {
						g.start(member, vouch)
					}
					g.awaitReady(members...)
				}
				beginAgain(origins[0], 0, 1, 2)
				g.add(0, "orders", 9)
				g.expect("orders", 9, 2)
				g.network.cut(2, 0, 1)
				beginAgain(origins[1], 0, 1)
				g.add(0, "orders", 1)
				g.network.heal()
				g.expectSilence(2)
				g.add(0, "orders", 1)
				g.expect("orders", 2, 0, 1)
			})
		})
	}
}
