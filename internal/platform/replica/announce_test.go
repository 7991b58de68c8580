package replica

import (
	"testing"
	"time"
)

func TestNoCallerAtAFollowerWaitsForAHeartbeatToHearOfACommit(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		follower := g.at(others[0])
		soon := follower.loop.tickEvery() / 2
		for i, call := range []func() error{
			func() error { return follower.Barrier(g.Context()) },
			func() error { g.at(leader).Announce(); time.Sleep(soon); return nil },
			func() error { _, err := follower.add("b"); return err },
		} {
			for range 10 {
				time.Sleep(7 * time.Millisecond) // so that heartbeats fall anywhere
				g.add(leader, "a", 1)
				began := time.Now()
				if err := call(); err != nil || time.Since(began) > soon {
					g.Fatalf("call %d took %v (%v)", i, time.Since(began), err)
				}
				time.Sleep(time.Microsecond)
				if has, want := follower.Status().Applied, g.at(leader).Status().Commit; has < want {
					g.Fatalf("after call %d the follower has applied %d of %d", i, has, want)
				}
			}
		}
	})
}
