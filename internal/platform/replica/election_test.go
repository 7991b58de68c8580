package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestAPunctualLeaderIsReplacedSoon(t *testing.T) {
	for _, members := range []int{3, 5} {
		for name, fault := range map[string]struct {
			strike func(*group, int)
			within time.Duration
		}{
			"killed": {(*group).crash, 30 * time.Millisecond},
			"silent": {func(g *group, member int) { g.network.cut(member, g.all()...) }, 200 * time.Millisecond},
		} {
			t.Run(fmt.Sprint(name, members), func(t *testing.T) {
				withGroup(t, members, func(g *group) {
					leader, others := g.cast()
					pass(15 * time.Second)
					g.add(leader, "orders", 3)
					began := time.Now()
					fault.strike(g, leader)
					if g.add(others[1], "orders", 1); time.Since(began) > fault.within {
						g.Errorf("the next proposal took %v", time.Since(began))
					}
					g.expect("orders", 4, others...)
				})
			})
		}
	}
}

func TestALeaderThatIsOftenLateGetsTheWholeTimeout(t *testing.T) {
	const timeout, every = 300 * time.Millisecond, 30 * time.Millisecond
	w := leaderWatch{heardAt: time.Now().Add(-timeout * 2 / 3)}
	heard := electionTicks * 2 / 3
	w.hear(heard, every)
	for tick := range electionTicks {
		if w.silent(heard+tick+1, every) {
			t.Fatalf("it is given up after %d ticks", tick+1)
		}
	}
}
