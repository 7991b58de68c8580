package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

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

// B stops while paired with A. Later B and C commit an order that A lacks, and B comes back with the disk that it stopped with.
func TestACopyOfACleanlyStoppedDiskIsAnOldDisk(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.crash(c)
		g.stop(b)
		stopped := g.copyDisk(b)
		g.start(b)
		g.awaitReady(b)

		g.start(c)
		g.awaitReady(c)
		g.network.cut(a, b)
		g.network.cut(a, c)
		g.awaitReady(b, c)
		g.add(b, "orders", 1)
		g.network.cut(b, c)
		g.crash(b)

		g.disks[b] = stopped
		g.network.join(a, b)
		g.start(b)
		g.expectSilence(a, b)
		g.network.heal()
		g.expect("orders", 1, a, b, c)
	})
}

func TestACleanRestartAmongFiveNeedsNoAnswerFromTheDead(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.crash(others[2])
		g.crash(others[3])
		g.add(a, "orders", 1)
		g.stop(b)
		g.start(b)
		if pass(time.Minute); !g.at(b).Status().Ready {
			g.Fatalf("three replicas of five are up with sound disks, and give no answer: %+v", g.at(b).Status())
		}
		g.expect("orders", 1, a, b, c)
	})
}

// B stops where only the near siblings hear it. A copy of its disk from just before is started among
// the far ones, and must save nothing. Then the stopped disk comes back among the near ones, which have heard nothing since.
func stoppedDiskReturnsAfterACopy(g *group) {
	leader, others := g.cast()
	b, siblings := others[0], append([]int{leader}, others[1:]...)
	near, far := siblings[:len(siblings)/2], siblings[len(siblings)/2:]
	side := func(with, without []int) {
		for _, one := range without {
			for _, other := range append([]int{b}, with...) {
				g.network.cut(one, other)
			}
		}
		for _, one := range with {
			g.network.join(one, b)
		}
	}
	side(near, far)
	running := g.copyDisk(b)
	g.add(b, "orders", 1) // which the copy and the far ones lack
	g.stop(b)
	stopped := g.copyDisk(b)

	side(far, near)
	g.disks[b] = running
	g.start(b)
	g.expectSilence(b)
	g.crash(b)

	side(near, far)
	g.disks[b] = stopped
	g.start(b)
	g.network.heal()
	g.expect("orders", 1, g.all()...)
}

func TestACopyOfAStoppedDiskSavesNothingBehindItsBackAmongFive(t *testing.T) {
	withGroup(t, 5, stoppedDiskReturnsAfterACopy)
}

func TestACopyOfAStoppedDiskSavesNothingBehindItsBackAmongThree(t *testing.T) {
	withGroup(t, 3, stoppedDiskReturnsAfterACopy)
}

// pairUp sends a minority away, and waits until the rest have paired up and saved one order. The leader comes first.
func (g *group) pairUp(away func(member int)) (pair, outsiders []int) {
	leader, others := g.cast()
	pair, outsiders = append([]int{leader}, others[:len(others)/2]...), others[len(others)/2:]
	for _, member := range outsiders {
		away(member)
	}
	g.awaitPaired(pair...)
	g.add(leader, "orders", 1)
	return pair, outsiders
}

func (g *group) awaitPaired(members ...int) {
	g.Helper()
	for _, member := range members {
		g.await(fmt.Sprintf("replica %d is paired", member), func() bool { return g.at(member).Status().Paired })
	}
}

func (g *group) isolate(member int) { g.network.cut(member, g.all()...) }

func withEachSize(t *testing.T, test func(*group)) {
	for _, members := range []int{3, 5} {
		t.Run(fmt.Sprint(members), func(t *testing.T) { withGroup(t, members, test) })
	}
}

func TestAWholePairCrashesAndGoesOn(t *testing.T) {
	withEachSize(t, func(g *group) {
		pair, _ := g.pairUp(g.crash)
		for orders := 1; orders <= 2; orders++ {
			for _, member := range pair {
				g.crash(member)
			}
			for _, member := range pair {
				g.start(member)
			}
			g.expect("orders", orders, pair...)
			g.add(pair[0], "orders", 1)
		}
	})
}

