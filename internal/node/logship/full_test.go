package logship

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/headroom"
)

// A sizedDisk is a large one until a test says how much of it is free.
type sizedDisk struct{ freeBytes atomic.Uint64 }

const plenty = 1 << 40

func (d *sizedDisk) free() (uint64, error) {
	if free := d.freeBytes.Load(); free != 0 {
		return free, nil
	}
	return plenty, nil
}

func TestAKeeperLeavesTheLastOfItsDiskToTheCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 100e6)
		var watching sync.WaitGroup
		watch, stop := context.WithCancel(t.Context())
		watching.Go(func() { l.store.GiveWay(watch) })
		defer func() { stop(); watching.Wait() }()
		c := newCentre(t, l, 0)
		c.write('b', 200<<10)
		l.disk.freeBytes.Store(1<<30 + 100<<10)
		c.lead()
		time.Sleep(time.Minute)
		if parts, _ := filepath.Glob(filepath.Join(l.dir, "*.part")); l.held().Base != nil || parts != nil {
			t.Errorf("with room for half a base, it has %v and %v", l.held().Base, parts)
		}

		l.disk.freeBytes.Store(plenty)
		time.Sleep(2 * fullFor)
		c.expectRebuilt("once there is room")
		l.disk.freeBytes.Store(900 << 20)
		before := l.held().Last.RunBytes
		c.write('c', 1000)
		if time.Sleep(time.Minute); l.held().Last.GetRunBytes() != before || l.held().Base == nil {
			t.Errorf("with no room for more it has %v, after %d bytes of log", l.held(), before)
		}

		c.resign() // as when it has become a spare
		l.disk.freeBytes.Store(500 << 20)
		time.Sleep(20 * time.Second)
		if left, _ := os.ReadDir(l.dir); len(left) > 0 {
			t.Errorf("the copy needs the room, and it still has %v", left)
		}
		l.disk.freeBytes.Store(plenty)
		c.lead()
		c.expectRebuilt("on a larger disk")
	})
}

func TestNeitherABaseNorAVerificationFillsAReplicasDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 100e6)
		c := newCentre(t, l, 0)
		c.disk.freeBytes.Store(900 << 20)
		c.lead()
		time.Sleep(10 * time.Second)
		if _, err := os.Stat(filepath.Join(c.Dir, baseFile)); err == nil {
			t.Error("it has made a base")
		}
		c.disk.freeBytes.Store(plenty)
		time.Sleep(fullFor)
		c.expectRebuilt("once there is room")
		c.disk.freeBytes.Store(900 << 20)
		if _, err := c.Verify(t.Context(), new(notebook)); !errors.Is(err, headroom.ErrFull) {
			t.Errorf("a verification got %v", err)
		}
	})
}
