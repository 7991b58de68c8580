package replica

import (
	"testing"
	"time"
)

func TestFollowersDoNotLeaveASlowLeaderFarBehind(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		stuck := make(chan struct{})
		g.at(leader).machine.stuck.Store(&stuck)
		added := 0
		for began := time.Now(); time.Since(began) < 2*time.Second; added++ {
			g.add(others[0], "orders", 1)
		}
		if s := g.at(leader).Status(); s.Commit-s.Applied > 2*maxUnapplied || added <= maxUnapplied+2 {
			g.Errorf("a follower added %d entries, and the leader is %d behind", added, s.Commit-s.Applied)
		}
		close(stuck)
		g.expect("orders", added, g.all()...)
	})
}
