package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestALeaderIsElectedThoughVotesTakeLongerToSaveThanTheTimeout(t *testing.T) {
	for _, takes := range [][2]time.Duration{{time.Second, time.Second}, {0, 2 * time.Second}, {2 * time.Second, 700 * time.Millisecond}} {
		t.Run(fmt.Sprint(takes), func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				leader, others := g.cast()
				g.add(leader, "orders", 3)
				for i, member := range others {
					g.at(member).syncTakes.Store(int64(takes[i]))
				}
				g.crash(leader)
				began := time.Now()
				g.expect("orders", 3, others...)
				g.Log("serving again after", time.Since(began))
				g.add(others[0], "orders", 5)
				g.expect("orders", 8, others...)
			})
		})
	}
}

// The first in turn asks too soon, and the second lacks the last entry.
func TestALeaderThatCrashesIsSoonReplacedThoughOneMemberNoticesLate(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, _ := g.cast()
		first, second := (leader+1)%3, (leader+2)%3
		g.network.set(leader, second, true)
		g.add(leader, "a", 1)
		g.crash(leader)
		pass(100 * time.Millisecond)
		ask(g.Context(), g.at(second).Replica, func() bool { g.at(second).loop.suspectPeer(leader); return true })
		if pass(100 * time.Millisecond); g.at(first).Status().Role != Leader {
			g.Errorf("200 ms after the crash, the member with the whole log is a %s", g.at(first).Status().Role)
		}
	})
}
