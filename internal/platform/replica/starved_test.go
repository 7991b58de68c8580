package replica

import (
	"context"
	"fmt"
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

// The stalls grow as a machine fills, to well beyond Raft's timeout.
func TestALeaderKeepsItsTermWhileItOrItsFollowersAreStarved(t *testing.T) {
	for _, members := range []int{3, 5} {
		for _, starved := range []string{"leader", "followers"} {
			t.Run(fmt.Sprint(starved, members), func(t *testing.T) {
				withGroup(t, members, func(g *group) {
					leader, victims := g.cast()
					if starved == "leader" {
						victims = []int{leader}
					}
					pass(15 * time.Second)
					term := g.at(leader).Status().Term
					for i, stallMs := range []time.Duration{55, 120, 250, 500, 900, 300, 1500, 700, 1500} {
						var resumes []func()
						for _, victim := range victims {
							resumes = append(resumes, g.pause(victim))
						}
						pass(stallMs * time.Millisecond)
						for _, resume := range resumes {
							resume()
						}
						pass(200 * time.Millisecond)
						if g.add(leader, "orders", 1); g.at(leader).Status().Term != term {
							g.Fatalf("stall %d, of %d ms, ended the term", i, stallMs)
						}
					}
				})
			})
		}
	}
}

func TestALeaderThatStallsNowAndThenKeepsItsTerm(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, _ := g.cast()
		term := g.at(leader).Status().Term
		for _, stallMs := range []time.Duration{200, 250, 250, 250} {
			resume := g.pause(leader)
			pass(stallMs * time.Millisecond)
			resume()
			if pass(20 * time.Second); g.at(leader).Status().Term != term {
				g.Fatalf("a stall of %d ms ended the term", stallMs)
			}
		}
	})
}

func TestALeaderThatWasStarvedIsStillReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		calmFor, within time.Duration
		strike          func(*group, int)
	}{
		"killed":               {0, 30 * time.Millisecond, (*group).crash},
		"silent":               {0, 3100 * time.Millisecond, func(g *group, member int) { g.network.cut(member, g.all()...) }},
		"silent after a while": {30 * time.Second, 420 * time.Millisecond, func(g *group, member int) { g.network.cut(member, g.all()...) }},
		"silent after calm":    {3 * time.Minute, 200 * time.Millisecond, func(g *group, member int) { g.network.cut(member, g.all()...) }},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				leader, others := g.cast()
				for _, stallMs := range []time.Duration{120, 250, 500, 1500} {
					resume := g.pause(leader)
					pass(stallMs * time.Millisecond)
					resume()
					pass(200 * time.Millisecond)
				}
				pass(c.calmFor)
				began := time.Now()
				c.strike(g, leader)
				for g.at(others[1]).Status().Leader == leader || !g.at(others[1]).Status().Ready {
					if pass(time.Millisecond); time.Since(began) > c.within {
						g.Fatalf("there is no new leader after %v", c.within)
					}
				}
			})
		})
	}
}
