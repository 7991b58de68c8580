package replica

import (
	"strings"
	"sync"
	"testing"
	"time"
)

func TestABacklogIsAppliedInSlices(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		const backlog = 12
		leader, _ := g.cast()
		l := g.at(leader)
		var callers sync.WaitGroup
		add := func(proposal string) {
			callers.Go(func() {
				if _, err := l.add(proposal); err != nil {
					g.Error(err)
				}
			})
		}
		l.machine.slow.Store(true)
		add("a")
		pass(time.Second)
		l.machine.slow.Store(false)
		for range backlog {
			add("a " + strings.Repeat("x", sliceBytes/3))
		}
		callers.Wait()
		if most := l.machine.most.Load(); most != 3 {
			g.Errorf("%d proposals were applied at once, and 3 fill a slice", most)
		}
		g.expect("a", 1+backlog, g.all()...)
	})
}
