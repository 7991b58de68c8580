package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/replica/replicapb"
	storedisk "accord.example/boreal/internal/platform/store/disk"
)

func TestAnyReplicaProposesAndReads(t *testing.T) {
	for _, members := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			withGroup(t, members, func(g *group) {
				for member := range members {
					if got, err := g.at(member).add("orders"); got != member+1 || err != nil {
						g.Fatalf("replica %d: got %d, %v", member, got, err)
					}
					g.expect("orders", member+1, g.all()...)
				}
			})
		})
	}
}

func TestPowerLossEverywhereLosesNothing(t *testing.T) {
	for _, members := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			withGroup(t, members, func(g *group) {
				for round := 1; round <= 3; round++ {
					g.add(0, "orders", 100)
					pass(time.Second) // the log is compacted
					g.add(0, "orders", 1)
					for member := range members {
						g.crash(member)
					}
					for member := range members {
						g.start(member)
					}
					g.expect("orders", 101*round, g.all()...)
				}
				if base := g.at(0).disk.log.currentHead().BaseIndex; base < 100 {
					g.Errorf("the log still starts at %d", base)
				}
			})
		})
	}
}

func TestTheLogOnDiskStaysNearItsAllowance(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, _ := g.cast()
		for range 200 {
			g.add(leader, "bulk "+strings.Repeat("x", keepLogBytes/10), 1)
		}
		pass(2 * time.Second) // the log is compacted
		for _, member := range g.all() {
			keptBytes := 0
			for _, entry := range storedisk.Reader(g.at(member).disk.log.db).Scan(entryKey(0), entryKey(math.MaxUint64)) {
				keptBytes += len(entry)
			}
			if keptBytes < keepLogBytes/2 || keptBytes > keepLogBytes*3/2 {
				g.Errorf("replica %d keeps %d bytes of entries, and should keep about %d", member, keptBytes, keepLogBytes)
			}
		}
	})
}

// load proposes at replicas without pause. finish returns how many were acknowledged and the longest wait.
func (g *group) load(proposal string, members ...int) (finish func() (int, time.Duration)) {
	var clients sync.WaitGroup
	var mu sync.Mutex
	var count int
	var longest time.Duration
	ctx, cancel := context.WithCancel(g.Context())
	for _, member := range members {
		l := g.at(member)
		clients.Go(func() {
			for ; ctx.Err() == nil; pass(2 * time.Millisecond) {
				began := time.Now()
				if _, err := l.add(proposal); err != nil {
					g.Errorf("propose at replica %d: %v", member, err)
					return
				}
				mu.Lock()
				count, longest = count+1, max(longest, time.Since(began))
				mu.Unlock()
			}
		})
	}
	pass(100 * time.Millisecond)
	return func() (int, time.Duration) {
		cancel()
		clients.Wait()
		return count, longest
	}
}

func TestCallersRideOutALeadersEnd(t *testing.T) {
	for name, c := range map[string]struct {
		end   func(*group, int)
		limit time.Duration
	}{
		"stopped": {(*group).stop, 50 * time.Millisecond},
		"killed":  {(*group).crash, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				leader, others := g.cast()
				finish := g.load("orders", others...)
				c.end(g, leader)
				pass(500 * time.Millisecond)
				count, longest := finish()
				g.Logf("the longest wait was %v", longest)
				if longest > c.limit {
					g.Errorf("that is more than %v", c.limit)
				}
				g.expect("orders", count, others...)
			})
		})
	}
}

func TestCutOffLeaderStopsLeading(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		leading, err := g.at(leader).Lead(g.Context())
		if err != nil {
			g.Fatal(err)
		}
		g.network.cut(leader, others...)
		began := time.Now()
		if _, err := g.at(leader).add("orders"); !errors.Is(err, ErrUnknownOutcome) || time.Since(began) > time.Second {
			g.Errorf("got %v after %v", err, time.Since(began))
		}
		if leading.Err() == nil {
			g.Error("it still leads")
		}
		if _, err := g.at(leader).add("orders"); !errors.Is(err, ErrNoLeader) {
			g.Errorf("got %v", err)
		}
		g.awaitReady(others...)
		g.add(others[0], "orders", 1)
		g.network.heal()
		g.expect("orders", 1, g.all()...)
	})
}

func TestPausedLeaderGivesNoStaleRead(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		resume := g.pause(leader)
		g.network.cut(leader, others...)
		g.awaitReady(others...)
		g.add(others[0], "orders", 1)
		if status := g.at(leader).Status(); status.Role != Leader {
			g.Errorf("the paused leader knows better: %+v", status)
		}
		resume()
		if got, err := g.at(leader).read("orders"); !errors.Is(err, ErrNoLeader) {
			g.Errorf("it read %d, %v", got, err)
		}
	})
}

func TestSlowMachineDelaysOnlyItsOwnReads(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		term := g.at(leader).Status().Term
		g.at(leader).machine.slow.Store(true)
		began := time.Now()
		g.add(others[0], "orders", 1)
		g.expect("orders", 1, others...)
		if waited := time.Since(began); waited > 50*time.Millisecond {
			g.Errorf("the others waited %v", waited)
		}
		g.expect("orders", 1, leader)
		if now := g.at(leader).Status().Term; now != term {
			g.Errorf("the term went from %d to %d", term, now)
		}
	})
}

