package replica

import "testing"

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

// An operator's word lets B start without calling the roll at A.
func TestATokenEndsWhenItsReplicaIsHeardAtWork(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.network.cut(b, c)
		g.stop(b)
		stopped := g.copyDisk(b)
		g.network.heal()
		g.network.cut(a, b)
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
