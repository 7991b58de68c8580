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