func (g *group) transfer(from, to int) {
	l := g.at(from).loop
	_ = l.post(g.Context(), func() { l.node.TransferLeader(raftID(to)) })
	g.await("the lead has passed", func() bool { return g.at(to).Status().Role == Leader })
}

// Raft passes such a read on in the asker's name, which the new leader would take for an impostor's and hang up on.
func TestReadThatReachesAFormerLeaderHarmsNobody(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.network.set(c, a, true)
		var reading sync.WaitGroup
		reading.Go(func() { _, _ = g.at(c).read("orders") })
		synctest.Wait()
		g.transfer(a, b)
		reading.Wait()
		g.network.heal()
		pass(10 * time.Millisecond)
		began := time.Now()
		g.add(a, "orders", 1)
		if waited := time.Since(began); waited > 50*time.Millisecond {
			g.Errorf("a proposal at the former leader waited %v", waited)
		}
	})
}

// A proposal is held up on its way to the leader, is sent again to the next, and then finds the first leading again.
func TestProposalThatWasSentTwiceIsAppliedOnce(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, others := g.cast()
		b, c := others[0], others[1]
		g.network.set(c, a, true)
		var proposing sync.WaitGroup
		proposing.Go(func() {
			if got, err := g.at(c).add("orders"); got != 1 || err != nil {
				g.Errorf("got %d, %v", got, err)
			}
		})
		synctest.Wait()
		g.transfer(a, b)
		proposing.Wait()
		g.transfer(b, a)
		g.network.heal()
		pass(time.Second)
		g.expect("orders", 1, a, b, c)
	})
}

func TestSnapshotCatchesUpUnderLoad(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		late := others[0]
		g.crash(late)
		for i := range 40 {
			g.add(leader, fmt.Sprintf("bulk%d %s", i, strings.Repeat("x", 100<<10)), 1)
		}
		finish := g.load("orders", leader, others[1])
		pass(time.Second)
		g.start(late)
		g.awaitReady(late)
		count, longest := finish()
		if longest > 50*time.Millisecond {
			g.Errorf("a live proposal waited %v", longest)
		}
		if loads := g.at(late).machine.loads; loads != 2 {
			g.Errorf("the machine was loaded %d times; want once at start and once from a snapshot", loads)
		}
		g.crash(late)
		g.start(late)
		g.expect("orders", count, late)
		g.expect("bulk39", 1, late)
	})
}

func TestOverloadIsTurnedAway(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, _ := g.cast()
		r, data := g.at(leader), []byte("orders "+strings.Repeat("x", MaxProposalBytes-len("orders ")))
		if _, err := r.Propose(g.Context(), append(data, 'x')); !errors.Is(err, ErrTooLarge) {
			g.Errorf("got %v", err)
		}
		resume := g.pause(leader)
		const fit = maxWaitingBytes / MaxProposalBytes
		var waiting sync.WaitGroup
		for range fit {
			waiting.Go(func() {
				if _, err := r.Propose(g.Context(), data); err != nil {
					g.Error(err)
				}
			})
		}
		synctest.Wait()
		if _, err := r.Propose(g.Context(), data); !errors.Is(err, ErrBusy) {
			g.Errorf("got %v", err)
		}
		resume()
		waiting.Wait()
		g.add(leader, string(data), 1)
		g.expect("orders", fit+1, g.all()...)
	})
}

func TestStrangersAreRefused(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.crash(0)
		g.start(0, func(c *Config) {
			c.Authorize = func(context.Context) (int, error) { return 0, errors.New("not one of ours") }
		})
		client := g.at(1).loop.peers[0].client
		pass(time.Second)
		_, rollErr := client.CallRoll(g.Context(), &replicapb.RollCall{Members: 3})
		send, _ := client.Send(g.Context())
		_, sendErr := send.CloseAndRecv()
		install, _ := client.Install(g.Context())
		_, installErr := install.CloseAndRecv()
		for _, err := range []error{rollErr, sendErr, installErr} {
			if status.Code(err) != codes.PermissionDenied {
				g.Errorf("got %v", err)
			}
		}
	})
}

func TestOnlyAPromptRepeatOfAnAcknowledgmentIsLeftOut(t *testing.T) {
	l := &loop{Replica: new(Replica)}
	for _, step := range []struct {
		story             string
		term, index, echo uint64
		tick              int
		reject, leftOut   bool
	}{
		{story: "the first", term: 1, index: 5},
		{story: "for the news of its commit", term: 1, index: 5, leftOut: true},
		{story: "a refusal", term: 1, index: 5, reject: true},
		{story: "of more entries", term: 1, index: 6},
		{story: "to a leader that has asked again", term: 1, index: 6, tick: 1},
		{story: "to one that has thrown its tallies away", term: 1, index: 6, tick: 1, echo: 9},
		{story: "to the next leader", term: 2, index: 6, tick: 1, echo: 9},
	} {
		l.now = step.tick
		m := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: new(raftID(1)), Term: &step.term, Index: &step.index, Reject: &step.reject}
		if got := l.repeatsAcknowledgment(stamped{m, step.echo}); got != step.leftOut {
			t.Errorf("%s: left out is %v", step.story, got)
		}
	}
}
