package replica

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

// forkHistory has a group save five orders after a backup, lose its disks, and go on from the backup.
// Both histories then use the same terms and indexes. It returns the disks of the first.
func (g *group) forkHistory() (first []*vfs.MemFS) {
	g.add(0, "orders", 3)
	backup := g.backup(0)
	leader, others := g.cast()
	g.transfer(leader, others[0]) // any election after the backup
	g.add(0, "orders", 5)
	g.expect("orders", 8, g.all()...)
	for _, member := range g.all() {
		g.stop(member)
	}
	first = append(first, g.disks...)

	for _, member := range g.all() {
		g.wipe(member)
	}
	if err := restore(g.disks[0], "/data", bytes.NewReader(backup)); err != nil {
		g.Fatal(err)
	}
	for _, member := range g.all() {
		g.start(member)
	}
	g.expect("orders", 3, g.all()...)
	return first
}

// tryRead returns what a replica reads, if it runs and answers within ten seconds.
func (g *group) tryRead(member int, name string) (count int, answered bool) {
	for range 10 {
		if l := g.at(member); l != nil {
			if count, err := l.read(name); err == nil {
				return count, true
			}
		}
		pass(time.Second)
	}
	return 0, false
}

// A machine that was given up for lost is switched on again, after the nation was restored from a backup. Its
// log has the same term and index as the restored one, with other contents. It may catch up or stay out, but
// it must not answer from the other history.
func TestADiskFromBeforeARestoreGivesNoOtherAnswer(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		first := g.forkHistory()
		g.add(0, "later", 20)
		_, others := g.cast()
		back := others[0]
		g.stop(back)
		g.disks[back] = first[back]
		if g.tryStart(back) != nil {
			return
		}
		for _, name := range []string{"orders", "later"} {
			want, _ := g.tryRead(others[1], name)
			if got, answered := g.tryRead(back, name); answered && got != want {
				g.Errorf("after a barrier, replica %d reads %s = %d and replica %d reads %d", back, name, got, others[1], want)
			}
		}
	})
}

// The runbook's way out of a halt is to put the newer disks back. Two of the three are found, which is a majority,
// and the third replica keeps its restored disk. The group may wait for an operator, but it must neither answer
// without the saved orders nor erase them.
func TestARestoredDiskDoesNotOverwriteTheNewerMajority(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		first := g.forkHistory()
		for range 3 { // the restored nation runs for a while, through a few elections
			leader, others := g.cast()
			g.transfer(leader, others[0])
			g.add(0, "ticks", 40)
		}
		pass(time.Second) // its log is compacted
		for _, member := range g.all() {
			g.stop(member)
		}
		g.disks[1], g.disks[2] = first[1], first[2]
		for _, member := range g.all() {
			_ = g.tryStart(member) // to refuse is right too
		}
		for _, member := range g.all() {
			if got, answered := g.tryRead(member, "orders"); answered && got != 8 {
				g.Errorf("replica %d reads %d orders, though two disks of three held all 8", member, got)
			}
		}

		// The operator takes the restored disk away.
		for _, member := range g.all() {
			g.crash(member)
		}
		g.wipe(0)
		for _, member := range g.all() {
			g.start(member)
		}
		g.expect("orders", 8, g.all()...)
	})
}

// A replica that was cut off while the others were restored calls no roll, and its term is the higher.
func TestAReplicaThatRanThroughARestoreIsNotHeard(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 3)
		backup := g.backup(0)
		for range 3 {
			leader, others := g.cast()
			g.transfer(leader, others[0])
		}
		g.add(2, "orders", 5)
		g.network.cut(2, 0, 1)
		for member := range 2 {
			g.crash(member)
		}
		g.restoreAt(0, backup)
		g.restoreAt(1, backup)
		g.start(0)
		g.start(1)
		g.network.heal()
		g.expectSilence(0, 1, 2)
		g.expectWaiting(0, "another history")
	})
}

func (g *group) restoreAt(member int, backup []byte) {
	g.wipe(member)
	if err := restore(g.disks[member], "/data", bytes.NewReader(backup)); err != nil {
		g.Fatal(err)
	}
}

// A disk of the first history is made to start Raft beside a group that serves the second.
func TestHistoriesThatRunSideBySideDoNotMix(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		first := g.forkHistory()
		leader, others := g.cast()
		g.add(leader, "later", 200)
		back := others[0]
		term := g.at(leader).Status().Term
		g.stop(back)
		g.disks[back] = first[back]
		g.start(back)
		stray := g.at(back).loop
		head := stray.disk.log.currentHead()
		_ = stray.post(g.Context(), func() { stray.actOn(verdict{history: head.History, term: head.Term}) })
		g.await("it has started Raft", func() bool { return g.at(back).Status().Role != Starting })
		held := g.at(back).disk.log.last()
		l := g.at(leader).loop
		if l.sendSnapshot(g.Context(), l.peers[back], 100) == nil {
			g.Error("it took a snapshot")
		}
		g.expectSilence(back)
		if now := g.at(back).disk.log.last(); now != held {
			g.Errorf("its log went from %v to %v", held, now)
		}
		if heard, now := g.at(back).Status().Leader, g.at(leader).Status().Term; heard != -1 || now != term {
			g.Errorf("it follows replica %d, and the others' term went from %d to %d", heard, term, now)
		}
		g.expect("orders", 3, leader, others[1])
	})
}

