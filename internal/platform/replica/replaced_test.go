package replica

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The old machine of a answers b's roll call. Then c does, and with that b hears that a's key was replaced.
// Only the new machine has the entry.
func TestAnAnswerStopsCountingOnceItsKeyIsKnownToBeReplaced(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, _ := g.cast()
		oldMachine := g.copyDisk(leader)
		a, b, c, _ := g.commitWithoutC()
		g.crash(a)
		newMachine := g.disks[a]
		g.disks[a] = oldMachine
		g.start(a)
		g.network.cut(b, c)
		g.wipe(b)
		var told atomic.Bool
		g.start(b, func(config *Config) { config.Roster = func() string { return fmt.Sprint(told.Load()) } })
		g.expectWaiting(b, fmt.Sprintf("hears from replicas [%d]", c))

		g.crash(a)
		told.Store(true)
		g.network.join(b, c)
		g.expectSilence(b, c)
		g.network.heal()
		g.disks[a] = newMachine
		g.start(a)
		g.expect("orders", 1, a, b, c)
	})
}

func TestNoPairFormsOnPollsDuringWhichKeysWereReplaced(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		var version, step atomic.Int64
		g.crash(0)
		g.start(0, func(config *Config) { config.Roster = func() string { return fmt.Sprint(version.Add(step.Load())) } })
		g.awaitReady(g.all()...)
		step.Store(1)
		g.crash(2)
		if pass(time.Minute); g.at(0).Status().Pair() != nil {
			t.Error("it has pledged itself on answers that may bear replaced keys")
		}
		step.Store(0)
		if pass(time.Minute); !g.at(0).Status().Paired {
			t.Error("it has not paired up once the keys stayed as they were")
		}
	})
}

// A name that moves to a new machine leaves the old one its connections, on which it goes on acknowledging.
func TestAReplicaThatStartsBeforeItsOldProcessStopsDoesNotVoteTwice(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		moved, others := g.cast()
		sound, behind := others[0], others[1]
		old, oldDisk := g.at(moved), g.disks[moved]
		g.wipe(moved)
		g.start(moved)
		pass(5 * time.Second)
		if why := g.at(moved).Status().Waiting; !strings.Contains(why, "another process is running") {
			t.Errorf("the new process says %q", why)
		}
		g.network.cut(behind, moved, sound)
		for range 600 { // more than the wire holds for behind
			if _, err := old.add("orders"); err != nil {
				t.Fatal(err)
			}
		}
		g.network.cut(sound, moved)
		fresh, freshDisk := g.lives[moved].Swap(old), g.disks[moved]
		g.disks[moved] = oldDisk
		g.crash(moved)
		g.disks[moved] = freshDisk
		g.lives[moved].Store(fresh)
		g.network.join(behind, moved)
		g.expectSilence(behind, moved)
		g.network.heal()
		g.expect("orders", 600, g.all()...)
	})
}
