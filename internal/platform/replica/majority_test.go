package replica

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/knownbug"
)

func TestASoundMajorityAnswersWhileOneOfAPairIsCutOff(t *testing.T) {
	if knownbug.Open(t, 543, `paired up while the rest were away`) {
		return
	}
	withGroup(t, 3, func(g *group) {
		g.network.cut(2, 0, 1)
		pass(time.Minute)
		g.network.cut(0, 1)
		g.network.join(2, 1)
		pass(5 * time.Second)
		g.awaitReady(1, 2)
	})
}

func TestFourOfFiveGoOnAfterTwoOfThemRestart(t *testing.T) {
	if knownbug.Open(t, 630, `until it hears from replicas \[4\]`) {
		return
	}
	withGroup(t, 5, func(g *group) {
		g.crash(4)
		pass(time.Minute)
		g.crash(0)
		g.crash(1)
		g.start(0)
		g.start(1)
		g.awaitReady(0, 1, 2, 3)
	})
}

func TestASoundMajorityAnswersThoughTwoCrashedTogether(t *testing.T) {
	if knownbug.Open(t, 984, `until it hears from replicas \[0\]`) {
		return
	}
	withGroup(t, 3, func(g *group) {
		g.crash(0)
		g.crash(1)
		g.start(1)
		g.awaitReady(1, 2)
	})
}

// A replica's /readyz says 200 if it is ready and a barrier passes. The hung follower is the leader's only one.
func TestALeaderThatCommitsNothingIsNotReady(t *testing.T) {
	withWholeLogs(t, func(g *group) {
		leader, others := g.cast()
		const hangsFor = 30 * time.Second
		hung := g.at(others[0])
		hung.syncTakes.Store(int64(hangsFor))
		defer pass(hangsFor)
		defer hung.syncTakes.Store(0)
		g.stop(others[1])
		g.keepProposing(10*time.Second, time.Second, leader)
		_, writeErr := g.at(leader).add("orders")
		if _, err := g.at(leader).read("orders"); writeErr != nil && err == nil && g.at(leader).Status().Ready {
			g.Errorf("after 10 s a write gets %q, yet it is ready and passes a barrier", writeErr)
		}
		hung.syncTakes.Store(0)
		pass(hangsFor)
		g.awaitReady(leader)
	})
}
