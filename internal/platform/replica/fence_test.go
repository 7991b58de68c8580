package replica

import (
	"testing"
	"time"
)

// Of five, the leader needn't be among those who answer a roll call. It must still not add the asker's forgotten
// acknowledgment to a later one.
func TestForgottenAcknowledgmentIsNotCounted(t *testing.T) {
	for name, onTheWire := range map[string]bool{"already in the tally": false, "still on the wire": true} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 5, func(g *group) {
				a, others := g.cast()
				b, c, d, e := others[0], others[1], others[2], others[3]
				before := g.copyDisk(b)
				g.network.cut(a, c, d, e)
				g.network.set(b, a, onTheWire)
				acknowledged := make(chan error)
				go func() {
					_, err := g.at(a).add("orders")
					acknowledged <- err
				}()
				pass(10 * time.Millisecond) // A and B have it
				g.network.cut(a, b)
				g.crash(b)
				g.disks[b] = before
				g.start(b)
				g.await("B has called the roll", func() bool { return g.at(b).Status().Role == Follower })
				g.network.cut(c, b, d, e)
				g.network.join(a, c)
				pass(10 * time.Millisecond) // A and C have it
				g.network.set(b, a, false)
				if err := <-acknowledged; err == nil {
					g.Error("it was acknowledged, though only two of five hold it")
				}
				g.expect("orders", 0, b, d, e)
			})
		})
	}
}

// B votes for X, forgets, hears nothing of that term in its roll call, and wins the term itself. X's request to E, who
// answered that roll call, arrives only now.
func TestForgottenVoteIsNotCounted(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		a, others := g.cast()
		x, b, d, e := others[0], others[1], others[2], others[3]
		pass(time.Second)
		term, before := g.at(a).Status().Term+1, g.copyDisk(b)
		for member := range 5 {
			g.network.cut(member, g.all()...)
		}
		pass(time.Second)
		g.network.join(x, b, e)
		for g.at(x).Status().Term < term {
			pass(wireDelay / 4)
		}
		g.network.cut(x, e)
		pass(5 * time.Millisecond)
		if head := g.at(b).disk.log.currentHead(); head.Term != term || head.Vote != raftID(x) {
			g.Fatalf("B hasn't voted for X: %v", head)
		}
		resume := g.pause(x)
		g.network.cut(x, b)
		g.crash(b)
		g.disks[b] = before
		g.network.join(b, a, d, e)
		g.start(b)
		g.await("B has called the roll", func() bool { return g.at(b).Status().Role == Follower })
		g.network.cut(b, e)
		g.await("B leads", func() bool { return g.at(b).Status().Role == Leader })

		resume()
		g.network.join(x, e)
		pass(10 * time.Millisecond)
		if ofB, ofX := g.at(b).Status(), g.at(x).Status(); ofB.Term != term || ofX.Role == Leader {
			g.Errorf("only B should lead term %d: B is %+v, and X is %+v", term, ofB, ofX)
		}
	})
}
