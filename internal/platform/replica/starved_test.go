package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A new leader calls every station and sends every segment again. On a full machine that can silence it for longer
// than an election timeout, and then its successor too. A timeout that doubled each time would outlast that by the fifth.
func TestAGroupWhoseNewLeadersAreStarvedSettlesOnOne(t *testing.T) {
	const starvedFor, mostLeaders = 3 * time.Second, 8
	withGroup(t, 3, func(g *group) {
		minute, stop := context.WithTimeout(context.Background(), time.Minute)
		defer stop()
		var leaders atomic.Int64
		var members sync.WaitGroup
		for _, member := range g.all() {
			members.Go(func() {
				for term, err := g.at(member).Lead(minute); err == nil; term, err = g.at(member).Lead(minute) {
					// Its work, and so its starving, ends early if it is replaced.
					number, resume := leaders.Add(1), g.pause(member)
					for began := time.Now(); time.Since(began) < starvedFor && leaders.Load() == number; {
						pass(10 * time.Millisecond)
					}
					resume()
					<-term.Done()
				}
			})
		}
		if members.Wait(); leaders.Load() == 0 || leaders.Load() > mostLeaders {
			g.Errorf("it elected %d leaders in a minute", leaders.Load())
		}
	})
}
