package replica

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failingReads asks at each read of a file whether that is to fail.
func failingReads(fails func(path string) bool) func(*Config) {
	return func(c *Config) {
		c.FS = errorfs.Wrap(c.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && fails(op.Path) {
				return syscall.EIO
			}
			return nil
		}))
	}
}

func TestOneFailedReadAtAStartCostsNoDisk(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 1)
		g.stop(0)
		g.start(0) // so that it has tables
		g.add(0, "orders", 1)
		config, last := g.at(0).config, g.at(0).disk.log.last()
		g.stop(0)
		saved := g.disks[0]
		for failing := int64(1); ; failing++ {
			g.disks[0] = saved
			g.disks[0] = g.copyDisk(0)
			var reads atomic.Int64
			config.FS = g.disks[0]
			failingReads(func(string) bool { return reads.Add(1) == failing })(&config)
			d, err := openDisk(config)
			if err != nil {
				g.Fatalf("when read %d fails, it gets %v", failing, err)
			}
			if g.setAside(0) || d.log.last() != last {
				g.Errorf("when read %d fails, the log ends at %v, and not at %v", failing, d.log.last(), last)
			}
			if d.close(); reads.Load() < failing {
				return
			}
		}
	})
}

func TestAnUnreadableDiskIsSetAsideOnlyIfTheOthersServe(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 1)
		g.stop(0)
		unreadable := failingReads(func(path string) bool { return strings.Contains(path, "MANIFEST") && !g.setAside(0) })
		if err := g.tryStart(0, unreadable); !errors.Is(err, syscall.EIO) || g.setAside(0) {
			g.Fatalf("it got %v, and set the disk aside: %t", err, g.setAside(0))
		}
		g.start(0, unreadable, func(c *Config) { c.Replaceable = true })
		g.expect("orders", 1, 0)
	})
}

func TestAReplicaThatTakesNoNewConnectionsCountsAsGone(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		var hung atomic.Bool
		g.stop(2)
		g.start(2, func(c *Config) { c.Unreachable = hung.Load })
		g.add(2, "orders", 1)
		hung.Store(true)
		g.await("the others have paired up", func() bool { return g.at(0).Status().AllPaired && g.at(1).Status().AllPaired })
		g.add(0, "orders", 1)
		hung.Store(false)
		g.await("they have parted", func() bool { return g.at(0).Status().Pair() == nil && g.at(1).Status().Pair() == nil })
		g.expect("orders", 2, 0, 1, 2)
	})
}

func TestACrashedPairGoesOnWithADiskFromBeforeThePair(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(1, "orders", 1)
		old := g.copyDisk(1)
		g.crash(2)
		g.await("the others have paired up", func() bool { return g.at(0).Status().AllPaired && g.at(1).Status().AllPaired })
		g.crash(0)
		g.crash(1)
		g.disks[1] = old
		g.start(0)
		g.start(1)
		if pass(time.Minute); !g.at(0).Status().Ready {
			g.Fatalf("the pair gives no answer: %+v", g.at(0).Status())
		}
		g.expect("orders", 1, 0, 1)
	})
}
