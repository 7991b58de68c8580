package replica

import (
	"strings"
	"testing"
	"time"
)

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

func TestFoundingIsRefusedBesideADiskThatWasSetAside(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 1)
		g.crash(0)
		g.damage(0, "MANIFEST")
		g.start(0)
		g.expect("orders", 1, 0)
		g.stop(0)
		if err := foundDisk(g.disks[0], "/data"); err == nil || !strings.Contains(err.Error(), "set aside") {
			g.Errorf("founding gave %v", err)
		}
	})
}