// The disk is from before the pair, so only the roll call tells it of its pledge.
func TestAMemberOfAPairThatForgetsCatchesUpAndKeepsItsPledge(t *testing.T) {
	for name, forget := range forgetting {
		t.Run(name, func(t *testing.T) {
			withEachSize(t, func(g *group) {
				_, others := g.cast()
				b, before := others[0], g.copyDisk(others[0])
				pair, outsiders := g.pairUp(g.isolate)
				g.crash(b)
				forget(g, b, before)
				g.expect("orders", 1, pair...)
				g.isolate(b)
				g.network.join(b, outsiders...)
				g.expectSilence(b)
				g.network.heal()
				g.expect("orders", 1, g.all()...)
			})
		})
	}
}

func TestAWholePairCrashesAndOneOfItForgets(t *testing.T) {
	for name, forget := range forgetting {
		t.Run(name, func(t *testing.T) {
			withEachSize(t, func(g *group) {
				_, others := g.cast()
				b, before := others[0], g.copyDisk(others[0])
				pair, _ := g.pairUp(g.crash)
				for _, member := range pair {
					g.crash(member)
				}
				for _, member := range pair {
					if member != b {
						g.start(member)
					}
				}
				forget(g, b, before)
				g.expect("orders", 1, pair...)
			})
		})
	}
}

// A's disk says paired and B's does not, as if B had forgotten. But they have parted, and it is A that lacks an order.
func TestAPairedDiskThatIsOldDoesNotTakeTheOtherForOld(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		pair, outsiders := g.pairUp(g.isolate)
		a, b, c := pair[0], pair[1], outsiders[0]
		pass(time.Second)
		paired := g.copyDisk(a)
		g.network.heal()
		g.awaitReady(g.all()...)
		g.crash(b)
		g.add(a, "orders", 1)
		g.crash(a)
		g.isolate(c)
		g.disks[a] = paired
		g.start(a)
		g.start(b)
		g.expectSilence(a, b)
		g.network.heal()
		g.expect("orders", 2, a, b, c)
	})
}

func TestALogThatIsMerelyBehindEndsNoRollCall(t *testing.T) {
	paired := &replicapb.Answer{LastIndex: 12, Applied: 12, Pair: &replicapb.Pair{Members: 0b11, Stage: replicapb.Pair_PAIRED, Held: 9}}
	for index, want := range map[uint64]bool{8: true, 9: false} {
		if got := (round{paired, {LastIndex: index}, nil}).covers(0); got != want {
			t.Errorf("beside a log that had 9 entries and has %d, the roll call is over: %v", index, got)
		}
	}
}

func TestAnOldDiskDoesNotStayPaired(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		pair, outsiders := g.pairUp(g.isolate)
		a, paired := pair[1], g.copyDisk(pair[1])
		g.network.heal()
		g.awaitReady(g.all()...)
		g.crash(a)
		g.disks[a] = paired
		g.start(a)
		g.await("it serves", func() bool {
			if g.at(a).Status().Paired {
				g.Fatal("it answers for a replica that has no pledge")
			}
			return g.at(a).Status().Ready
		})
		g.crash(pair[0])
		g.expect("orders", 1, a, outsiders[0])
	})
}

func TestAReplicaAnswersForAnotherOnlyOnceItHasItsLog(t *testing.T) {
	pledged := func(index uint64) *replicapb.Answer {
		return &replicapb.Answer{
			Running: true, Settled: true, Session: 1, Term: 2, SavedTerm: 2, LastTerm: 2, LastIndex: index,
			Pair: atStage(only(0)|only(1), replicapb.Pair_PLEDGED),
		}
	}
	first := round{pledged(5), pledged(9), nil}
	for index, want := range map[uint64]replicapb.Pair_Stage{8: replicapb.Pair_PLEDGED, 9: replicapb.Pair_PAIRED} {
		if got := (round{pledged(index), pledged(12), nil}).nextPair(0, false, first).Stage; got != want {
			t.Errorf("with %d of 9 entries it is %v", index, got)
		}
	}
}

