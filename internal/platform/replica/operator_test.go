package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The operator vouched once, for the disk as it was then. Later that disk is lost, or rolled back to the moment at which
// the word lay on it, while the replica that has the order is out of reach.
func TestAWordCountsForOneStart(t *testing.T) {
	for name, forget := range map[string]func(g *group, member int, before *vfs.MemFS){
		"wiped":       func(g *group, member int, _ *vfs.MemFS) { g.wipe(member) },
		"rolled back": func(g *group, member int, before *vfs.MemFS) { g.disks[member] = before },
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				a, others := g.cast()
				b, c := others[0], others[1]
				g.stop(b)
				g.start(b)
				g.vouch(b)
				g.awaitReady(b)

				before := g.copyDisk(b)
				if err := writeFile(before, "/data/"+wordFile, ""); err != nil {
					g.Fatal(err)
				}
				g.network.cut(a, c)
				g.add(a, "orders", 1)
				g.crash(a)
				g.crash(b)
				forget(g, b, before)
				g.start(b)
				if g.serves(b, 10*time.Second) {
					got, _ := g.at(b).read("orders")
					g.Errorf("it serves without the replica that has the order, and reads %d orders of 1", got)
				}
				g.network.heal()
				g.start(a)
				pass(5 * time.Second)
				g.expect("orders", 1, a, b, c)
			})
		})
	}
}

func TestAWordIsNotKeptForLater(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(2, "orders", 1)
		g.vouch(2) // while it serves
		for member := range 2 {
			g.crash(member)
			if err := g.tryVouch(member); err == nil || !strings.Contains(err.Error(), "start it first") {
				g.Errorf("a word for a stopped replica gave %v", err)
			}
			g.wipe(member)
		}
		g.start(0)
		g.start(1)
		if err := g.tryVouch(0); err == nil || !strings.Contains(err.Error(), "empty") {
			g.Errorf("a word for an empty disk gave %v", err)
		}
		g.expectSilence(0, 1, 2)
		g.vouch(2)
		g.expect("orders", 1, 0, 1, 2)
	})
}

// Two disks come back empty, as when a volume isn't mounted at a boot, and are founded again. The group
// must wait, so that the disks can be put back.
func TestFoundingAgainDoesNotHideLostDisks(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		a, b, c, _ := g.commitWithoutC()
		g.crash(a)
		g.crash(c)
		g.network.heal()
		ofA, ofB := g.disks[a], g.disks[b]
		g.wipe(a)
		g.wipe(b)
		for _, member := range g.all() {
			g.start(member, found)
		}
		if g.serves(c, 10*time.Second) {
			got, _ := g.at(c).read("orders")
			g.Errorf("the group went on with two empty disks, and reads %d orders of 1", got)
		}
		g.crash(a)
		g.crash(b)
		g.disks[a], g.disks[b] = ofA, ofB
		g.start(a, found)
		g.start(b, found)
		pass(5 * time.Second)
		g.expect("orders", 1, a, b, c)
	})
}

func TestFoundingReplacesNoLedger(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		g.add(0, "orders", 1)
		g.stop(0)
		if err := foundDisk(g.disks[0], "/data"); err == nil {
			g.Error("it was founded again")
		}
		g.start(0)
		g.expect("orders", 1, 0)
	})
}

func TestAWordEndsWhenTheReplicaServes(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		loseTwo := func() {
			g.crash(0)
			g.crash(2)
			g.wipe(0)
			g.wipe(2)
			g.start(0)
			g.start(2)
		}
		loseTwo()
		pass(time.Second)
		g.vouch(1)
		g.awaitReady(0, 1, 2)
		loseTwo()
		g.expectSilence(0, 1, 2)
	})
}

func TestFoundingAndVouchingAreRefusedBesideADiskThatWasSetAside(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 1)
		g.crash(0)
		g.damage(0, "MANIFEST")
		g.start(0)
		g.expect("orders", 1, 0)
		if err := g.tryVouch(0); err == nil || !strings.Contains(err.Error(), "set aside") {
			g.Errorf("vouching gave %v", err)
		}
		g.stop(0)
		if err := foundDisk(g.disks[0], "/data"); err == nil || !strings.Contains(err.Error(), "set aside") {
			g.Errorf("founding gave %v", err)
		}
	})
}
