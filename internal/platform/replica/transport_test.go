package replica

import (
	"testing"
	"time"
)

func TestAFollowerHearsOfACommitAtOnceOnlyIfItsCallersWait(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		follower := g.at(others[0])
		pass(time.Second + time.Millisecond)
		g.add(leader, "a", 1)
		if pass(2 * wireDelay); follower.Status().Commit == g.at(leader).Status().Commit {
			g.Error("a follower with no callers was sent the news of a commit by itself")
		}
		if pass(heartbeatTicks * follower.loop.tickEvery()); follower.Status().Applied != g.at(leader).Status().Applied {
			g.Error("the next heartbeat did not bring the news")
		}

		began := time.Now()
		g.add(leader, "a", 1)
		g.expect("a", 2, others[0])
		g.add(others[1], "a", 3)
		if waited := time.Since(began); waited > 20*wireDelay { // more than the messages take
			g.Errorf("callers at followers waited %v", waited)
		}
	})
}