func TestNobodyPairsUpForABriefPause(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		resume := g.pause(others[1])
		pass(12 * time.Second)
		g.add(a, "orders", 1)
		g.stop(a)
		resume()
		g.expect("orders", 1, others...)
	})
}

func TestAPairHasPartedOnceAnOutsiderHasCaughtUp(t *testing.T) {
	withEachSize(t, func(g *group) {
		pair, outsiders := g.pairUp(g.crash)
		g.start(outsiders[0])
		g.expect("orders", 1, outsiders[0])
		g.crash(pair[0])
		g.expect("orders", 1, pair[1], outsiders[0])
	})
}

func TestPairingAndPartingHoldUpNoProposal(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		term := g.at(a).Status().Term
		proposeUntil := func(what string, done func() bool) {
			g.await(what, func() bool {
				began := time.Now()
				if g.add(others[0], "orders", 1); time.Since(began) > 100*time.Millisecond {
					g.Errorf("a proposal waited %v until %s", time.Since(began), what)
				}
				return done()
			})
		}
		g.crash(others[1])
		pass(14 * time.Second)
		proposeUntil("they are paired", func() bool { return g.at(a).Status().Paired && g.at(others[0]).Status().Paired })
		g.start(others[1])
		proposeUntil("they have parted", func() bool { return g.at(others[1]).Status().Ready })
		if now := g.at(a).Status().Term; now != term {
			g.Errorf("the term went from %d to %d", term, now)
		}
	})
}

func TestAPairWithADeadMemberWaitsForItOrAnEmptyDiskInItsPlace(t *testing.T) {
	withEachSize(t, func(g *group) {
		pair, outsiders := g.pairUp(g.isolate)
		g.crash(pair[0])
		g.network.heal()
		pass(20 * time.Second)
		g.expectSilence(pair[1], outsiders[0])
		g.expectWaiting(pair[1], "start any that is down, with an empty disk if need be")
		g.wipe(pair[0])
		g.start(pair[0])
		g.expect("orders", 1, g.all()...)
	})
}

// The members pair up at different moments, and whichever is first to say so is believed.
func TestNoReplicaSaysPairedUntilAllOfThePairMayCrash(t *testing.T) {
	withEachSize(t, func(g *group) {
		g.cast()
		for _, member := range g.all() { // so that their polls are out of step
			g.crash(member)
			pass(7 * time.Millisecond)
			g.start(member)
			g.awaitReady(g.all()...)
		}
		leader, others := g.cast()
		pair := append([]int{leader}, others[:len(others)/2]...)
		for _, member := range others[len(others)/2:] {
			g.crash(member)
		}
		g.add(leader, "orders", 1)
		for began := time.Now(); !slices.ContainsFunc(pair, func(member int) bool { return g.at(member).Status().AllPaired }); pass(time.Millisecond) {
			if time.Since(began) > time.Minute {
				g.Fatal("none has paired up")
			}
		}
		for _, member := range pair {
			g.crash(member)
		}
		for _, member := range pair {
			g.start(member)
		}
		g.expect("orders", 1, pair...)
	})
}

func TestAReplicaWithNoLeaderNamesTheDeadOneThatTheOthersWaitFor(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		g.cast()
		for _, member := range []int{2, 3, 4} {
			g.crash(member)
		}
		says := func(words string) {
			g.await("replica 0 says "+words, func() bool { return strings.Contains(g.at(0).Status().Waiting, words) })
		}
		says("replicas [2 3 4] don't answer")
		g.start(2)
		g.start(3)
		says("replicas [2 3] have restarted, and wait to hear from replicas [4]")
		g.start(4)
		g.awaitReady(g.all()...)
	})
}