func TestADiskFromBeforeASecondFoundingStaysOut(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 2)
		g.expect("orders", 2, g.all()...)
		for _, member := range g.all() {
			g.stop(member)
		}
		first := g.disks[2]
		for _, member := range g.all() {
			g.wipe(member)
			g.start(member, found)
		}
		g.awaitReady(g.all()...)
		g.add(0, "later", 5)
		g.stop(2)
		g.disks[2] = first
		g.start(2)
		g.expectSilence(2)
		g.expectWaiting(2, "another history")
		g.expect("orders", 0, 0, 1)
	})
}

func TestBackupsRestoredOnEveryReplicaMakeOneHistoryFromTheNewest(t *testing.T) {
	for _, members := range []int{3, 5} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			withGroup(t, members, func(g *group) {
				g.add(0, "orders", 1)
				older := g.backup(0)
				g.add(0, "orders", 2)
				newer := g.backup(0)
				for _, member := range g.all() {
					g.crash(member)
					g.restoreAt(member, [][]byte{older, newer, newer}[member%3])
				}
				for _, member := range g.all() {
					g.start(member)
				}
				g.expect("orders", 3, g.all()...)
			})
		})
	}
}

// The restored replica hands over its ledger and dies before it hears of a commit. The others save an order, and then
// come back empty, as when their volumes aren't mounted.
func TestARestoredDiskThatWasCopiedDoesNotHideLostDisks(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 3)
		g.restoreAtFirst(g.backup(0))
		for seed, tries := g.at(0).disk.log.last(), 0; g.at(0).disk.log.last() == seed && tries < 100_000; tries++ {
			pass(wireDelay / 4) // until it leads, and the copying begins
		}
		uncommitted := g.copyDisk(0)
		g.awaitReady(g.all()...)
		g.crash(0)
		g.disks[0] = uncommitted
		g.awaitReady(1, 2)
		g.add(1, "orders", 1)
		g.crash(1)
		g.crash(2)
		of1, of2 := g.disks[1], g.disks[2]
		g.wipe(1)
		g.wipe(2)
		for _, member := range g.all() {
			g.start(member)
		}
		g.expectSilence(g.all()...)
		g.expectWaiting(0, "most replicas have lost their disks")
		g.crash(1)
		g.crash(2)
		g.disks[1], g.disks[2] = of1, of2
		g.start(1)
		g.start(2)
		g.expect("orders", 4, g.all()...)
	})
}

// The restored disk is lost before anybody has a copy, and the backup is restored again while the others run on.
func TestASecondRestoreNamesTheReplicasThatWaitForTheFirst(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 3)
		backup := g.backup(0)
		g.restoreAtFirst(backup, func(c *Config) { // it answers roll calls, but its own reaches nobody
			loseRollCalls := func(ctx context.Context, method string, in, out any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if method == replicapb.Replica_CallRoll_FullMethodName {
					return net.ErrClosed
				}
				return invoke(ctx, method, in, out, conn, options...)
			}
			c.Dial = func(to int) (*grpc.ClientConn, error) {
				return dialAs(0, "passthrough:///sibling", grpc.WithUnaryInterceptor(loseRollCalls),
					grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return g.network.dial(0, to) }))
			}
		})
		g.await("the others have joined", func() bool {
			return g.at(1).disk.log.currentHead().History != 0 && g.at(2).disk.log.currentHead().History != 0
		})
		g.crash(0)
		g.restoreAt(0, backup)
		g.start(0)
		g.expectWaiting(0, "restart replicas [1 2]")
		for _, member := range []int{1, 2} {
			g.crash(member)
			g.start(member)
		}
		g.expect("orders", 3, g.all()...)
	})
}

// restoreAtFirst starts the group anew, from a backup on replica 0 and empty disks on the rest.
func (g *group) restoreAtFirst(backup []byte, options ...func(*Config)) {
	for _, member := range g.all() {
		g.crash(member)
		g.wipe(member)
	}
	g.restoreAt(0, backup)
	g.start(0, options...)
	for _, member := range g.all()[1:] {
		g.start(member)
	}
}

// Replicas that apply one log under two charters give different answers.
func TestAReplicaUnderOtherRulesStaysOutOfAFounding(t *testing.T) {
	other := func(c *Config) { c.Rules = "another charter" }
	for name, founders := range map[string][]int{"it is founded": {0}, "another is": {1}, "all are": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				for _, member := range g.all() {
					g.crash(member)
					g.wipe(member)
				}
				for _, member := range founders {
					_ = foundDisk(g.disks[member], "/data")
				}
				g.start(0, other)
				g.start(1)
				g.start(2)
				if g.serves(0, 10*time.Second) {
					g.Fatal("it serves under its own rules")
				}
				if why := g.at(0).Status().Waiting + g.at(1).Status().Waiting; !strings.Contains(why, "not founded so") {
					g.Errorf("nobody says why: %q", why)
				}
				g.crash(0)
				g.start(0)
				g.awaitReady(g.all()...)
				g.add(0, "orders", 1)
				g.expect("orders", 1, g.all()...)
			})
		})
	}
}
