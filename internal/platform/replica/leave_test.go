package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/knownbug"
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

// B stops with A's token. Later B and C commit an order that A lacks, and B comes back with the disk that it stopped with.
func TestACopyOfACleanlyStoppedDiskIsAnOldDisk(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.network.cut(b, c)
		g.stop(b)
		stopped := g.copyDisk(b)
		g.start(b)
		g.awaitReady(b)

		g.network.heal()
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

// An operator's word for a disk from just before the stop lets B start without calling the roll at A.
func TestATokenEndsWhenItsReplicaIsHeardAtWork(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.network.cut(b, c)
		running := g.copyDisk(b)
		g.stop(b)
		stopped := g.copyDisk(b)
		g.network.heal()
		g.network.cut(a, b)
		g.disks[b] = running
		g.start(b)
		g.vouch(b)
		g.await("B has caught up", func() bool { return g.at(b).Status().Role != Starting })
		g.network.heal()
		g.add(a, "orders", 1)
		g.expect("orders", 1, b)

		g.crash(c)
		g.crash(b)
		g.disks[b] = stopped
		g.start(b)
		g.expectSilence(a, b)
	})
}

// A holds B's token, and is cut off. If a word let B and C go on without it, A would later take a copy of the stopped disk for current.
func TestNoWordLetsAReplicaSlipPastItsTokensHolder(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.network.cut(b, c)
		g.stop(b)
		stopped := g.copyDisk(b)
		g.network.heal()
		g.network.cut(a, b)
		g.network.cut(a, c)
		g.start(b)
		orders := 0
		if err := g.tryVouch(b); err == nil {
			g.awaitReady(b, c)
			g.add(b, "orders", 1)
			orders++
		} else if !strings.Contains(err.Error(), fmt.Sprintf("start replica %d", a)) {
			g.Errorf("the refusal shows no way on: %v", err)
		}

		g.network.cut(b, c)
		g.crash(b)
		g.disks[b] = stopped
		g.network.join(a, b)
		g.start(b)
		if count, answered := g.tryRead(b, "orders"); answered && count != orders {
			g.Errorf("a copy of the stopped disk shows %d orders of %d", count, orders)
		}
	})
}

func TestAReplicaGoesOnOnceItsTokensDeadHolderIsReplaced(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.add(a, "orders", 1)
		g.crash(c)
		g.stop(b)
		g.crash(a)
		g.wipe(a)
		g.start(b)
		g.start(a)
		g.vouch(b)
		g.start(c)
		g.expect("orders", 1, a, b, c)
	})
}

func TestASpentTokenBarsNoWord(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.network.cut(b, c)
		g.stop(b)
		g.network.heal()
		g.start(b)
		g.awaitReady(a, b, c)
		g.add(b, "orders", 1)
		g.crash(a)
		g.crash(b)
		g.start(b)
		g.vouch(b)
		g.expect("orders", 1, b, c)
	})
}

// B crashes. Its disk is copied to another machine and truly vouched for, and there it saves an order with C.
// Then the first machine starts B again, with the very disk that it crashed with, and hears only A.
func TestTheDiskThatAReplicaCrashedWithCanBeAnOldDisk(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.crash(b)
		first := g.copyDisk(b)
		g.network.cut(a, b)
		g.network.cut(a, c)
		g.start(b)
		g.vouch(b)
		g.awaitReady(b, c)
		g.add(b, "orders", 1)

		g.network.cut(b, c)
		g.crash(b)
		g.disks[b] = first
		g.network.join(a, b)
		g.start(b)
		g.expectSilence(a, b)
		g.network.heal()
		g.expect("orders", 1, a, b, c)
	})
}

func TestACleanRestartAmongFiveNeedsNoAnswerFromTheDead(t *testing.T) {
	if knownbug.Open(t, 32, `three replicas of five are up with sound disks, and give no answer`) {
		return
	}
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

// B stops where only the near siblings hear it. A copy of its disk from just before is vouched for, and saves an order
// with the far ones. Then the stopped disk comes back among the near ones, which have heard nothing since.
func stoppedDiskReturnsAfterAWord(g *group) {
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
	g.stop(b)
	stopped := g.copyDisk(b)

	side(far, near)
	g.disks[b] = running
	g.start(b)
	g.vouch(b)
	g.awaitReady(append([]int{b}, far...)...)
	g.add(b, "orders", 1)
	g.crash(b)

	side(near, far)
	g.disks[b] = stopped
	g.start(b)
	if count, answered := g.tryRead(b, "orders"); answered && count != 1 {
		g.Errorf("the stopped disk shows %d orders of 1", count)
	}
}

// B stops while all is well. C is the slower to answer, so a token would be A's.
func TestADiskThatStoppedBesideBothSiblingsIsOldAfterAWordForACopy(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		running := g.copyDisk(b)
		time.AfterFunc(20*wireDelay, g.pause(c))
		g.stop(b)
		stopped := g.copyDisk(b)

		g.network.cut(a, b, c)
		g.disks[b] = running
		g.start(b)
		g.vouch(b)
		g.awaitReady(b, c)
		g.add(b, "orders", 1)
		g.crash(b)

		g.network.cut(b, c)
		g.network.join(a, b)
		g.disks[b] = stopped
		g.start(b)
		g.expectSilence(a, b)
		g.network.heal()
		g.expect("orders", 1, a, b, c)
	})
}

func TestAStoppedDiskIsOldAfterAWordForACopyAmongFive(t *testing.T) {
	withGroup(t, 5, stoppedDiskReturnsAfterAWord)
}

func TestAStoppedDiskIsOldAfterAWordForACopyAmongThree(t *testing.T) {
	if knownbug.Open(t, 193, `the stopped disk shows 0 orders of 1`) {
		return
	}
	withGroup(t, 3, stoppedDiskReturnsAfterAWord)
}
