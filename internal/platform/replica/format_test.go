package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/world/release"
)

func TestAFlippedBitInTheFormatIsNotTakenForAnotherVersion(t *testing.T) {
	for bit := range 8 {
		t.Run(fmt.Sprint(bit), func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				g.add(0, "orders", 3)
				pass(time.Second)
				g.crash(0)
				text, err := g.disks[0].UnsafeGetFileDataBuffer("/data/raft/FORMAT")
				if err != nil {
					g.Fatal(err)
				}
				text[strings.Index(formatLine, "%d")] ^= 1 << bit
				g.start(0)
				g.expect("orders", 3, 0, 1, 2)
				if !g.setAside(0) {
					g.Error("the disk was not set aside")
				}
			})
		})
	}
}

func TestADiskOfAnotherVersionIsLeftAsItIs(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.stop(0)
		for _, text := range []string{fmt.Sprintf(formatLine, 2), strings.Repeat(fmt.Sprintf(formatLine, 7), 2), strings.Repeat(fmt.Sprintf(formatLine, 13), 2)} {
			if err := writeFile(g.disks[0], "/data/raft/FORMAT", text); err != nil {
				g.Fatal(err)
			}
			if err := g.tryStart(0); !errors.Is(err, ErrFormat) || g.setAside(0) {
				g.Fatalf("with %q it got %v, and set the disk aside: %t", text, err, g.setAside(0))
			}
		}
	})
}

func TestAnOldDisksFormatRisesOnlyOnceItsGroupAnswers(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 3)
		for member := range 3 {
			g.crash(member)
		}
		if err := writeFile(g.disks[0], "/data/raft/FORMAT", strings.Repeat(fmt.Sprintf(formatLine, release.OldestReplicaDisk), 2)); err != nil {
			g.Fatal(err)
		}
		wantFormat := func(want int) {
			if format, err := (stores{fs: g.disks[0], dir: "/data/raft"}).readFormat(); format != want {
				g.Errorf("the format is %d (%v), want %d", format, err, want)
			}
		}
		g.start(0)
		pass(5 * time.Second)
		wantFormat(release.OldestReplicaDisk)
		g.start(1)
		g.start(2)
		g.expect("orders", 3, 0, 1, 2)
		g.crash(0)
		wantFormat(release.ReplicaDisk)
	})
}
